#!/usr/bin/env python3
"""Measures the real scheduler with emulated workers, and prints one line of JSON per run.

The job is the full workload (200,000 tasks, 1.9 million objects) on 400 workers, times --scale.
"""

from __future__ import annotations

import argparse
import functools
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import mass_events
from emulated_cluster import EmulatedCluster
from scenario_setup import MIB, Figures, Setup, summarize_process

SHAPES = ("full", "random-order", "broadcast", "chains", "splits", "barriers", "hot-objects", "stragglers", "stencil")


def count_updates(metrics: dict[str, float]) -> float:
    return metrics["location_updates_total"] + metrics["reference_updates_total"]


def summarize_sessions(cluster: EmulatedCluster, worker_count: int) -> Figures:
    return {
        "lost_worker_count": cluster.get_metrics()["lost_workers_total"],
        "reconnect_count": cluster.take_worker_report()["welcome_count"] - worker_count,
    }


def measure_window(cluster: EmulatedCluster, warmup_seconds: float, seconds: float) -> Figures:
    time.sleep(warmup_seconds)
    cluster.take_worker_report()
    before, start = cluster.get_metrics(), time.monotonic()
    time.sleep(seconds)
    after, elapsed = cluster.get_metrics(), time.monotonic() - start
    latencies = {key: value for key, value in cluster.take_worker_report().items() if key.startswith("ack_")}
    return {
        "updates_per_s": (count_updates(after) - count_updates(before)) / elapsed,
        "syncs_per_s": (after["journal_syncs_total"] - before["journal_syncs_total"]) / elapsed,
        **latencies,
    }


def measure_throughput(setup: Setup) -> Figures:
    """Updates per second, CPU, memory and the longest turn of a whole job of instant tasks, with a 5 ms fsync."""
    setup.start_cluster("--fsync-delay", "5ms")
    job_id, task_count = setup.submit_job()
    status, metrics = setup.cluster.wait_for_job(job_id), setup.cluster.get_metrics()
    return {
        "updates_per_s": count_updates(metrics) / status["elapsed_seconds"],
        "tasks_per_s": task_count / status["elapsed_seconds"],
        "loop_us_per_task": 1e6 * metrics["loop_cpu_seconds_total"] / task_count,
        "job_s": status["elapsed_seconds"],
        "rerun_count": status["rerun_count"],
        **summarize_sessions(setup.cluster, setup.worker_count),
        **summarize_process(setup.cluster),
    }


def measure_overload(setup: Setup) -> Figures:
    """Lost workers and lapsed leases in 25 s of instant tasks on five times the workers, with a lease of 1.5 s."""
    cluster = setup.cluster
    worker_count = 5 * setup.worker_count
    job_path = setup.generate_job()
    cluster.start_scheduler("--lease", "1500ms")
    cluster.start_workers(worker_count)
    cluster.submit(job_path)
    time.sleep(25)
    return {"commit_count": cluster.get_metrics()["commits_total"], **summarize_sessions(cluster, worker_count)}


def measure_latency(setup: Setup) -> Figures:
    """Put-to-acknowledgement latency at about 39,000 updates per second, with a 5 ms fsync."""
    setup.start_cluster("--fsync-delay", "5ms", task_ms=round(410 * setup.scale))
    setup.submit_job()
    return measure_window(setup.cluster, warmup_seconds=10, seconds=30)


def measure_unbatched(setup: Setup) -> Figures:
    """Updates per second with one 5 ms fsync per journaled message."""
    setup.start_cluster("--fsync-delay", "5ms", "--sync-each-record", "--lease", "10m")
    setup.submit_job()
    return measure_window(setup.cluster, warmup_seconds=15, seconds=30)


