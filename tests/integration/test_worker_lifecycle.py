"""Leases, the supervisor, and workers that die and return."""

import ctypes
import os
import shutil
import signal
import socket
import time
from pathlib import Path

import pytest
from harness import TIMEOUT_SECONDS, make_wait_command, read_tree, wait_until

PRODUCER = {"name": "p", "command": "echo bytes > out/x", "outputs": ["x"]}
# It waits for a worker with 3 CPUs, which keeps its input alive.
CONSUMER = {"name": "c", "command": "cp in/p/x out", "inputs": ["p/x"], "outputs": ["x"], "results": ["x"], "cpus": 3}


def get_process_state(process_id):
    """Returns the state letter of proc(5), or Z for a process that is gone."""
    try:
        return Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()[0]
    except (FileNotFoundError, ProcessLookupError):
        return "Z"


def wait_for_states(process_ids, states, timeout=TIMEOUT_SECONDS):
    def have_states():
        return all(get_process_state(process_id) in states for process_id in process_ids)

    wait_until(have_states, f"states={states}", timeout)


def stop_processes(*process_ids):
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    wait_for_states(process_ids, "T")


def start_process_tree(cluster, tmp_path):
    """Submits a task that ends once `tmp_path`/release exists, and returns the ids of its shell and its children.

    The children are in the shell's process group, in another group, in another session, and detached as a daemon is.
    """
    launchers = ("env", "timeout 600", "setsid", "env -i setsid --fork")
    path = tmp_path / "process-ids"
    children = "".join(f"{launcher} sh -c 'echo $$ >> {path}; exec sleep 600' & " for launcher in launchers)
    command = f"{children}echo $$ >> {path}; {make_wait_command(tmp_path / 'release')}"
    cluster.submit([{"name": "t", "command": command, "background": "kill"}])
    wait_until(lambda: path.exists() and len(path.read_text().split()) > len(launchers))
    return path.read_text().split()


def store_one_replica(cluster):
    cluster.submit([PRODUCER, CONSUMER])
    cluster.wait_for_task(1, "p", "finished")
    return cluster.workers["worker-0"]


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_no_process_outlives_its_attempt(start_cluster, tmp_path, is_cancelled):
    cluster = start_cluster(worker_count=1)
    process_ids = start_process_tree(cluster, tmp_path)
    if is_cancelled:
        cluster.run("cancel", 1)
    else:
        (tmp_path / "release").touch()
    wait_for_states(process_ids, "Z")


def test_daemon_ends_with_its_attempt_while_an_older_one_runs(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=1)
    cluster.submit([{"name": "older", "command": f"touch {tmp_path}/started; sleep 600"}])
    wait_until((tmp_path / "started").exists)
    process_ids = start_process_tree(cluster, tmp_path)
    (tmp_path / "release").touch()
    wait_for_states(process_ids, "Z")


def test_supervisor_kills_tasks_of_dead_worker(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=1)
    process_ids = start_process_tree(cluster, tmp_path)
    cluster.workers["worker-0"].kill()
    wait_for_states(process_ids, "Z")
    wait_until(lambda: "was killed or has crashed" in cluster.read_log("worker-0"))


def get_supervisor_id(worker):
    """Requires a worker without tasks."""
    return int(Path(f"/proc/{worker.process.pid}/task/{worker.process.pid}/children").read_text())


def kill_worker_and_supervisor(worker, supervisor_id):
    """Neither runs again: the first to die would resume the other, so the test holds both with ptrace(2)."""
    ptrace_attach = 16
    process_ids = [*map(int, os.listdir(f"/proc/{worker.process.pid}/task")), supervisor_id]
    for process_id in process_ids:
        assert ctypes.CDLL(None).ptrace(ptrace_attach, process_id, None, None) == 0
    wait_for_states(process_ids, "t")
    os.kill(supervisor_id, signal.SIGKILL)
    os.kill(worker.process.pid, signal.SIGKILL)  # Popen.kill takes a ptrace stop for an exit.
    for process_id in reversed(process_ids):
        while not os.WIFSIGNALED(os.waitpid(process_id, 0)[1]):
            pass
    worker.process.wait()


