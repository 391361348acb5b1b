"""Scenarios in which many workers join, leave or reconnect at once, with the time that the scheduler needs to recover.

The rates come from the emulator's own counts, because a query of the scheduler would add to its load.
"""

from __future__ import annotations

import contextlib
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from emulated_cluster import EmulatedCluster
from scenario_setup import Figures, Setup, summarize_process

# The job lasts at least this long on the workers' CPUs, so that it outlasts the three periods below.
JOB_SECONDS = 250
WARMUP_SECONDS = 20
BASELINE_SECONDS = 10
RECOVERY_SECONDS = 75
# The scheduler has recovered at the start of the first window of this length that has this share of the expected rate.
WINDOW_SECONDS = 5
RECOVERED_SHARE = 0.9

Report = dict[str, float]


def record_reports(cluster: EmulatedCluster, seconds: int) -> list[Report]:
    """Returns the emulator's report at the start and after each second."""
    start_time, reports = time.monotonic(), []
    for second in range(seconds + 1):
        time.sleep(max(0, start_time + second - time.monotonic()))
        reports.append(cluster.take_worker_report() | {"emulator_cpu_seconds": cluster.get_emulator_cpu_seconds()})
    return reports


def get_growth(reports: list[Report], name: str) -> float:
    return reports[-1][name] - reports[0][name]


def get_task_rate(reports: list[Report]) -> float:
    return get_growth(reports, "finished_attempt_count") / (len(reports) - 1)


def find_recovery_seconds(reports: list[Report], expected_rate: float) -> int | None:
    """Returns the start of the first window after the slowest one that has recovered, or 0 if none was too slow."""
    rates = [get_task_rate(reports[start:][: WINDOW_SECONDS + 1]) for start in range(len(reports) - WINDOW_SECONDS)]
    minimum_rate = RECOVERED_SHARE * expected_rate
    if min(rates) >= minimum_rate:
        return 0
    return next((start for start in range(rates.index(min(rates)), len(rates)) if rates[start] >= minimum_rate), None)


def measure_event(
    setup: Setup, apply_event: Callable[[], object], remaining_share: float = 1, spare_worker_count: int = 0
) -> Figures:
    """`apply_event` runs in a thread beside the recording, because a restart takes many seconds."""
    cluster = setup.cluster
    task_count = setup.generate_job().read_bytes().count(b"\n")
    task_ms = round(1000 * JOB_SECONDS * (setup.worker_count + spare_worker_count) * setup.cpu_count / task_count)
    setup.start_cluster(task_ms=task_ms, spare_worker_count=spare_worker_count)
    job_id = cluster.submit(setup.generate_job())
    time.sleep(WARMUP_SECONDS)
    before = record_reports(cluster, BASELINE_SECONDS)
    with ThreadPoolExecutor(1) as executor:
        event = executor.submit(apply_event)
        after = record_reports(cluster, RECOVERY_SECONDS)
        event.result()
    status = cluster.get_status(job_id)
    if status["state"] != "running":
        raise RuntimeError(f"job {job_id} has state={status['state']} before the end of the measurement: {status}")
    drain_counts = [report["complete_drain_count"] for report in after]
    return {
        "tasks_per_s_before": get_task_rate(before),
        "tasks_per_s_after": [get_task_rate(after[start:][:6]) for start in range(0, RECOVERY_SECONDS, 5)],
        "recovery_s": find_recovery_seconds(after, remaining_share * get_task_rate(before)),
        "max_idle_workers_before": max(report["idle_worker_count"] for report in before),
        "max_idle_workers_after": max(report["idle_worker_count"] for report in after),
        "lapsed_lease_count": get_growth(after, "lapsed_lease_count"),
        "sent_gb_after": get_growth(after, "sent_bytes") / 1e9,
        "complete_drain_count": drain_counts[-1],
        "incomplete_drain_count": after[-1]["incomplete_drain_count"],
        "last_drain_s": drain_counts.index(drain_counts[-1]),
        "rerun_count": status["rerun_count"],
        "emulator_cores": get_growth(after, "emulator_cpu_seconds") / RECOVERY_SECONDS,
        **summarize_process(cluster),
    }


def measure_departure(setup: Setup, command: str, tenth_count: int) -> Figures:
    indexes = [index for index in range(setup.worker_count) if index % 10 < tenth_count]
    return measure_event(setup, lambda: setup.cluster.send_worker_command(command, indexes), 1 - tenth_count / 10)


def measure_no_event(setup: Setup) -> Figures:
    """The figures of the scenarios below without an event, for comparison."""
    return measure_event(setup, lambda: None)


def measure_mass_restart(setup: Setup) -> Figures:
    """The recovery after SIGKILL of the scheduler, which restarts at once, or of a group's leader."""
    cluster = setup.cluster
    with contextlib.ExitStack() as stack:

        def kill_scheduler() -> None:
            if len(cluster.scheduler_names) > 1:
                stack.enter_context(cluster.lose_leader(is_silent=False))
            else:
                cluster.kill_scheduler()
                cluster.start_scheduler()

        figures = measure_event(setup, kill_scheduler)
    return figures


def measure_mass_join(setup: Setup) -> Figures:
    """The recovery after the number of workers has doubled."""
    indexes = range(setup.worker_count, 2 * setup.worker_count)
    return measure_event(setup, lambda: setup.cluster.send_worker_command("join", indexes), 1, len(indexes))


def measure_mass_kill(setup: Setup) -> Figures:
    """The recovery after 30% of the workers are killed."""
    return measure_departure(setup, "kill", 3)


def measure_mass_silence(setup: Setup) -> Figures:
    """The recovery after half of the workers have fallen silent."""
    return measure_departure(setup, "silence", 5)


def measure_mass_drain(setup: Setup) -> Figures:
    """The recovery, and the duration of the drains, after 30% of the workers get SIGTERM."""
    return measure_departure(setup, "drain", 3)


SCENARIOS: dict[str, Callable[[Setup], Figures]] = {
    "no-event": measure_no_event,
    "mass-restart": measure_mass_restart,
    "mass-join": measure_mass_join,
    "mass-kill": measure_mass_kill,
    "mass-silence": measure_mass_silence,
    "mass-drain": measure_mass_drain,
}
