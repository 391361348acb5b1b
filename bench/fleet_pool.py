"""A fleet whose workers `handoff pool command` starts."""

from __future__ import annotations

import contextlib
import os
import shlex
import signal
import time

from fleet_processes import AS_OWN_MACHINE, CLEANUP_TIMEOUT_SECONDS, POLL_SECONDS, Fleet

# $0 is the directory of the runs. A run's boot id exists until its worker has exited.
RUN_SCRIPT = """
cat /proc/sys/kernel/random/uuid > "$0/$$.id"
{prefix} "$0/$$.id" "$@" --directory "$0/$$" --name "w$$"
rm "$0/$$.id"
"""


class PooledFleet(Fleet):
    def start_workers(self) -> None:
        self.events.clear()
        runs_directory = self.directory / "runs"
        runs_directory.mkdir()
        script = RUN_SCRIPT.format(prefix=shlex.join(AS_OWN_MACHINE))
        worker = f"worker --cpus {self.arguments.cpus} --listen 127.0.0.1:0 --disk-limit 2GiB --zone all --ephemeral"
        command = ["sh", "-c", script, runs_directory, self.arguments.binary.resolve(), *worker.split()]
        options = ["--max-workers", self.arguments.workers, "--directory", self.directory]
        self.start_process("pool", "command", *options, "--", *command)

    def list_run_ids(self) -> list[int]:
        return [int(path.stem) for path in self.directory.glob("runs/*.id")]

    def count_alive_cpus(self, elapsed_seconds: float) -> int:
        return int(self.arguments.cpus) * len(self.list_run_ids())

    def measure_trailing_cpu_seconds(self) -> float:
        cpu_seconds, deadline = 0.0, time.monotonic() + CLEANUP_TIMEOUT_SECONDS
        while (cpus := self.count_alive_cpus(0)) and (start_time := time.monotonic()) < deadline:
            time.sleep(POLL_SECONDS)
            cpu_seconds += cpus * (time.monotonic() - start_time)
        return cpu_seconds

    def wait_for_cleanup(self) -> bool:
        return not self.list_run_ids() and not any(self.directory.glob("runs/*/jobs/*"))

    def stop_processes(self) -> None:
        super().stop_processes()
        for process_id in self.list_run_ids():
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process_id, signal.SIGKILL)
