"""The scheduler deletes no saved output by its own choice, and takes no short absence of a worker as final."""

import os
import shutil
import signal
import time

import pytest
from harness import TIMEOUT_SECONDS, make_wait_command, read_tree, run_handoff, wait_until

SIZE_BYTES = 1_000_000
FAST_DRAIN = ("--drain-timeout", "1s")


def make_job(cluster, analyze_command="true", hold=False):
    """`acquire` cannot rerun, and appends a line to the file `starts`."""
    return f"""
{'hold_on_failure = "1h"' if hold else ""}
[tasks.acquire]
rerun = "never"
outputs = "raw"
command = "echo >> {cluster.directory}/starts; head -c {SIZE_BYTES} /dev/urandom > out/raw"

[tasks.analyze]
inputs = "acquire/raw"
outputs = "size"
results = "size"
retries = 0
command = "{analyze_command}; wc -c < in/acquire/raw > out/size"
"""


def count_starts(cluster):
    return len((cluster.directory / "starts").read_text().splitlines())


def count_copies(worker):
    return sum(path.is_file() and path.stat().st_size == SIZE_BYTES for path in worker.list_job_entries())


def stop_workers(workers):
    """Returns the exit codes."""
    for worker in workers:
        worker.process.terminate()
    return [worker.process.wait(TIMEOUT_SECONDS) for worker in workers]


def resume_job(cluster, results, command, exit_code=0):
    job = cluster.write_job(make_job(cluster, command, hold=True))
    cluster.run("run", job, "--results", results, "--resume", exit_code=exit_code)


def collect_size(cluster, job_id, results):
    cluster.run("collect", job_id, "--results", results)
    assert read_tree(results) == {"analyze/size": f"{SIZE_BYTES}\n"}
    assert count_starts(cluster) == 1


def test_held_output_survives_the_restart_of_all_workers(start_cluster, results):
    cluster = start_cluster(worker_arguments=FAST_DRAIN)
    resume_job(cluster, results, "exit 1", exit_code=1)
    workers = list(cluster.workers.values())
    stop_workers(workers)
    assert [count_copies(worker) for worker in workers] == [1, 1]
    for worker in workers:
        cluster.start_worker(name=worker.name)
    resume_job(cluster, results, "true")
    assert count_starts(cluster) == 1


def test_resume_adopts_an_output_whose_holders_are_restarting(start_cluster, results):
    cluster = start_cluster(worker_arguments=FAST_DRAIN)
    resume_job(cluster, results, "exit 1", exit_code=1)
    workers = list(cluster.workers.values())
    stop_workers(workers)
    cluster.start_worker()
    job = cluster.write_job(make_job(cluster, hold=True))
    command = cluster.spawn("run", "run", job, "--results", results, "--resume")
    wait_until(lambda: "only a stopped worker" in cluster.read_log("run"))
    for worker in workers:
        cluster.start_worker(name=worker.name)
    assert cluster.wait_for_command(command) == 0
    assert count_starts(cluster) == 1


def test_held_job_keeps_an_output_whose_reader_failed_before_it_was_saved(cluster, results):
    def run_job(prepare_command, exit_code):
        text = f"""
hold_on_failure = "1h"
[tasks.acquire]
rerun = "never"
outputs = ["raw", "metadata"]
command = "echo >> {cluster.directory}/starts; {make_wait_command(gate)}; echo 1 > out/raw; echo 2 > out/metadata"
[tasks.prepare]
outputs = "settings"
retries = 0
command = "{prepare_command}"
[tasks.summarize]
inputs = "acquire/metadata"
command = "true"
[tasks.analyze]
inputs = ["acquire/raw", "prepare/settings"]
outputs = "copy"
results = "copy"
command = "cat in/acquire/raw > out/copy"
"""
        command = cluster.spawn("run", "run", cluster.write_job(text), "--results", results, "--resume")
        wait_until(lambda: cluster.get_json("jobs") and cluster.get_status(1)["task_counts"]["failed"] > 0)
        gate.touch()
        assert cluster.wait_for_command(command) == exit_code

    gate = cluster.directory / "gate"
    run_job("exit 1", 1)
    run_job("touch out/settings", 0)
    assert count_starts(cluster) == 1