def measure_submit(setup: Setup) -> Figures:
    """Wall time of `handoff submit`, as JSON Lines and as TOML. The TOML job ignores --scale."""
    setup.start_cluster(task_ms=1000)
    figures: Figures = {}
    for name, path in (("jsonl_s", setup.generate_job()), ("toml_s", Path(__file__).with_name("campaign.toml"))):
        start = time.monotonic()
        job_id = setup.cluster.submit(path)
        figures[name] = time.monotonic() - start
        setup.cluster.run("cancel", job_id)
    return figures | summarize_process(setup.cluster)


def measure_skips(setup: Setup) -> Figures:
    """A million tasks of which 90% are skipped, against the 100,000 that run. Each takes 100 ms."""
    setup.start_cluster(task_ms=100)
    figures: dict[str, float] = {}
    for name, key, chunk_count in (("exact", "outputs", 8), ("skipping", "optional_outputs", 98)):
        path = setup.job_directory / f"{name}.toml"
        path.write_text(
            f"""
            axes = {{ sample = {round(10_000 * setup.scale)}, chunk = {chunk_count} }}
            tasks.split = {{ for = "sample", {key} = "{{chunk}}", command = ["task", "--present-count", "8"] }}
            tasks.align = {{ for = ["sample", "chunk"], inputs = "split/{{chunk}}", outputs = "o", command = ["task"] }}
            tasks.merge = {{ for = "sample", inputs = "align/o", outputs = "o", results = "o", command = ["task"] }}
            """
        )
        before = setup.cluster.get_metrics()
        job_id, figures[f"{name}_submit_s"], _ = setup.cluster.measure_command("submit", path)
        status = setup.cluster.wait_for_job(int(job_id))
        figures[f"{name}_s"] = figures[f"{name}_submit_s"] + status["elapsed_seconds"]
        figures[f"{name}_loop_cpu_s"] = (
            setup.cluster.get_metrics()["loop_cpu_seconds_total"] - before["loop_cpu_seconds_total"]
        )
        figures[f"{name}_attempt_count"] = status["attempt_count"]
    skipped_count = status["task_counts"]["skipped"]
    return {
        **figures,
        "skipped_count": skipped_count,
        "ratio": figures["skipping_s"] / figures["exact_s"],
        "loop_us_per_skip": 1e6 * (figures["skipping_loop_cpu_s"] - figures["exact_loop_cpu_s"]) / skipped_count,
        **summarize_process(setup.cluster),
    }


def measure_idle(setup: Setup) -> Figures:
    """The share of the event loop's time that workers without a job take, over 10 s."""
    setup.start_cluster()
    time.sleep(2)
    before, start = setup.cluster.get_metrics(), time.monotonic()
    time.sleep(10)
    after, elapsed = setup.cluster.get_metrics(), time.monotonic() - start
    return {
        "loop_share": (after["loop_cpu_seconds_total"] - before["loop_cpu_seconds_total"]) / elapsed,
        "process_share": (after["process_cpu_seconds_total"] - before["process_cpu_seconds_total"]) / elapsed,
        **summarize_sessions(setup.cluster, setup.worker_count),
    }


def measure_clients(setup: Setup) -> Figures:
    """Wall time and peak memory of `validate`, `submit` and a dry run, and of the requests to a saturated scheduler."""
    cluster = setup.cluster
    toml_path = setup.job_directory / "campaign.toml"
    toml_text = Path(__file__).with_name("campaign.toml").read_text()
    toml_path.write_text(toml_text.replace("batch = 200", f"batch = {round(200 * setup.scale)}"))
    job_path = setup.generate_job()
    figures: Figures = {}

    def measure_command(name: str, *arguments: object) -> str:
        output, seconds, peak_bytes = cluster.measure_command(*arguments)
        figures.update({f"{name}_s": seconds, f"{name}_mib": peak_bytes / MIB})
        return output

    cluster.start_scheduler()
    measure_command("validate", "validate", job_path)
    cluster.run("cancel", int(measure_command("submit_toml", "submit", toml_path)))
    job_id = int(measure_command("submit", "submit", job_path))
    setup.start_cluster()
    cluster.wait_for_finished_tasks(job_id, 10 * setup.worker_count)
    for command in ("status", "usage", "tasks"):
        measure_command(command, command, job_id)
    measure_command("explain", "explain", job_id, "model")
    start = time.monotonic()
    cluster.get_metrics()
    figures["metrics_s"] = time.monotonic() - start
    # A child's peak memory starts at that of this process, so the commands with large outputs come last.
    figures["objects_output_mib"] = len(measure_command("objects", "objects", job_id)) / MIB
    figures |= summarize_process(cluster)
    cluster.run("cancel", job_id)
    measure_command("dry_run", "run", toml_path, "--resume", "--dry-run", "--results", cluster.directory / "results")
    return figures


