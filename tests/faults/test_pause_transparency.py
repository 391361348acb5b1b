"""A task that is paused for a scheduler outage delivers what it would have delivered without the pause."""

import signal
import sys
import time
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest
from harness import Cluster, make_wait_command, read_tree, wait_until

TASK_COUNT = 8
RECORD_BYTES = 300_000


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with closing(Cluster(tmp_path / "cluster")) as cluster:
        cluster.start_scheduler("--lease", "3s")
        cluster.start_worker(cpus=TASK_COUNT)
        yield cluster


def read_state(process_id):
    return Path(f"/proc/{process_id}/stat").read_text().rsplit(") ", 1)[1][0]


def start_tasks(cluster, command, task_count=TASK_COUNT):
    """`command` calls report_start. Returns the job's id and those of the processes that have called it."""
    directory = cluster.directory / "started"
    directory.mkdir()
    command = f"report_start() {{ : > {directory}/$BASHPID; }}; export -f report_start\n{command}"
    task = {"command": command, "outputs": ["x"], "results": ["x"], "retries": 0}
    job_id = cluster.submit([{"name": f"t{index}", **task} for index in range(task_count)])
    wait_until(lambda: len(list(directory.iterdir())) == task_count)
    return job_id, [int(path.name) for path in directory.iterdir()]


def pause_tasks(cluster, process_ids):
    cluster.scheduler.send_signal(signal.SIGSTOP)
    wait_until(lambda: all(read_state(process_id) == "T" for process_id in process_ids), "the tasks are paused")
    time.sleep(0.5)  # For their other processes.


def resume_tasks(cluster):
    cluster.scheduler.send_signal(signal.SIGCONT)


def check_results(cluster, job_id, expected_text, task_count=TASK_COUNT, attempt_count=1):
    cluster.run("collect", job_id, "--results", cluster.directory / "results")
    results = read_tree(cluster.directory / "results")
    assert results == {f"t{index}/x": expected_text for index in range(task_count)}
    assert cluster.get_status(job_id)["attempt_count"] == task_count * attempt_count


def make_pipeline(tmp_path, gate, prologue=""):
    """Returns a command whose unbuffered writer is blocked in the middle of a write until `gate` exists."""
    script = tmp_path / "write.py"
    script.write_text(f"import threading, time\n{prologue}\nprint('a' * {RECORD_BYTES})\n")
    return f"{sys.executable} -u {script} | (read -rn 1; report_start; {make_wait_command(gate)}; wc -c) > out/x"


def test_shell_with_job_control_keeps_waiting(cluster, gate):
    job = f"(report_start; {make_wait_command(gate)}; sleep 0.5; echo complete) > part"
    job_id, process_ids = start_tasks(cluster, f"set -m\n{job} &\nwait\ncat part > out/x")
    pause_tasks(cluster, process_ids)
    gate.touch()
    resume_tasks(cluster)
    check_results(cluster, job_id, "complete\n")


def test_writer_in_another_process_group_gets_no_hangup(cluster, gate):
    writer = f'timeout 1h bash -c "report_start; {make_wait_command(gate)}; sleep 0.5; echo complete"'
    # The shell exits as soon as it is resumed.
    job_id, process_ids = start_tasks(
        cluster, f"{writer} > out/x &\nuntil [ -e {gate} ]; do read -rt 0.02 <> <(:) || true; done"
    )
    pause_tasks(cluster, process_ids)
    gate.touch()
    resume_tasks(cluster)
    check_results(cluster, job_id, "complete\n")


def test_parent_that_stops_itself_with_its_child_continues(cluster, tmp_path, gate):
    # Like script(1) and su(1), it stops itself when it reads the SIGCHLD for its child's stop.
    (tmp_path / "parent.py").write_text("""
import os, signal, subprocess, sys, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
child = subprocess.Popen(["bash", "-c", sys.argv[1]])
while child.poll() is None:
    information = signal.sigtimedwait([signal.SIGCHLD], 0.1)
    if information and information.si_code == os.CLD_STOPPED:
        time.sleep(0.1)
        os.kill(os.getpid(), signal.SIGSTOP)
""")
    command = f'{sys.executable} {tmp_path}/parent.py "report_start; {make_wait_command(gate)}"; echo complete > out/x'
    job_id, process_ids = start_tasks(cluster, command)
    pause_tasks(cluster, process_ids)
    gate.touch()
    resume_tasks(cluster)
    check_results(cluster, job_id, "complete\n")


@pytest.mark.parametrize("prologue", ["", "threading.Thread(target=threading.Event().wait, daemon=True).start()"])
def test_blocked_pipe_write_is_not_cut_short(cluster, tmp_path, gate, prologue):
    job_id, process_ids = start_tasks(cluster, make_pipeline(tmp_path, gate, prologue))
    pause_tasks(cluster, process_ids)
    gate.touch()
    resume_tasks(cluster)
    check_results(cluster, job_id, f"{RECORD_BYTES}\n")


@pytest.mark.parametrize("wait_call", ["time.sleep", "threading.Event().wait"])
def test_blocked_writer_with_an_active_thread_is_stopped_and_repeated(cluster, tmp_path, gate, wait_call):
    log_path = tmp_path / "thread.log"
    prologue = f"""
def append_lines():
    while True:
        with open("{log_path}", "a") as log:
            log.write("line\\n")
        {wait_call}(0.05)
threading.Thread(target=append_lines, daemon=True).start()
"""
    job_id, _ = start_tasks(cluster, make_pipeline(tmp_path, gate, prologue), task_count=1)
    wait_until(log_path.exists)
    cluster.scheduler.send_signal(signal.SIGSTOP)
    wait_until(lambda: time.time() - log_path.stat().st_mtime > 2, "the thread has stopped")
    gate.touch()
    resume_tasks(cluster)
    check_results(cluster, job_id, f"{RECORD_BYTES}\n", task_count=1, attempt_count=2)
