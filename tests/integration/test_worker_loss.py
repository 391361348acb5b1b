"""What the death of a worker process costs when its machine lives."""

import pytest
from harness import make_wait_command, read_tree, wait_until

# No test can wait for this lease to expire.
LONG_LEASE = ["--lease", "1h"]


def read_lines(path):
    return path.read_text().splitlines() if path.exists() else []


@pytest.mark.parametrize("launcher", ["", "setsid --fork"])
def test_task_and_lost_output_are_redone_before_the_lease_expires(start_cluster, tmp_path, results, launcher):
    cluster = start_cluster(worker_count=1, scheduler_arguments=LONG_LEASE)
    log_start = f"echo $HANDOFF_TASK_NAME $HANDOFF_WORKER >> {tmp_path}/starts"
    # The second attempt fails if a process of the first one still holds the lock.
    lock = f"flock --nonblock {tmp_path}/lock"
    first_attempt = f"{launcher} {lock} sh -c 'touch {tmp_path}/locked; sleep 600'; sleep 600"
    consume = f"{log_start}; if [ $HANDOFF_WORKER = worker-0 ]; then {first_attempt}; fi; {lock} cp in/p/x out/x"
    tasks = [
        {"name": "p", "command": f"{log_start}; echo a > out/x", "outputs": ["x"], "retries": 0},
        {"name": "c", "command": consume, "inputs": ["p/x"], "outputs": ["x"], "results": ["x"], "retries": 0},
    ]
    job_id = cluster.submit(tasks)
    wait_until((tmp_path / "locked").exists)
    cluster.start_worker()
    cluster.workers["worker-0"].kill()
    cluster.run("collect", job_id, "--results", results)
    assert read_tree(results) == {"c/x": "a\n"}
    assert read_lines(tmp_path / "starts") == ["p worker-0", "c worker-0", "p worker-1", "c worker-1"]


def test_losses_do_not_count_against_queued_tasks(start_cluster, tmp_path):
    """Eight tasks block in their first run, and the only worker is killed during each of those runs."""
    cluster = start_cluster(worker_count=1, cpus=1, scheduler_arguments=[*LONG_LEASE, "--max-worker-losses", 2])
    blocked_path = tmp_path / "blocked"
    blocked_path.touch()
    command = (
        f"index=$HANDOFF_TASK_INDEX; echo $index >> {tmp_path}/starts; "
        f"if ((index > 20 && index <= 28)) && ! grep -qx $index {blocked_path}; then "
        f"echo $index >> {blocked_path}; {make_wait_command(tmp_path / 'never')}; fi"
    )
    job_id = int(cluster.run("submit", "--array", "1-60", "--", "bash", "-c", command).stdout)
    for kill_count in range(8):
        wait_until(lambda count=kill_count: len(read_lines(blocked_path)) > count)
        starts = read_lines(tmp_path / "starts")
        for index in {index for index in read_lines(blocked_path)[:-1] if starts.count(index) > 1}:
            cluster.wait_for_task(job_id, f"array/{index}", "finished")  # Until its commit, it counts as running.
        cluster.workers["worker-0"].kill()
        cluster.start_worker(name="worker-0", cpus=1, wait=False)
    cluster.run("wait", job_id)
    assert set(map(int, read_lines(tmp_path / "starts"))) == set(range(1, 61))


def test_task_that_kills_its_workers_fails_alone(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=3, cpus=1, scheduler_arguments=[*LONG_LEASE, "--max-worker-losses", 2])
    tasks = [{"name": "killer", "command": "sleep 1; kill -KILL $PPID; sleep 600"}]
    tasks += [{"name": f"t{index}", "command": "sleep 0.2"} for index in range(20)]
    job_id = cluster.submit(tasks)
    cluster.run("wait", job_id, exit_code=1)
    assert [name for name, task in cluster.get_tasks(job_id).items() if task["state"] != "finished"] == ["killer"]


def test_equivalent_rerun_keeps_the_modification_time_that_its_index_was_made_from(start_cluster, results, tmp_path):
    cluster = start_cluster(worker_count=1, cpus=1)
    command = f"echo $HANDOFF_ATTEMPT > out/x; stat -c %y out/x >> {tmp_path}/times"
    consumer = {"name": "c", "command": "stat -c %y in/p/x > out/x", "inputs": ["p/x"], "cpus": 2}
    producer = {"name": "p", "command": command, "outputs": ["x"], "rerun": "equivalent"}
    job_id = cluster.submit([producer, consumer | {"outputs": ["x"], "results": ["x"]}])
    cluster.wait_for_task(job_id, "p", "finished")
    cluster.workers["worker-0"].kill()
    cluster.start_worker()
    cluster.run("collect", job_id, "--results", results)
    first_time, second_time = read_lines(tmp_path / "times")
    assert read_lines(results / "c/x") == [first_time] != [second_time]
