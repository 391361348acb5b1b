"""`handoff pool command`. tests/slurm has the tests of `handoff pool slurm`."""

import contextlib
import os
import re
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from harness import BINARY, TIMEOUT_SECONDS, Cluster, make_wait_command, read_tree, wait_until

WORKER_COMMAND = (
    f"exec {BINARY} worker --directory $0/$$ --name $$ --cpus 2 --listen 127.0.0.1:0 --zone all --ephemeral"
)


class Pool:
    """Each run of its command creates `directory`/PROCESS_ID."""

    def __init__(self, cluster: Cluster, directory: Path) -> None:
        self.cluster, self.directory = cluster, directory
        self.processes: list[subprocess.Popen[bytes]] = []
        directory.mkdir()
        cluster.environment["XDG_STATE_HOME"] = str(directory.parent)

    def start(self, max_workers: int, *options: str, command: str = WORKER_COMMAND) -> subprocess.Popen[bytes]:
        arguments = [
            "--max-workers",
            max_workers,
            *options,
            "--",
            "sh",
            "-c",
            f"mkdir $0/$$; {command}",
            self.directory,
        ]
        self.processes.append(self.cluster.spawn("pool", "pool", "command", *arguments))
        return self.processes[-1]

    def count_runs(self) -> int:
        return len(list(self.directory.iterdir()))

    def list_live_runs(self) -> list[int]:
        process_ids = []
        for path in self.directory.iterdir():
            with contextlib.suppress(OSError):
                if bytes(self.directory) in Path(f"/proc/{path.name}/cmdline").read_bytes():
                    process_ids.append(int(path.name))
        return process_ids

    def close(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()
        for process_id in self.list_live_runs():
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process_id, signal.SIGKILL)


@pytest.fixture
def pool(stopped_cluster: Cluster, tmp_path: Path) -> Iterator[Pool]:
    with contextlib.closing(Pool(stopped_cluster, tmp_path / "runs")) as pool:
        yield pool


@pytest.fixture
def cluster(stopped_cluster: Cluster) -> Cluster:
    stopped_cluster.start_scheduler()
    return stopped_cluster


def submit_gated_tasks(cluster: Cluster, gate: Path, task_count: int) -> int:
    return cluster.submit([{"name": f"t{index}", "command": make_wait_command(gate)} for index in range(task_count)])


def wait_for_running_tasks(cluster: Cluster, job_id: int, task_count: int) -> None:
    wait_until(lambda: cluster.get_status(job_id)["task_counts"]["running"] == task_count, f"{task_count} tasks run")


def wait_for_note(cluster: Cluster, job_id: int, text: str) -> None:
    wait_until(lambda: text in cluster.run("status", job_id).stdout, text)


def test_workers_follow_the_demand(cluster, pool, tmp_path):
    pool.start(4)
    first_id = submit_gated_tasks(cluster, tmp_path / "first", 3)
    wait_for_running_tasks(cluster, first_id, 3)
    cluster.submit([{"name": f"unfit{index}", "command": "true", "cpus": 3} for index in range(10)])
    second_id = submit_gated_tasks(cluster, tmp_path / "second", 2)
    wait_for_running_tasks(cluster, second_id, 2)
    (tmp_path / "first").touch()
    wait_until(lambda: [row["state"] for row in cluster.get_json("workers")].count("active") <= 2)
    assert pool.count_runs() == 3
    third_id = submit_gated_tasks(cluster, tmp_path / "second", 100)
    wait_until(lambda: len(pool.list_live_runs()) == 4)
    (tmp_path / "second").touch()
    cluster.run("wait", third_id)
    wait_until(lambda: not pool.list_live_runs(), "every worker has left")
    assert cluster.get_status(second_id)["attempt_count"] == 2


@pytest.mark.parametrize("holder", ["none", "store", "worker"])
def test_task_that_outlasts_the_workers_fails(cluster, pool, tmp_path, holder):
    """`holder` keeps the task's input. For a worker, the pool has to start one successor after another."""
    pool.start(2, command=f"{WORKER_COMMAND} --time-limit 8s --drain-timeout 2s")
    tasks = [{"name": "long", "command": make_wait_command(tmp_path / "gate"), "retries": 0}]
    if holder != "none":
        tasks[0]["inputs"] = ["first/x"]
        tasks.append({"name": "first", "command": "echo 1 > out/x", "outputs": ["x"]})
    tasks.append({"hold_on_failure": 0} | ({"store": f"file://{tmp_path}/store"} if holder == "store" else {}))
    job_id = cluster.submit(tasks)
    # An allocation whose worker starts late or stalls does not count, and the next attempt can then wait for a lease.
    message = cluster.run("wait", job_id, exit_code=1, timeout=4 * TIMEOUT_SECONDS).stderr
    assert re.search(r"task long failed: time limits have ended \d+ of .* run time of \d.* have about \d", message)
    wait_until(lambda: not pool.list_live_runs(), "every worker has left")


