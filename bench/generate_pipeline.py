#!/usr/bin/env python3
"""Prints a random pipeline as a JSON Lines job, and to stderr the simulator's options for its random cluster."""

from __future__ import annotations

import argparse
import pprint
import sys

from random_pipeline import build_nodes, draw_pipeline, get_simulator_arguments, write_nodes
from workload import WorkloadWriter


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", required=True, help="absolute path of synthetic_task on the workers")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--max-tasks", type=int, default=10_000, help="approximate limit (default: 10000)")
    parser.add_argument("--disk-hints", action="store_true", help="give each task its exact output size as `disk`")
    parser.add_argument("--describe", action="store_true", help="print the stages instead of the job")
    arguments = parser.parse_args()
    pipeline = draw_pipeline(arguments.seed, arguments.max_tasks)
    nodes = build_nodes(pipeline)
    if arguments.describe:
        pprint.pprint(pipeline, width=240)
    else:
        write_nodes(WorkloadWriter(arguments.program), nodes, arguments.disk_hints)
    print(*get_simulator_arguments(pipeline, nodes), file=sys.stderr)


if __name__ == "__main__":
    main()