def measure_restart(setup: Setup) -> Figures:
    """Time from the start of the process until it answers, and until all workers are active, after SIGKILL."""
    cluster = setup.cluster
    setup.start_cluster(task_ms=20)
    job_id, task_count = setup.submit_job()
    rows = []
    for share in (0.02, 0.25, 0.5, 0.75, 0.95):
        cluster.wait_for_finished_tasks(job_id, share * task_count)
        longest_turn_ms = summarize_process(cluster)["longest_turn_ms"]
        cluster.kill_scheduler()
        start = time.monotonic()
        cluster.start_scheduler()
        answer_seconds = time.monotonic() - start
        cluster.wait_for_active_workers(setup.worker_count)
        rows.append((share, answer_seconds, time.monotonic() - start, longest_turn_ms))
    cluster.wait_for_job(job_id)
    repeated_count = cluster.take_worker_report()["started_attempt_count"] - task_count
    columns = dict(zip(("share", "answer_s", "active_s", "longest_turn_ms"), zip(*rows, strict=True), strict=True))
    return summarize_process(cluster) | columns | {"repeated_task_count": repeated_count}


def measure_failover(setup: Setup) -> Figures:
    """The longest time without an assignment when the leader is alternately killed and silent. Needs a group."""
    cluster = setup.cluster
    setup.start_cluster(task_ms=200)
    job_id, task_count = setup.submit_job()
    rows = []
    for index, share in enumerate((0.01, 0.18, 0.36, 0.54, 0.72, 0.9)):
        cluster.wait_for_finished_tasks(job_id, share * task_count)
        cluster.take_worker_report()
        is_silent = (index + setup.seed) % 2 == 0
        with cluster.lose_leader(is_silent):
            cluster.wait_for_active_workers(setup.worker_count)
            cluster.wait_for_metric("commits_total", 10 * setup.worker_count)  # More than were queued on the workers.
            gap_seconds = cluster.take_worker_report()["max_assignment_gap_ms"] / 1000
            start = time.monotonic()
        rows.append((share, is_silent, gap_seconds, time.monotonic() - start))
    cluster.wait_for_job(job_id)
    report = cluster.take_worker_report()
    return {
        **dict(zip(("share", "is_silent", "assignment_gap_s", "catch_up_s"), zip(*rows, strict=True), strict=True)),
        "repeated_task_count": report["started_attempt_count"] - task_count,
        "lapsed_lease_count": report["lapsed_lease_count"],
    }


def measure_cancel(setup: Setup) -> Figures:
    """The longest turn, and the time until the disks are empty, when the job is cancelled halfway."""
    setup.start_cluster()
    job_id, task_count = setup.submit_job()
    setup.cluster.wait_for_finished_tasks(job_id, task_count / 2)
    start = time.monotonic()
    setup.cluster.run("cancel", job_id)
    setup.cluster.wait_for_job(job_id, "cancelled")
    return {"cleanup_s": time.monotonic() - start, **summarize_process(setup.cluster)}


