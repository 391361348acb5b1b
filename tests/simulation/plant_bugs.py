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


def patch_source(source: str, bug: dict[str, str]) -> str | None:
    """Replaces the bug's `old`, ignoring differences in whitespace. Returns None unless it occurs exactly once."""
    patched, count = re.subn(r"\s+".join(map(re.escape, bug["old"].split())), lambda _: bug["new"], source)
    return patched if count == 1 else None


def copy_sources(copy: Path) -> None:
    for name in ("bench", "cmake", "packaging", "src", "tests"):
        shutil.copytree(REPOSITORY / name, copy / name)
    shutil.copy(REPOSITORY / "CMakeLists.txt", copy)


def find_failure(copy: Path, seed_count: int, process_count: int) -> str | None:
    """Builds the simulator in `copy` and returns the report of its lowest failing seed."""
    build = subprocess.run(
        ["ninja", "-C", copy / "build", f"-j{process_count}", "handoff_simulator"], capture_output=True, text=True
    )
    if build.returncode != 0:
        sys.exit(build.stdout)
    options = [f"--count={seed_count}", f"--processes={process_count}", "--max-failures=1"]
    for mode in (
        "--policy=hostile",
        "--policy=default",
        "--hold",
        "--minimal-disks",
        "--exports",
        "--exports --hold",
        "--optional-outputs",
        "--speculate --policy=hostile",
        "--slow-restarts",
    ):
        command = [f"{copy}/build/handoff_simulator", "faults", *mode.split(), *options]
        output = subprocess.run(command, capture_output=True, text=True).stdout
        if failures := re.findall(r"^seed (\d+) failed: (.*?)(?: \(at .*)?$", output, re.MULTILINE):
            return "{}, seed {}: {}".format(mode, *min(failures, key=lambda failure: int(failure[0])))
    return None


def count_missed_bugs(bugs: dict[str, dict[str, str]], seed_count: int, process_count: int) -> int:
    """Plants one bug at a time and prints how it is caught."""
    missed_count = 0
    with tempfile.TemporaryDirectory() as directory:
        copy = Path(directory)
        copy_sources(copy)
        subprocess.run(["cmake", "-S", copy, "-B", copy / "build", "-G", "Ninja"], check=True, stdout=subprocess.PIPE)
        if failure := find_failure(copy, seed_count, process_count):
            sys.exit(f"the simulator fails without a planted bug: {failure}")
        for name, bug in bugs.items():
            path = copy / bug["file"]
            source = path.read_text()
            path.write_text(patch_source(source, bug) or source)
            failure = find_failure(copy, seed_count, process_count)
            path.write_text(source)
            missed_count += failure is None
            print(f"{name}: {failure or 'NOT CAUGHT'}", flush=True)
    return missed_count


def main() -> int:
    all_bugs = tomllib.loads((SIMULATION_DIRECTORY / "planted_bugs.toml").read_text())
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="bugs to plant; default: all")
    parser.add_argument("--seeds", type=int, default=3000, help="seeds to run per bug, at most")
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--dry-run", action="store_true", help="only checks that each patch applies")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - all_bugs.keys():
        parser.error(f"planted_bugs.toml does not have {sorted(unknown_names)}")
    bugs = {name: all_bugs[name] for name in arguments.names or all_bugs}
    errors = [
        f"planted_bugs.toml: [{name}] does not apply: expected old={bug['old']!r} exactly once in {bug['file']}"
        for name, bug in bugs.items()
        if patch_source((REPOSITORY / bug["file"]).read_text(), bug) is None
    ]
    if errors:
        sys.exit("\n".join(errors))
    return 0 if arguments.dry_run else int(count_missed_bugs(bugs, arguments.seeds, arguments.processes) > 0)


if __name__ == "__main__":
    sys.exit(main())
