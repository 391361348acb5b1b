#!/usr/bin/env python3
"""Kills a worker process, and prints the milliseconds until its lost output and its running task are being redone."""

import os
import signal
import time
from pathlib import Path

from local_cluster import build_parser, start_cluster, wait_until


def measure_delays_ms(binary: Path) -> dict[str, float]:
    """Returns the delay by task. The consumer's includes the rerun of the producer."""
    with start_cluster(binary, "--workers", 4, "--cpus", 1) as cluster:
        log_path = cluster.directory / "starts"
        log_path.touch()
        log_start = f"echo $HANDOFF_TASK_NAME $PPID $(date +%s.%N) >> {log_path}"
        cluster.submit_tasks(
            {"name": "producer", "command": f"{log_start}; head -c 10M /dev/urandom > out/x", "outputs": ["x"]},
            {"name": "consumer", "command": f"{log_start}; sleep 600", "inputs": ["producer/x"]},
        )
        wait_until(lambda: log_path.read_text().count("consumer") == 1)
        kill_time = time.time()
        os.kill(int(log_path.read_text().split()[-2]), signal.SIGKILL)
        wait_until(lambda: log_path.read_text().count("consumer") == 2)
        cluster.run_command("cancel", 1)
        starts = map(str.split, log_path.read_text().splitlines()[2:])
        return {name: (float(start_time) - kill_time) * 1000 for name, _, start_time in starts}


def main() -> None:
    arguments = build_parser(__doc__).parse_args()
    runs = [measure_delays_ms(arguments.binary) for _ in range(arguments.repeats)]
    for name in ("producer", "consumer"):
        print(f"{name}_ms:", *(f"{delay:.0f}" for delay in sorted(run[name] for run in runs if name in run)))


if __name__ == "__main__":
    main()