def test_worker_that_missed_two_takeovers_keeps_its_replica(cluster, results):
    first, second = cluster.workers.values()
    resume_job(cluster, results, "exit 1", exit_code=1)
    first.kill()
    cluster.wait_for_workers([first.name], "lost")
    resume_job(cluster, results, "exit 2", exit_code=1)
    gate = cluster.directory / "gate"
    job = cluster.write_job(make_job(cluster, make_wait_command(gate), hold=True))
    command = cluster.spawn("run", "run", job, "--results", results, "--resume")
    wait_until(lambda: len(cluster.get_json("jobs")) == 3)
    cluster.wait_for_task(3, "analyze", "running")
    second.kill()
    cluster.start_worker(name=first.name)
    gate.touch()
    assert cluster.wait_for_command(command) == 0
    assert count_starts(cluster) == 1
    cluster.start_worker(name=second.name)


def test_restarting_worker_keeps_the_second_copy(cluster, results):
    first, second = cluster.workers.values()
    job_id = cluster.submit(make_job(cluster) + "resources = { license = 1 }\n")
    cluster.wait_for_task(job_id, "acquire", "finished")
    assert stop_workers([second]) == [0]
    assert count_copies(second) == 1
    first.kill()
    cluster.start_worker("--resource", "license=1", name=second.name)
    collect_size(cluster, job_id, results)
    cluster.start_worker(name=first.name)


def test_never_task_does_not_start_while_the_only_peer_restarts(cluster, results):
    _, second = cluster.workers.values()
    assert stop_workers([second]) == [0]
    job_id = cluster.submit(make_job(cluster))
    wait_until(lambda: any("expected to return" in note for note in cluster.get_status(job_id).get("notes", [])))
    assert any("wait for a second worker" in note for note in cluster.get_status(job_id)["notes"])
    assert cluster.get_status(job_id)["attempt_count"] == 0
    cluster.start_worker(name=second.name)
    collect_size(cluster, job_id, results)


def test_idle_workers_with_needed_copies_stay_until_the_results_are_collected(start_cluster, results):
    cluster = start_cluster(worker_count=0, scheduler_arguments=["--protect=none"])
    job_id = cluster.submit(make_job(cluster))
    worker = cluster.start_worker("--idle-timeout", "2s", *FAST_DRAIN)
    cluster.wait_for_task(job_id, "analyze", "finished")
    time.sleep(4)
    cluster.wait_for_workers([worker.name])
    collect_size(cluster, job_id, results)
    assert worker.process.wait(TIMEOUT_SECONDS) == 0


def test_idle_worker_leaves_once_a_peer_has_its_results(start_cluster, results):
    cluster = start_cluster(worker_count=0)
    job_id = cluster.submit('[tasks.make]\noutputs = "o"\nresults = "o"\ncommand = "echo 1 > out/o"')
    worker = cluster.start_worker("--idle-timeout", "2s")
    cluster.wait_for_task(job_id, "make", "finished")
    cluster.start_worker()
    assert worker.process.wait(TIMEOUT_SECONDS) == 0
    cluster.run("collect", job_id, "--results", results)
    assert cluster.get_status(job_id)["attempt_count"] == 1


@pytest.mark.parametrize("restarts_scheduler", [False, True])
def test_job_outlasts_the_missing_input_timeout_while_its_workers_restart(start_cluster, results, restarts_scheduler):
    arguments = ("--lease", "2s", "--missing-input-timeout", "2s")
    cluster = start_cluster(scheduler_arguments=arguments, worker_arguments=FAST_DRAIN)
    workers = list(cluster.workers.values())
    job_id = cluster.submit(make_job(cluster) + "resources = { license = 1 }\n")
    cluster.wait_for_task(job_id, "acquire", "finished")
    if restarts_scheduler:
        cluster.kill_scheduler()
    stop_workers(workers)
    if restarts_scheduler:
        cluster.start_scheduler()
    cluster.start_worker("--resource", "license=1")
    wait_until(lambda: any("cannot be recomputed" in note for note in cluster.get_status(job_id).get("notes", [])))
    time.sleep(4)
    for worker in workers:
        cluster.start_worker(name=worker.name)
    collect_size(cluster, job_id, results)


def test_consumer_fails_once_the_absence_timeout_has_passed(start_cluster):
    cluster = start_cluster(1, scheduler_arguments=("--missing-input-timeout", "100ms"), worker_arguments=FAST_DRAIN)
    (worker,) = cluster.workers.values()
    job_id = cluster.submit(make_job(cluster) + "resources = { license = 1 }\n")
    cluster.wait_for_task(job_id, "acquire", "finished")
    worker.process.send_signal(signal.SIGTERM)
    assert worker.process.wait(TIMEOUT_SECONDS) == 1
    cluster.start_worker("--resource", "license=1")
    assert "acquire/raw has replica_count=0" in cluster.run("wait", job_id, exit_code=1).stderr
    cluster.start_worker(name=worker.name)


