#!/usr/bin/env python3
"""Prints by how many MB a task that writes at full speed passes --disk-limit before it is killed."""

import argparse
import json
import sys

from local_cluster import build_parser, start_cluster, wait_until

# The size of the sparse file `record_path` is what the first attempt has written.
WRITER = """
import itertools, os, sys, time
record_path, file_count, delay_seconds = sys.argv[1:]
record, file, block = open(record_path, "x"), open("large", "wb", buffering=0), bytes(1_000_000)
for index in range(int(file_count)):
    os.mknod(f"small-{index}")
time.sleep(float(delay_seconds))
for index in itertools.count(1):
    file.write(block)
    record.truncate(index * len(block))
"""


def measure_excess_megabytes(arguments: argparse.Namespace) -> float:
    with start_cluster(arguments.binary, "--workers", 1, "--disk-limit", f"{arguments.limit}MB") as cluster:
        record_path = cluster.directory / "record"
        command = [sys.executable, "-c", WRITER, str(record_path), str(arguments.files), str(arguments.delay)]
        cluster.submit_tasks({"name": "writer", "command": command})

        def has_exited() -> bool:
            report = json.loads(cluster.run_command("logs", 1, "writer", "--json"))["last_report"]
            return bool(report["exit"]["outcome"] != "unspecified")

        wait_until(has_exited)
        return float(record_path.stat().st_size / 1e6 - arguments.limit)


def main() -> None:
    parser = build_parser(__doc__)
    parser.add_argument("--limit", type=int, default=500, metavar="MB")
    parser.add_argument("--files", type=int, default=0, help="the number of empty files that the task creates first")
    parser.add_argument("--delay", type=float, default=0, metavar="SECONDS", help="the wait before the first write")
    arguments = parser.parse_args()
    excesses = sorted(measure_excess_megabytes(arguments) for _ in range(arguments.repeats))
    print("excess_MB:", *(f"{excess:.0f}" for excess in excesses))


if __name__ == "__main__":
    main()
