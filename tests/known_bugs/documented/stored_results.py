"""Results directories that earlier releases wrote. `SCRIPT --record PROGRAM` writes the one of SCRIPT again."""

import os
import shutil
import sys
from pathlib import Path

from scenario import BINARY, IS_CONTROL

import harness  # isort: skip


def install_results(cluster, write_results):
    """Creates and returns DIRECTORY/results. With --control, this release runs `write_results(cluster, path)`."""
    results = cluster.directory / "results"
    stored_results = Path(__file__).parent / "stored_results" / Path(sys.argv[0]).stem
    if IS_CONTROL:
        write_results(cluster, results)
        return results
    if "--record" in sys.argv:
        harness.BINARY = sys.argv[-1]
        # The manifest lists the workers' variables.
        cluster.environment = {name: value for name, value in cluster.environment.items() if name not in os.environ}
        cluster.environment["PATH"] = os.defpath
        recorded_results = cluster.directory / "recorded"
        write_results(cluster, recorded_results)
        harness.BINARY = BINARY
        shutil.rmtree(stored_results, ignore_errors=True)
        shutil.copytree(recorded_results, stored_results, ignore=shutil.ignore_patterns("*.log"))
    shutil.copytree(stored_results, results)
    return results