def test_status_warns_of_time_limits_only_without_a_pool(cluster, pool, tmp_path):
    process = pool.start(1, command=f"{WORKER_COMMAND} --time-limit 1h")
    first_task = {"name": "first", "command": make_wait_command(tmp_path / "gate"), "outputs": ["x"]}
    job_id = cluster.submit([first_task, {"name": "second", "command": "true", "inputs": ["first/x"]}])
    wait_for_running_tasks(cluster, job_id, 1)
    process.kill()
    wait_for_note(cluster, job_id, "start the next workers earlier")
    pool.start(1, command=f"{WORKER_COMMAND} --time-limit 1h")
    wait_until(lambda: "start the next workers earlier" not in cluster.run("status", job_id).stdout)


def test_interrupt_cancels_the_first_run_before_its_worker_joins(cluster, pool, tmp_path):
    process = pool.start(1, command="sleep 600; true")
    wait_for_note(cluster, submit_gated_tasks(cluster, tmp_path / "gate", 1), "has requested 1 worker")
    wait_until(pool.list_live_runs, "the run has started")
    process.send_signal(signal.SIGINT)
    assert process.wait() == 0
    wait_until(lambda: not pool.list_live_runs(), "the run has ended")


def test_first_worker_receives_the_files_and_last_one_keeps_the_results(cluster, pool, tmp_path, results):
    pool.start(3)
    (tmp_path / "input").write_text("genome\n")
    job_id = cluster.submit(f"""
        files.reference = "{tmp_path}/input"
        [tasks.copy]
        inputs = ["files/reference"]
        command = "cat in/files/reference > out/x"
        outputs = ["x"]
        results = ["x"]
    """)
    cluster.wait_for_task(job_id, "copy", "finished")
    other_id = submit_gated_tasks(cluster, tmp_path / "gate", 6)
    wait_for_running_tasks(cluster, other_id, 6)
    (tmp_path / "gate").touch()
    wait_until(lambda: len(pool.list_live_runs()) == 1)
    cluster.run("collect", job_id, "--results", results)
    assert read_tree(results) == {"copy/x": "genome\n"}
    assert cluster.get_status(job_id)["attempt_count"] == 1
    wait_until(lambda: not pool.list_live_runs(), "every worker has left")


def test_successor_gets_the_outputs_of_the_only_worker(cluster, pool, tmp_path, results):
    pool.start(1, command=f"{WORKER_COMMAND} --time-limit 16s --drain-timeout 8s")
    job_id = cluster.submit([{"name": "t", "command": "echo $RANDOM > out/x", "outputs": ["x"], "results": ["x"]}])
    cluster.wait_for_task(job_id, "t", "finished")
    (first_run,) = pool.directory.iterdir()
    wait_until(lambda: int(first_run.name) not in pool.list_live_runs(), "the first worker has left")
    cluster.run("collect", job_id, "--results", results)
    assert cluster.get_status(job_id)["attempt_count"] == 1


def test_request_is_shown_and_withdrawn(cluster, pool, tmp_path):
    pool.start(5, command="sleep 600; exit")
    job_id = submit_gated_tasks(cluster, tmp_path / "gate", 10)
    wait_for_note(cluster, job_id, "has requested 1 worker")
    wait_until(pool.list_live_runs)
    cluster.run("cancel", job_id)
    wait_until(lambda: not pool.list_live_runs(), "the request is withdrawn")
    assert pool.count_runs() == 1


@pytest.mark.parametrize(
    ("options", "command", "expected_text"),
    [
        ([], r"printf 'no \377 quota'; exit 7", "exit code 7"),
        (["--start-timeout=1s"], "echo no quota; sleep 600; exit", "without a worker for --start-timeout=1s"),
    ],
)
def test_failing_starts_are_explained_and_delayed(cluster, pool, tmp_path, options, command, expected_text):
    pool.start(100, *options, command=command)
    job_id = submit_gated_tasks(cluster, tmp_path / "gate", 500)
    wait_for_note(cluster, job_id, expected_text)
    wait_for_note(cluster, job_id, " quota")
    wait_until(lambda: pool.count_runs() >= 3)
    start_times = sorted(path.stat().st_mtime for path in pool.directory.iterdir())
    assert start_times[2] - start_times[1] > 1.9


def test_restart_and_failover_keep_the_same_workers(group, pool, tmp_path):
    cluster = group.cluster
    first = pool.start(3)
    job_id = submit_gated_tasks(cluster, tmp_path / "gate", 20)
    wait_for_running_tasks(cluster, job_id, 6)
    first.kill()
    second = pool.start(3)
    wait_until(lambda: "continuing with 3 allocations" in cluster.read_log("pool"))
    third = pool.start(3)
    assert second.wait() == 1
    assert "has taken over" in cluster.read_log("pool")

    leader = group.wait_for_leader()
    group.kill_members(leader)
    group.wait_for_leader(excluded=leader)
    (tmp_path / "gate").touch()
    cluster.run("wait", job_id)
    wait_until(lambda: not pool.list_live_runs(), "every worker has left")
    assert (pool.count_runs(), third.poll()) == (3, None)