def test_every_process_group_ends_with_worker_and_supervisor(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=1)
    worker = cluster.workers["worker-0"]
    supervisor_id = get_supervisor_id(worker)
    descriptors = Path(f"/proc/{supervisor_id}/fd")

    def count_sockets():
        return sum(path.is_socket() for path in descriptors.iterdir())

    socket_count = count_sockets()
    process_ids = start_process_tree(cluster, tmp_path)
    wait_until(lambda: count_sockets() >= socket_count + 2 * 3, "the three further groups have kill sockets")
    kill_worker_and_supervisor(worker, supervisor_id)
    wait_for_states(process_ids, "Z")


def test_next_worker_kills_tasks_that_outlived_worker_and_supervisor(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=1)
    worker = cluster.workers["worker-0"]
    supervisor_id = get_supervisor_id(worker)
    os.kill(supervisor_id, signal.SIGSTOP)  # It never sees the new process groups.
    process_ids = start_process_tree(cluster, tmp_path)
    kill_worker_and_supervisor(worker, supervisor_id)
    cluster.run("cancel", 1)
    assert any(get_process_state(process_id) != "Z" for process_id in process_ids)
    cluster.start_worker(name="worker-0")
    wait_for_states(process_ids, "Z")


def test_tasks_end_with_the_supervisor_of_a_stopped_worker(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=1)
    worker = cluster.workers["worker-0"]
    supervisor_id = get_supervisor_id(worker)
    process_ids = start_process_tree(cluster, tmp_path)
    stop_processes(worker.process.pid)
    os.kill(supervisor_id, signal.SIGKILL)
    wait_for_states(process_ids, "Z", timeout=5)
    assert worker.process.wait(TIMEOUT_SECONDS) == 1
    (tmp_path / "release").touch()
    cluster.start_worker(name="worker-0")
    cluster.run("wait", 1)


def test_stopped_supervisor_kills_tasks_of_dead_worker(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=1, scheduler_arguments=["--lease", "60s"])
    worker = cluster.workers["worker-0"]
    supervisor_id = get_supervisor_id(worker)
    process_ids = start_process_tree(cluster, tmp_path)
    stop_processes(supervisor_id)
    worker.kill()
    wait_for_states(process_ids, "Z", timeout=5)


def test_stopped_supervisor_freezes_tasks_of_stopped_worker(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=1, scheduler_arguments=["--lease", "3s"])
    worker = cluster.workers["worker-0"]
    supervisor_id = get_supervisor_id(worker)
    process_ids = start_process_tree(cluster, tmp_path)
    stop_processes(worker.process.pid, supervisor_id)
    try:
        wait_for_states(process_ids, "T", timeout=8)
    finally:
        os.kill(supervisor_id, signal.SIGCONT)
        worker.process.send_signal(signal.SIGCONT)


@pytest.mark.parametrize(
    ("command", "delay_seconds"),
    [
        ("BLOCK", 0.1),
        ("trap 'exit 1' TERM; BLOCK & wait", 0.03),
        ("(echo partial; BLOCK) > out/x & exit", 0),
    ],
)
def test_signal_to_all_processes_uses_no_retry(start_cluster, tmp_path, results, command, delay_seconds):
    """The tasks get the signal first, and the worker `delay_seconds` later."""
    cluster = start_cluster(worker_count=1)
    worker = cluster.workers["worker-0"]
    supervisor_id = get_supervisor_id(worker)
    block = f"sh -c 'sleep 0.3; echo $0 > {tmp_path}/new; mv {tmp_path}/new {tmp_path}/group; sleep 600' $$"
    first_attempt = command.replace("BLOCK", block)
    command = f"if [ $HANDOFF_WORKER = worker-0 ]; then {first_attempt}; fi; echo whole > out/x"
    cluster.submit([{"name": "t", "command": command, "outputs": ["x"], "results": ["x"], "retries": 0}])
    wait_until((tmp_path / "group").exists)
    os.killpg(int((tmp_path / "group").read_text()), signal.SIGTERM)
    if delay_seconds > 0:
        time.sleep(delay_seconds)
    worker.process.terminate()
    os.kill(supervisor_id, signal.SIGTERM)
    cluster.start_worker()
    cluster.run("collect", 1, "--results", results)
    assert read_tree(results) == {"t/x": "whole\n"}