def test_worker_whose_directory_was_replaced_is_not_awaited(start_cluster):
    cluster = start_cluster(1, worker_arguments=FAST_DRAIN, scheduler_arguments=("--missing-input-timeout", "5s"))
    (worker,) = cluster.workers.values()
    job_id = cluster.submit(make_job(cluster) + "resources = { license = 1 }\n")
    cluster.wait_for_task(job_id, "acquire", "finished")
    assert stop_workers([worker]) == [1]
    wait_until(lambda: cluster.get_json("workers")[0]["state"] == "lost")
    cluster.start_worker("--reset", "--resource", "license=1", name=worker.name)
    # The absence timeout is 150 s, which exceeds that of this command.
    assert "acquire/raw has replica_count=0" in cluster.run("wait", job_id, exit_code=1).stderr


def test_logs_waits_for_the_worker_after_a_scheduler_restart(start_cluster):
    cluster = start_cluster(1)
    (worker,) = cluster.workers.values()
    gate = cluster.directory / "gate"
    job_id = cluster.submit([{"name": "task", "command": f"echo started; {make_wait_command(gate)}"}])
    wait_until(lambda: "started" in cluster.run("logs", job_id, "task", "--no-follow", exit_code=None).stdout)
    worker.process.send_signal(signal.SIGSTOP)
    cluster.kill_scheduler()
    cluster.start_scheduler()
    command = cluster.spawn("logs", "logs", job_id, "task", "--no-follow")
    time.sleep(1)
    worker.process.send_signal(signal.SIGCONT)
    assert command.wait(TIMEOUT_SECONDS) == 0
    gate.touch()
    cluster.run("wait", job_id)


def test_access_file_that_root_rewrites_keeps_its_owner(tmp_path):
    path = tmp_path / "access"
    run_handoff("access", "create", "--scheduler", "127.0.0.1:1", "--output", path)
    try:
        os.chown(path, 65534, 65534)
        path.read_bytes()
    except OSError:
        pytest.skip("needs root with CAP_CHOWN and CAP_DAC_OVERRIDE")
    run_handoff("access", "create", "--scheduler", "127.0.0.1:2", "--secret-from", path, "--output", path)
    assert (path.stat().st_uid, path.stat().st_gid) == (65534, 65534)


def test_drain_keeps_its_copy_until_a_second_peer_joins(start_cluster, results):
    cluster = start_cluster(scheduler_arguments=("--missing-input-timeout", "1s"))
    first, second = cluster.workers.values()
    job_id = cluster.submit(make_job(cluster) + "resources = { license = 1 }\n")
    cluster.wait_for_task(job_id, "acquire", "finished")
    [path] = second.list_replicas(SIZE_BYTES)
    path.chmod(0o600)
    path.write_bytes(bytes(SIZE_BYTES))
    cluster.run("worker", "drain", first.name)
    cluster.wait_for_workers([first.name], "draining")
    assert count_copies(first) == 1
    cluster.start_worker("--resource", "license=1")
    collect_size(cluster, job_id, results)
    assert first.process.wait(TIMEOUT_SECONDS) == 0


def test_copy_of_a_worker_directory_does_not_replace_the_original_after_a_scheduler_restart(start_cluster, results):
    cluster = start_cluster(1, scheduler_arguments=("--missing-input-timeout", "1s"))
    (original,) = cluster.workers.values()
    original.wait_for_saved_identity()
    ignored = shutil.ignore_patterns("*.socket", ".*")  # The worker may be replacing its identity file.
    shutil.copytree(original.directory, cluster.directory / "clone", symlinks=True, ignore=ignored)
    job_id = cluster.submit(make_job(cluster))
    cluster.wait_for_task(job_id, "analyze", "finished")
    original.process.send_signal(signal.SIGSTOP)
    cluster.kill_scheduler()
    cluster.start_scheduler()
    clone = cluster.start_worker(name="clone", wait=False)
    wait_until(lambda: "refused" in cluster.read_log("clone") or "connected to" in cluster.read_log("clone"))
    original.process.send_signal(signal.SIGCONT)
    collect_size(cluster, job_id, results)
    clone.kill()


def test_objects_are_not_called_lost_before_their_worker_has_reported(start_cluster, results):
    cluster = start_cluster(1)
    (worker,) = cluster.workers.values()
    job_id = cluster.submit(make_job(cluster))
    cluster.wait_for_task(job_id, "analyze", "finished")
    worker.process.send_signal(signal.SIGSTOP)
    cluster.kill_scheduler()
    cluster.start_scheduler()
    assert {row["state"] for row in cluster.get_json("objects", job_id)} == {"pending"}
    worker.process.send_signal(signal.SIGCONT)
    collect_size(cluster, job_id, results)
