#!/usr/bin/env python3
"""Prints generate_campaign.py's graph with realistic costs: objects of 20 to 500 MB, and multi-core tasks of minutes.

The default job has 11,990 tasks, which keep 30 workers with 16 CPUs busy for 5 hours.
"""

from __future__ import annotations

import argparse
import io
import json
import random

import generate_campaign
from workload import WorkloadWriter

# Stage: (cpus, median seconds).
STAGES = {
    "panel": (1, 60),
    "align": (4, 300),
    "merge": (1, 90),
    "call": (2, 300),
    "joint": (4, 600),
    "model": (8, 300),
    "filter": (1, 120),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", required=True, help="absolute path of synthetic_task on the workers")
    parser.add_argument("--cohorts", type=int, default=300)
    parser.add_argument("--time-scale", type=float, default=1, help="factor on run times")
    parser.add_argument("--size-scale", type=float, default=1, help="factor on object sizes")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    min_bytes, max_bytes = (int(size * arguments.size_scale) for size in (20e6, 500e6))
    options = f"--cohorts {arguments.cohorts} --batch-size 25"
    options += f" --min-bytes {min_bytes} --max-bytes {max_bytes} --panel-bytes {max_bytes}"
    campaign = generate_campaign.build_parser().parse_args(["--program", arguments.program, *options.split()])
    stream = io.StringIO()
    generate_campaign.write_campaign(
        WorkloadWriter(arguments.program, None, stream), random.Random(arguments.seed), campaign
    )
    rng = random.Random(arguments.seed + 6)
    for task in map(json.loads, stream.getvalue().splitlines()):
        cpus, seconds = STAGES[task["name"].partition("-")[0]]
        sleep_ms = int(1000 * seconds * arguments.time_scale * rng.lognormvariate(0, 0.3))
        task["command"][4:4] = ["--sleep-ms", str(sleep_ms)]
        print(json.dumps(task | {"cpus": cpus}, separators=(",", ":")))


if __name__ == "__main__":
    main()
