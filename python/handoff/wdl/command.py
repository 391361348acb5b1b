"""Runs the command of a call, on the worker's machine or in a container that has nothing but Bash.

The launch script connects the command to FIFOs in the sandbox, which work across the boundary of a container.
"""

from __future__ import annotations

import os
import select
import signal
import time

from handoff.wdl.messages import LAUNCH_SCRIPT
from handoff.wdl.terms import WorkflowError

_BACKGROUND_TIMEOUT_SECONDS = 600
_POLL_INTERVAL_MS = 100
_BUFFER_BYTES = 1 << 20
# The end of the script ends the container, so it waits until the streams are complete.
_LAUNCH_TEXT = """cd {0} || exit
bash ../command > ../stdout.fifo 2> ../stderr.fifo
echo $? > ../status.fifo
read -r < ../release.fifo
"""
# Only the command's side of a container has the task's variables.
_MEMORY_CHECK_TEXT = """if ((HANDOFF_MEMORY < {0})); then
  echo "the call needs memory_bytes={0}, and this attempt has HANDOFF_MEMORY=$HANDOFF_MEMORY" >&2
  exit 1
fi
"""


def restore_locale_variable() -> None:
    """In the C locale, Python sets LC_CTYPE at its start (PEP 538). A child process must get the original value."""
    if os.environ.get("LC_CTYPE") in ("C.UTF-8", "C.utf8", "UTF-8"):
        del os.environ["LC_CTYPE"]
        with open("/proc/self/environ", "rb") as stream:
            for entry in stream.read().split(b"\0"):
                if entry.startswith(b"LC_CTYPE="):
                    os.environb[b"LC_CTYPE"] = entry.partition(b"=")[2]


def _open_fifo(name: str, flags: int) -> int:
    os.mkfifo(f"{name}.fifo")
    return os.open(f"{name}.fifo", flags | os.O_NONBLOCK)


def _write_file(path: str, text: str) -> None:
    with open(path, "wb") as stream:
        stream.write(text.encode(errors="surrogateescape"))


def _make_launch_error(wait_status: int) -> WorkflowError:
    return WorkflowError(f"its launch script has ended with exit_code={os.waitstatus_to_exitcode(wait_status)}")


def run_command(text: str, work_directory: str, launch_arguments: list[str], memory_bytes: int | None) -> int:
    """Writes the files stdout and stderr, and returns the exit code. `launch_arguments` start the launch script.

    It returns once every process has closed both streams, so that the file of a `>(...)` is complete.
    """
    _write_file("command", text)
    memory_check = _MEMORY_CHECK_TEXT.format(memory_bytes) if memory_bytes else ""
    _write_file(LAUNCH_SCRIPT, memory_check + _LAUNCH_TEXT.format(work_directory))
    with open("stdout", "wb") as stdout_file, open("stderr", "wb") as stderr_file, open(2, "wb", closefd=False) as log:
        sinks = {
            _open_fifo("stdout", os.O_RDONLY): [stdout_file],
            _open_fifo("stderr", os.O_RDONLY): [stderr_file, log],
        }
        # Until the command has exited, these keep a stream from ending before it is opened.
        writers = [os.open(f"{name}.fifo", os.O_WRONLY) for name in ("stdout", "stderr")]
        status_descriptor, release_descriptor = _open_fifo("status", os.O_RDWR), _open_fifo("release", os.O_RDWR)
        poller = select.poll()
        for descriptor in (*sinks, status_descriptor):
            poller.register(descriptor, select.POLLIN)
        # Python ignores these signals, and a command would inherit that.
        process_id = os.posix_spawnp(
            launch_arguments[0], launch_arguments, os.environ, setsigdef=(signal.SIGPIPE, signal.SIGXFSZ)
        )
        exit_code, deadline = 0, float("inf")
        while sinks:
            for descriptor, _ in poller.poll(_POLL_INTERVAL_MS):
                data = os.read(descriptor, _BUFFER_BYTES)
                if descriptor == status_descriptor:
                    exit_code, deadline = int(data), time.monotonic() + _BACKGROUND_TIMEOUT_SECONDS
                    while writers:
                        os.close(writers.pop())
                elif data:
                    for sink in sinks[descriptor]:
                        sink.write(data)
                        sink.flush()
                else:
                    poller.unregister(descriptor)
                    del sinks[descriptor]
            ended_id, wait_status = os.waitpid(process_id, os.WNOHANG)
            if ended_id:
                raise _make_launch_error(wait_status)
            if time.monotonic() > deadline:
                raise WorkflowError(f"a background process exceeded timeout_seconds={_BACKGROUND_TIMEOUT_SECONDS}")
    os.write(release_descriptor, b"\n")
    if wait_status := os.waitpid(process_id, 0)[1]:
        raise _make_launch_error(wait_status)
    return exit_code