def test_scheduler_outage_freezes_and_resumes_task(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=1, scheduler_arguments=["--lease", "3s"])
    process_ids = start_process_tree(cluster, tmp_path)
    cluster.kill_scheduler()
    wait_for_states(process_ids, "T")
    cluster.start_scheduler()
    wait_for_states(process_ids, "RS")
    (tmp_path / "release").touch()
    cluster.run("wait", 1)
    assert cluster.get_status(1)["attempt_count"] == 1


def test_supervisor_freezes_tasks_of_hung_worker(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=1, scheduler_arguments=["--lease", "3s"])
    process_ids = start_process_tree(cluster, tmp_path)
    process = cluster.workers["worker-0"].process
    process.send_signal(signal.SIGSTOP)
    wait_for_states(process_ids, "T")
    process.send_signal(signal.SIGCONT)


def test_restarted_worker_keeps_replicas(start_cluster, results):
    cluster = start_cluster(worker_count=1)
    store_one_replica(cluster).kill()
    cluster.start_worker(name="worker-0", cpus=3)
    cluster.run("collect", 1, "--results", results)
    assert read_tree(results) == {"c/x": "bytes\n"}
    assert cluster.get_status(1)["rerun_count"] == 0


@pytest.mark.parametrize("damage", ["changed_bytes", "removed_directory"])
def test_damaged_replica_is_recomputed(start_cluster, results, damage):
    cluster = start_cluster(worker_count=1)
    job_directory = store_one_replica(cluster).directory / "jobs" / "1"
    wait_until(lambda: not any(job_directory.glob("*.log")), "the write-ahead log is checkpointed")
    if damage == "changed_bytes":
        next(job_directory.glob("0.1.*")).write_text("bytez\n")
    else:
        shutil.rmtree(job_directory)
    cluster.start_worker(cpus=3)
    cluster.run("collect", 1, "--results", results)
    assert read_tree(results) == {"c/x": "bytes\n"}
    assert cluster.get_status(1)["rerun_count"] == 1


def test_directory_of_running_worker_is_locked(start_cluster):
    cluster = start_cluster(worker_count=1)
    directory = cluster.workers["worker-0"].directory
    assert str(directory) in cluster.run("worker", "--directory", directory, "--reset", exit_code=1).stderr
    assert (directory / "identity").exists()


def test_worker_of_other_cluster_keeps_data_until_reset(start_cluster):
    cluster = start_cluster(worker_count=1)
    worker = store_one_replica(cluster)
    cluster.kill_scheduler()
    shutil.rmtree(cluster.state_directory)
    cluster.start_scheduler()
    wait_until(lambda: "--reset" in cluster.read_log("worker-0"), "the worker logs the refusal")
    worker.kill()
    assert any(worker.directory.glob("jobs/1/0.1.*"))
    assert cluster.start_worker("--reset", name="worker-0").list_job_entries() == []


def test_hangup_leaves_worker_under_nohup_running(start_cluster):
    cluster = start_cluster(worker_count=0)
    cluster.launchers["worker-0"] = ["nohup"]
    cluster.start_worker().process.send_signal(signal.SIGHUP)
    cluster.run("run", cluster.write_job([PRODUCER]))
    assert "draining" not in cluster.read_log("worker-0")


