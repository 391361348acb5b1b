"""The fastest known settings of each peer, where they differ from its adapter's DEFAULT_TUNING.

journal/peer-baselines.md has the measurements.
"""

from __future__ import annotations

# By peer and workload. Values are JSON.
WORKLOAD_TUNING = {
    ("taskvine", "control"): {"worker-source-max-transfers": "10"},
    ("taskvine", "independent"): {"worker-source-max-transfers": "10"},
    ("taskvine", "broadcast"): {"worker-source-max-transfers": "1"},
    ("taskvine", "broadcast-large"): {"worker-source-max-transfers": "1"},
    ("dask", "control"): {
        "distributed.scheduler.worker-saturation": "Infinity",
        "distributed.scheduler.work-stealing": "false",
    },
}
RAY_LARGE_OBJECT_TUNING = {"pending_tasks_per_cpu": "2", "free_objects_period_milliseconds": "0"}


def get_peer_tuning(system: str, workload: str) -> dict[str, str]:
    if system == "ray" and workload != "control":
        return RAY_LARGE_OBJECT_TUNING
    return WORKLOAD_TUNING.get((system, workload), {})
