"""TaskVine: one temporary file per output, undeclared when its last consumer has finished."""

from __future__ import annotations

import ctypes
import os
import shlex
import subprocess
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import ndcctools.taskvine as vine

from common import LOOPBACK_ADDRESS, Cluster, ClusterOptions, sort_depth_first
from workload import Task, get_producer_names, list_attempt_numbers

TASK_MEMORY_MB = 100
# Keys with a hyphen are passed to Manager.tune.
DEFAULT_TUNING: dict[str, Any] = {
    "depth_first": True,
    "debug_log": False,
    # Keeps deleted files declared, so that TaskVine can recompute them after a worker loss. It is off because the
    # manager then holds every file of the job; turn it on when workers are killed. See journal/peer-baselines.md.
    "keep_lineage": False,
    # A second task fetches its inputs while the first runs, unless the first is allocated the whole disk.
    "resource-submit-multiplier": 2,
    "proportional-resources": 0,
    "task_disk_mb": 1500,
    "worker-source-max-transfers": 1000,
    "transient-error-interval": 1,
}


def run_job(manager: vine.Manager, tuning: dict[str, Any], tasks: list[Task], results_directory: Path) -> None:
    """Submits each task once its producers have finished, so the manager scans only runnable tasks."""
    tasks = sort_depth_first(tasks) if tuning["depth_first"] else tasks
    reference_counts = Counter(path for task in tasks for path in task["inputs"])
    pending_producer_counts = [len(get_producer_names(task)) for task in tasks]
    consumer_indexes: dict[str, list[int]] = defaultdict(list)
    for index, task in enumerate(tasks):
        for name in get_producer_names(task):
            consumer_indexes[name].append(index)
    files: dict[str, vine.File] = {}
    submitted: dict[int, tuple[int, int]] = {}
    delete_file = manager.prune_file if tuning["keep_lineage"] else manager.undeclare_file

    def submit_task(index: int, attempt: int = 1) -> None:
        task = tasks[index]
        # synthetic_task creates out/ itself, which saves a mkdir process per task.
        vine_task = vine.Task("exec " + shlex.join(task["command"]))
        vine_task.set_cores(task.get("cpus", 1))
        if tuning["task_disk_mb"]:
            vine_task.set_disk(tuning["task_disk_mb"])
            vine_task.set_memory(TASK_MEMORY_MB)
        vine_task.set_priority(-index)
        vine_task.set_env_var("HANDOFF_ATTEMPT", str(attempt))
        for path in task["inputs"]:
            vine_task.add_input(files[path], f"in/{path}")
        for output in task["outputs"]:
            path = f"{task['name']}/{output}"
            if output in task.get("results", ()):
                (results_directory / task["name"]).mkdir(parents=True, exist_ok=True)
                files[path] = manager.declare_file(str(results_directory / path))
            else:
                files[path] = manager.declare_temp()
            vine_task.add_output(files[path], f"out/{output}", success_only=True)
        submitted[manager.submit(vine_task)] = index, attempt

    for index, producer_count in enumerate(pending_producer_counts):
        if producer_count == 0:
            submit_task(index)
    while submitted:
        if not (vine_task := manager.wait(5)):
            continue
        index, attempt = submitted.pop(vine_task.id)
        task = tasks[index]
        output_paths = [f"{task['name']}/{output}" for output in task["outputs"]]
        if not vine_task.successful():
            if attempt == list_attempt_numbers(task)[-1]:
                raise RuntimeError(f"task {task['name']} failed: {vine_task.result}, exit code {vine_task.exit_code}")
            for path in output_paths:
                manager.undeclare_file(files.pop(path))
            submit_task(index, attempt + 1)
            continue
        reference_counts.subtract(task["inputs"])
        for path in task["inputs"] + output_paths:
            if reference_counts[path] == 0:
                delete_file(files.pop(path))
        for consumer_index in consumer_indexes.pop(task["name"], ()):
            pending_producer_counts[consumer_index] -= 1
            if pending_producer_counts[consumer_index] == 0:
                submit_task(consumer_index)


@contextmanager
def start_cluster(options: ClusterOptions) -> Iterator[Cluster]:
    tuning = DEFAULT_TUNING | options.tuning
    # Copied first, because the manager exports its port as the allowed port range.
    environment = dict(os.environ)
    # A manager without a name sends no catalog updates, and a worker given an address sends no queries.
    with vine.Manager(options.port, name=None, run_info_path=str(options.work_directory / "manager")) as manager:
        manager.enable_peer_transfers()
        if not tuning["debug_log"]:
            # The Python binding has no option for the debug log, which is on by default.
            ctypes.CDLL(vine.cvine._cvine.__file__).cctools_debug_flags_clear()
        for name, value in tuning.items():
            is_known = manager.tune(name, value) == 0 if "-" in name else name in DEFAULT_TUNING
            if not is_known:
                raise ValueError(f"unknown TaskVine parameter {name}")
        command = ["vine_worker", "--single-shot", f"--cores={options.cpu_count}", "--gpus=0", "--disk-percent=95"]
        command += [LOOPBACK_ADDRESS, str(manager.port)]
        for directory in options.worker_directories:
            subprocess.Popen([*command, f"--workspace={directory}"], env=environment, stdout=subprocess.DEVNULL)
        worker_count = len(options.worker_directories) + options.external_worker_count
        while manager.stats.workers_idle < worker_count:
            manager.wait(1)
        yield Cluster(partial(run_job, manager, tuning), [])
