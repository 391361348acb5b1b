"""No saved attempt has a write or a read that a pause has cut short, and a pause uses no retry."""

import contextlib
import os
import signal
import sys
from pathlib import Path

import pytest
from harness import make_wait_command, read_tree, wait_until
from test_pause_transparency import check_results, cluster, pause_tasks, read_state, resume_tasks, start_tasks

__all__ = ["cluster"]

SIZE_BYTES = 20_000_000
# The child ignores the count of its only write. The parent runs a shell command once that write has blocked.
PROGRAM = f"""
import os, pathlib, socket, subprocess, sys, time, tty
stream, call = sys.argv[1:3]
if stream == "unix":
    writer, reader = (end.detach() for end in socket.socketpair())
elif stream == "tcp":
    listener = socket.create_server(("127.0.0.1", 0))
    writer, reader = socket.create_connection(listener.getsockname()).detach(), listener.accept()[0].detach()
else:
    reader, writer = os.openpty()
    tty.setraw(writer)
child = os.fork()
if child == 0:
    data = b"x" * {SIZE_BYTES}
    os.write(writer, data) if call == "write" else socket.socket(fileno=os.dup(writer)).send(data)
    os.write(writer, b"\\n")
    time.sleep(600)
os.read(reader, 1)
while pathlib.Path(f"/proc/{{child}}/stat").read_text().split()[2] != "S":
    time.sleep(0.01)
subprocess.run(["bash", "-c", sys.argv[3]])
pathlib.Path("out/x").write_text(str(len(open(reader, "rb").readline())))
os.kill(child, 9)
os.wait()
"""


@pytest.mark.parametrize(
    ("stream", "call", "attempt_count"),
    [("unix", "write", 1), ("unix", "send", 1), ("tcp", "write", 2), ("tcp", "send", 2), ("terminal", "write", 2)],
)
def test_blocked_write_is_complete_or_repeated(cluster, tmp_path, gate, stream, call, attempt_count):
    (tmp_path / "copy_stream.py").write_text(PROGRAM)
    wait_command = f"report_start; {make_wait_command(gate)}"
    command = f'{sys.executable} {tmp_path}/copy_stream.py {stream} {call} "{wait_command}"'
    job_id, process_ids = start_tasks(cluster, command, task_count=1)
    if attempt_count == 1:
        pause_tasks(cluster, process_ids)
    else:
        cluster.scheduler.send_signal(signal.SIGSTOP)
        wait_until(lambda: not Path(f"/proc/{process_ids[0]}").exists(), "the first attempt is killed")
    gate.touch()
    resume_tasks(cluster)
    check_results(cluster, job_id, str(SIZE_BYTES), task_count=1, attempt_count=attempt_count)


def test_dd_from_a_device_is_complete_or_repeated(cluster, gate):
    # dd spends most of its time in read(2). Each line shows whether one of its blocks was short.
    copy = "dd if=/dev/urandom of=/dev/null bs=16M count=8 2>&1 | sed -n 1p"
    command = f"report_start; until [ -e {gate} ]; do {copy}; done > log; {copy} >> log; sort -u log > out/x"
    job_id, process_ids = start_tasks(cluster, f"export LC_ALL=C; {command}", task_count=2)
    cluster.scheduler.send_signal(signal.SIGSTOP)

    def is_paused_or_killed(process_id):
        with contextlib.suppress(OSError):
            return read_state(process_id) == "T"
        return True

    wait_until(lambda: all(map(is_paused_or_killed, process_ids)))
    gate.touch()
    resume_tasks(cluster)
    cluster.run("collect", job_id, "--results", cluster.directory / "results")
    assert set(read_tree(cluster.directory / "results").values()) == {"8+0 records in\n"}


def test_timeout_that_expires_in_a_pause_uses_no_retry(cluster, gate):
    # The test expires the timeout, with the signal of its timer, once the task is paused.
    wait = f"report_start; {make_wait_command(gate)}; [ $HANDOFF_ATTEMPT = 2 ] || sleep 600"
    job_id, [process_id] = start_tasks(cluster, f'timeout 1h bash -c "{wait}"; echo complete > out/x', task_count=1)
    pause_tasks(cluster, [process_id])
    os.kill(int(Path(f"/proc/{process_id}/stat").read_text().split()[3]), signal.SIGALRM)
    gate.touch()
    resume_tasks(cluster)
    check_results(cluster, job_id, "complete\n", task_count=1, attempt_count=2)