def measure_loss(setup: Setup) -> Figures:
    """The longest turn of a job that loses a quarter of its workers at once, halfway."""
    setup.start_cluster()
    job_id, task_count = setup.submit_job()
    setup.cluster.wait_for_finished_tasks(job_id, task_count / 2)
    setup.cluster.kill_workers(range(0, setup.worker_count, 4))
    status = setup.cluster.wait_for_job(job_id)
    lost_count = setup.cluster.get_metrics()["lost_workers_total"]
    return {"lost_worker_count": lost_count, "rerun_count": status["rerun_count"], **summarize_process(setup.cluster)}


def measure_campaigns(setup: Setup) -> Figures:
    """Resident memory and the size of the state directory after each of twenty jobs."""
    setup.start_cluster()
    resident_mib, state_mib = [], []
    for _ in range(20):
        setup.cluster.wait_for_job(setup.submit_job()[0])
        time.sleep(1)  # The job's tables and graph are freed in the background.
        resident_mib.append(setup.cluster.get_resident_bytes() // MIB)
        usage = subprocess.check_output(["du", "-sm", setup.cluster.directory / setup.cluster.leader_name], text=True)
        state_mib.append(int(usage.split()[0]))
    return {"resident_mib": resident_mib, "state_mib": state_mib, **summarize_process(setup.cluster)}


def measure_control(setup: Setup) -> Figures:
    """Scheduler CPU per task on ten times the control workload: 8 workers with 2 CPUs, and tasks of 5 ms."""
    cluster = setup.cluster
    job_path = setup.generate_job("--cohorts 1000 --min-bytes 1000 --max-bytes 20000 --panel-bytes 1000000")
    cluster.start_scheduler()
    cluster.start_workers(8, "--cpus", 2, "--task-ms", 5)
    cluster.run("wait", job_id := cluster.submit(job_path))
    metrics = cluster.get_metrics()
    task_count = metrics["commits_total"]
    return {
        "cpu_us_per_task": 1e6 * metrics["process_cpu_seconds_total"] / task_count,
        "tasks_per_s": task_count / cluster.wait_for_job(job_id)["elapsed_seconds"],
        "tasks_per_sync": task_count / metrics["journal_syncs_total"],
    }


def measure_shape(shape: str, setup: Setup) -> Figures:
    """For 200,000 tasks: the time from the submit's return until every worker has run one, and the longest turn."""
    cluster, task_ms = setup.cluster, 50
    small_task_count = setup.run_generator("generate_workload.py", shape).read_text().count("\n")
    scale = 200_000 * setup.scale / small_task_count
    job_path = setup.run_generator("generate_workload.py", f"{shape} --scale {scale:.3f}")
    job = job_path.read_text()
    work_ms = task_ms * job.count("\n") + sum(map(int, re.findall(r'"--sleep-ms", ?"(\d+)"', job)))
    setup.start_cluster(task_ms=task_ms)
    job_id, start = cluster.submit(job_path), time.monotonic()
    cluster.wait_until(
        lambda: cluster.take_worker_report()["used_worker_count"] == setup.worker_count, "every worker has a task", 0.02
    )
    return {
        "fill_s": time.monotonic() - start,
        "job_s": cluster.wait_for_job(job_id)["elapsed_seconds"],
        "work_bound_s": work_ms / 1000 / setup.worker_count,
        "task_count": job.count("\n"),
        **summarize_process(cluster),
    }


def measure_queue(setup: Setup) -> Figures:
    """Scheduler CPU for 500 queued jobs of 20 tasks, on 8 workers. --scale multiplies only the number of jobs."""
    cluster, job_count, task_count = setup.cluster, round(500 * setup.scale), 20
    job_path = setup.job_directory / "queued.jsonl"
    job_path.write_text("".join(f'{{"name":"task-{index}","command":["task"]}}\n' for index in range(task_count)))
    cluster.start_scheduler()
    with ThreadPoolExecutor(4) as executor:
        last_job_id = max(executor.map(cluster.submit, [job_path] * job_count))
    submit_cpu_seconds = cluster.get_metrics()["process_cpu_seconds_total"]
    cluster.start_workers(8, "--task-ms", 2, "--no-collector")
    cluster.run("wait", last_job_id)
    cluster.wait_for_metric("commits_total", job_count * task_count)
    return {"job_count": job_count, "submit_cpu_s": submit_cpu_seconds, **summarize_process(cluster)}


SCENARIOS: dict[str, Callable[[Setup], Figures]] = {
    "throughput": measure_throughput,
    "overload": measure_overload,
    "latency": measure_latency,
    "unbatched": measure_unbatched,
    "submit": measure_submit,
    "idle": measure_idle,
    "clients": measure_clients,
    "restart": measure_restart,
    "failover": measure_failover,
    "cancel": measure_cancel,
    "loss": measure_loss,
    "campaigns": measure_campaigns,
    "control": measure_control,
    "queue": measure_queue,
    "skips": measure_skips,
    **mass_events.SCENARIOS,
    **{shape: functools.update_wrapper(functools.partial(measure_shape, shape), measure_shape) for shape in SHAPES},
}
GROUPS = {"all": tuple(SCENARIOS), "shapes": SHAPES, "mass-events": tuple(mass_events.SCENARIOS)}


def round_figure(value: object) -> object:
    if isinstance(value, list | tuple):
        return [round_figure(item) for item in value]
    if isinstance(value, float):
        return round(value) if value >= 100 or value.is_integer() else round(value, 2)
    return value


def main() -> None:
    epilog = "scenarios:\n" + "\n".join(f"  {name:<13} {function.__doc__}" for name, function in SCENARIOS.items())
    parser = argparse.ArgumentParser(description=__doc__, epilog=epilog, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument(
        "scenarios", nargs="+", choices=[*SCENARIOS, *GROUPS], metavar="SCENARIO", help="or all, shapes, mass-events"
    )
    parser.add_argument("--scale", type=float, default=1, help="multiplies the job and the number of workers")
    parser.add_argument("--workers", type=int, help="default: 400 times --scale")
    parser.add_argument("--cpus", type=int, default=1, help="of each worker")
    parser.add_argument("--task-ms", type=int, help="mean run time of a task (default: the scenario's own)")
    parser.add_argument("--repeats", type=int, default=1, help="each repeat uses the next seed")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--job-directory", type=Path, help="keeps the generated jobs for later runs")
    parser.add_argument("--schedulers", type=int, choices=[1, 3], default=1, help="3 for a group")
    arguments = parser.parse_args()
    excluded = {"failover"} if arguments.schedulers == 1 else {"restart", "unbatched"}
    if unsupported := excluded.intersection(arguments.scenarios):
        parser.error(f"{', '.join(unsupported)} cannot run with --schedulers {arguments.schedulers}")
    names = [name for word in arguments.scenarios for name in GROUPS.get(word, [word]) if name not in excluded]

    directory = Path(tempfile.mkdtemp(prefix="handoff-emulator-"))
    print(f"The logs are in {directory}, which is kept if a run fails.", file=sys.stderr)
    job_directory = arguments.job_directory or directory
    job_directory.mkdir(parents=True, exist_ok=True)
    for seed in range(arguments.seed, arguments.seed + arguments.repeats):
        for name in names:
            with EmulatedCluster(directory / "cluster", scheduler_count=arguments.schedulers) as cluster:
                worker_settings = arguments.workers or round(400 * arguments.scale), arguments.cpus, arguments.task_ms
                figures = SCENARIOS[name](Setup(cluster, job_directory, arguments.scale, seed, *worker_settings))
            for line in (cluster.directory / f"{cluster.leader_name}.log").read_text().splitlines():
                if "stalled" in line:
                    print(line, file=sys.stderr)
            figures = {"scenario": name, "seed": seed, **figures, "load_average": os.getloadavg()[0]}
            print(json.dumps({key: round_figure(value) for key, value in figures.items()}), flush=True)
            shutil.rmtree(cluster.directory)
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