def test_stop_leaves_busy_workers_which_a_maximum_of_zero_drains(cluster, pool, tmp_path):
    first = pool.start(2)
    job_id = submit_gated_tasks(cluster, tmp_path / "gate", 4)
    wait_for_running_tasks(cluster, job_id, 4)
    first.terminate()
    assert first.wait() == 0
    assert "2 workers keep running" in cluster.read_log("pool")
    second = pool.start(0)
    wait_until(lambda: [row["state"] for row in cluster.get_json("workers")] == ["draining"] * 2)
    (tmp_path / "gate").touch()
    assert second.wait() == 0
    assert not pool.list_live_runs()
    assert cluster.get_status(job_id)["attempt_count"] == 4


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        (["command", "--max-workers=1"], "put it after --"),
        (["command", "--", "true"], "--max-workers is required"),
        (["slurm", "--max-workers=1", "--", "--array=1-5"], "omit the sbatch option --array"),
    ],
)
def test_invalid_arguments_are_refused(stopped_cluster, arguments, expected_text):
    assert expected_text in stopped_cluster.run("pool", *arguments, exit_code=2).stderr


def test_resume_on_an_idle_pool_compares_the_environment_of_a_worker(cluster, pool, results):
    job = cluster.write_job('tasks.t = { outputs = "o", results = "o", command = "echo $REF > out/o" }')
    arguments = ["run", job, "--results", results, "--resume"]
    process = pool.start(1, command=f"export REF=old; {WORKER_COMMAND}")
    cluster.run(*arguments)
    wait_until(lambda: not pool.list_live_runs(), "the worker has left")
    process.terminate()
    process.wait(TIMEOUT_SECONDS)
    pool.start(1, command=f"export REF=new; {WORKER_COMMAND}")
    cluster.run("run", "--array", "1", "--", "true")  # Its end shows that the pool has connected.
    wait_until(lambda: not pool.list_live_runs(), "the worker has left")
    assert "--rerun-env REF" in cluster.run(*arguments, exit_code=1).stderr
    wait_until(lambda: not pool.list_live_runs(), "the worker has left")
    cluster.run(*arguments, "--rerun-env=REF")
    assert read_tree(results) == {"t/o": "new\n"}


@pytest.mark.parametrize("case", ["changed", "changed_with_rerun_env", "unchanged", "no_gpu_pool"])
def test_worker_that_fits_no_task_does_not_decide_on_the_environment(cluster, pool, results, tmp_path, case):
    gate = tmp_path / "gate"

    def start_gpu_pool(assignments):
        return pool.start(
            1, command=f"{make_wait_command(gate)}; export {assignments}; {WORKER_COMMAND} --resource gpu=1"
        )

    def make_arguments(names):
        keys = {"command": "echo $REF > out/o", "outputs": ["o"], "results": ["o"], "resources": {"gpu": 1}}
        return ["run", cluster.write_job([{"name": name} | keys for name in names]), "--results", results, "--resume"]

    gate.touch()
    gpu_pool = start_gpu_pool("REF=old CUDA=1" if case == "unchanged" else "REF=old")
    cluster.run(*make_arguments("a"))
    wait_until(lambda: not pool.list_live_runs(), "the worker has left")
    gate.unlink()
    if case != "unchanged":
        gpu_pool.terminate()
        gpu_pool.wait(TIMEOUT_SECONDS)
    pool.start(1, command=f"export REF=old; {WORKER_COMMAND}")
    cluster.run("run", "--array", "1", "--", "true")
    wait_until(lambda: not pool.list_live_runs(), "the worker has left")
    if case == "no_gpu_pool":
        assert "is assumed" in cluster.run(*make_arguments("a")).stderr
        return
    options = ["--rerun-env=REF"] if case == "changed_with_rerun_env" else []
    client = cluster.spawn("resume", *make_arguments("ab"), *options)
    wait_until(lambda: "submitted job 3" in cluster.read_log("resume"))
    cluster.run("run", "--array", "1", "--", "true")  # A worker without a GPU has joined during the job.
    if case != "unchanged":
        start_gpu_pool("REF=new")
    gate.touch()
    assert client.wait(TIMEOUT_SECONDS) == int(case != "unchanged"), cluster.read_log("resume")
    assert read_tree(results) == {"a/o": "old\n"} | ({"b/o": "old\n"} if case == "unchanged" else {})
    assert case == "unchanged" or "other values of REF" in cluster.read_log("resume")


def test_takeover_of_a_held_job_is_demand_for_an_idle_pool(cluster, pool, results, tmp_path):
    pool.start(1)
    job = cluster.write_job(f"""
        hold_on_failure = "1h"
        external = {{}}
        tasks.first = {{ command = "true" }}
        tasks.second = {{ outputs = "o", results = "o", retries = 0, command = "cp {tmp_path}/fixed out/o" }}
    """)
    arguments = ["run", job, "--results", results, "--resume"]
    cluster.run(*arguments, exit_code=1)
    wait_until(lambda: not pool.list_live_runs(), "the worker has left")
    (tmp_path / "fixed").write_text("fixed")
    cluster.run(*arguments)
    assert read_tree(results) == {"second/o": "fixed"}
