#!/usr/bin/env python3
"""Shows that the simulator can fail: plants each bug of planted_bugs.toml in a scratch copy and runs seeds on it.

Exits 1 if a bug is not caught, or if its patch no longer applies.
"""

from __future__ import annotations

import argparse
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

SIMULATION_DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = SIMULATION_DIRECTORY.parents[1]


def apply_patch(source: str, old: str, new: str) -> str | None:
    """Replaces `old`, ignoring differences in whitespace. Returns None unless it occurs exactly once."""
    patched, count = re.subn(r"\s+".join(map(re.escape, old.split())), lambda _: new, source)
    return patched if count == 1 else None


def find_failure(copy: Path, seed_count: int, process_count: int) -> str | None:
    """Builds the simulator in `copy` and returns the report of its lowest failing seed."""
    build = subprocess.run(
        ["ninja", "-C", copy / "build", f"-j{process_count}", "handoff_simulator"], capture_output=True, text=True
    )
    if build.returncode != 0:
        sys.exit(build.stdout)
    options = [f"--count={seed_count}", f"--processes={process_count}", "--max-failures=1"]
    run = subprocess.run([copy / "build/handoff_simulator", "faults", *options], capture_output=True, text=True)
    failures = re.findall(r"^seed (\d+) failed: (.*?)(?: \(at .*)?$", run.stdout, re.MULTILINE)
    return "seed {}: {}".format(*min(failures, key=lambda failure: int(failure[0]))) if failures else None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="bugs to plant; default: all")
    parser.add_argument("--seeds", type=int, default=3000, help="seeds to run per bug, at most")
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    bugs = tomllib.loads((SIMULATION_DIRECTORY / "planted_bugs.toml").read_text())
    missed_count = 0
    with tempfile.TemporaryDirectory() as directory:
        copy = Path(directory) / "handoff"
        shutil.copytree(REPOSITORY, copy, ignore=shutil.ignore_patterns(".git", "build", "build-*"))
        subprocess.run(["cmake", "-S", copy, "-B", copy / "build", "-G", "Ninja"], check=True, capture_output=True)
        if failure := find_failure(copy, arguments.seeds, arguments.processes):
            sys.exit(f"the simulator fails without a planted bug: {failure}")
        for name in arguments.names or bugs:
            path = copy / bugs[name]["file"]
            source = path.read_text()
            patched = apply_patch(source, bugs[name]["old"], bugs[name]["new"])
            failure = None
            if patched is not None:
                path.write_text(patched)
                failure = find_failure(copy, arguments.seeds, arguments.processes)
                path.write_text(source)
            missed_count += failure is None
            print(f"{name}: {failure or ('NOT CAUGHT' if patched else 'THE PATCH DOES NOT APPLY')}", flush=True)
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