def test_closed_standard_descriptors_are_not_reused(start_cluster):
    cluster = start_cluster(worker_count=0)
    cluster.launchers["worker-0"] = ["sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh"]
    process_id = cluster.start_worker().process.pid
    assert [os.readlink(f"/proc/{process_id}/fd/{descriptor}") for descriptor in range(3)] == ["/dev/null"] * 3


def test_repeated_stops_of_busy_workers_repeat_no_attempt(cluster):
    producers = [
        {"name": f"p{index}", "command": "head -c 300000 /dev/zero | handoff put x -", "outputs": ["x"]}
        for index in range(40)
    ]
    consumers = [
        {"name": f"c{index}", "command": "cmp in/*/x", "inputs": [f"p{index}/x", f"p{(7 * index + 1) % 40}/x"]}
        for index in range(40)
    ]
    waiter = cluster.spawn("wait", "wait", cluster.submit(producers + consumers))
    while waiter.poll() is None:
        for signal_number in (signal.SIGSTOP, signal.SIGCONT):
            for worker in cluster.workers.values():
                assert worker.process.poll() is None
                worker.process.send_signal(signal_number)
            time.sleep(0.001)
    assert (waiter.returncode, cluster.get_status(1)["attempt_count"]) == (0, 80)


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGHUP])
def test_signal_hands_over_replicas(start_cluster, results, signal_number):
    cluster = start_cluster(worker_count=0)
    cluster.launchers["worker-0"] = ["env", "--default-signal=HUP"]
    cluster.start_worker()
    worker = store_one_replica(cluster)
    cluster.start_worker()
    worker.process.send_signal(signal_number)
    assert worker.process.wait(TIMEOUT_SECONDS) == 0
    assert "crashed" not in cluster.read_log("worker-0")
    assert worker.list_job_entries() == []
    cluster.start_worker(cpus=3)
    cluster.run("collect", 1, "--results", results)
    assert cluster.get_status(1)["rerun_count"] == 0


def test_puts_during_a_scheduler_outage_return_after_it(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=1, cpus=16, scheduler_arguments=["--lease", "3s"])
    # LeakSanitizer hangs at exit if the SIGCONT that thaws the task discards the SIGSTOP of its ptrace attach.
    put = "echo | LSAN_OPTIONS=detect_leaks=0 handoff put x -"
    command = f"touch {tmp_path}/started-$$; {make_wait_command(tmp_path / 'stopped')}; {put}"
    job_id = cluster.submit([{"name": f"t{index}", "command": command, "outputs": ["x"]} for index in range(16)])
    wait_until(lambda: len(list(tmp_path.glob("started-*"))) == 16)
    cluster.scheduler.send_signal(signal.SIGSTOP)
    (tmp_path / "stopped").touch()
    wait_until(lambda: "the lease has lapsed" in cluster.read_log("worker-0"))
    cluster.scheduler.send_signal(signal.SIGCONT)
    cluster.run("wait", job_id)
    assert cluster.get_status(job_id)["attempt_count"] == 16


def test_workers_lists_the_stated_zone(start_cluster):
    cluster = start_cluster(worker_count=0)
    cluster.start_worker("--zone", "rack-7", name="stated")
    cluster.start_worker(name="other")
    assert {row["name"]: row["zone"] for row in cluster.get_json("workers")} == {"stated": "rack-7", "other": ""}
    assert "rack-7" in cluster.run("workers").stdout


@pytest.mark.parametrize("is_released", [True, False])
def test_worker_waits_briefly_for_a_data_port_that_is_in_use(cluster, is_released):
    address = cluster.reserve_address()
    with socket.create_server(("127.0.0.1", int(address.partition(":")[2]))):
        worker = cluster.start_worker(listen_address=address, wait=False)
        if not is_released:
            assert worker.process.wait(TIMEOUT_SECONDS) == 1
            assert f"cannot listen on {address}" in cluster.read_log(worker.name)
            return
        wait_until((worker.directory / "bin" / "handoff").exists, "the worker has opened its directory")
        time.sleep(0.5)
    cluster.wait_for_workers([worker.name])
