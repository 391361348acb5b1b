#!/usr/bin/env python3
"""Runs one job on handoff or a peer. run_benchmark.py starts this script with pickled RunOptions on stdin."""

from __future__ import annotations

import json
import os
import pickle
import shlex
import socket
import subprocess
import sys
import time
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

import network
from metrics import get_cpu_seconds, get_peak_rss_bytes
from testbed import Measurements, RunError, RunOptions, Testbed, wait_until

BENCH_DIRECTORY = Path(__file__).resolve().parent
CLEANUP_TIMEOUT_SECONDS = 30
HANDOFF_SETTINGS = {"binary", "scheduler", "worker"}
TASKVINE_PORT = 9123


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


def run_on_handoff(testbed: Testbed) -> Measurements:
    options = testbed.options
    binary = options.settings.get("binary", str(BENCH_DIRECTORY.parent / "build" / "handoff"))
    access_file = os.environ["HANDOFF_ACCESS"] = str(options.directory / "access")
    address = f"{testbed.scheduler_host}:{find_free_port()}"

    def query_json(*arguments: str) -> Any:
        """Returns an empty list if the scheduler does not answer."""
        with suppress(subprocess.SubprocessError):
            return json.loads(
                subprocess.run([binary, *arguments, "--json"], capture_output=True, check=True, timeout=10).stdout
            )
        return []

    def make_worker_command(name: str, directory: Path, host: str) -> list[str]:
        command = [binary, "worker", "--directory", str(directory), "--name", name, "--listen", f"{host}:0"]
        command += ["--cpus", str(options.cpu_count), *shlex.split(options.settings.get("worker", ""))]
        return command + (["--disk-limit", str(options.disk_limit_bytes)] if options.disk_limit_bytes else [])

    def are_workers_active() -> bool:
        return [row["state"] for row in query_json("workers")].count("active") == options.worker_count

    def are_workers_empty() -> bool:
        return not any(any((directory / "jobs").glob("*")) for directory in testbed.worker_directories)

    command = [binary, "access", "create", "--scheduler", address, "--output", access_file]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    command = [binary, "scheduler", "--state-directory", str(options.directory / "state")]
    scheduler = testbed.spawn("scheduler", command + shlex.split(options.settings.get("scheduler", "")))
    testbed.start_workers(make_worker_command)
    testbed.wait_for_startup(scheduler, are_workers_active)

    start_cpu_seconds, start_time = get_cpu_seconds(scheduler.pid), time.monotonic()
    client = testbed.spawn(
        "client", [binary, "run", str(options.job_file), "--results", str(testbed.results_directory)]
    )
    try:
        testbed.supervise_job(lambda: client.poll() is not None, [scheduler])
        if client.returncode:
            raise RunError(f"handoff run exited with code {client.returncode}")
        wait_until(are_workers_empty, CLEANUP_TIMEOUT_SECONDS, "every jobs/ directory is empty")
    except RunError:
        state = {name: query_json(name) for name in ("jobs", "workers")}
        for job in state["jobs"]:
            state |= {name: query_json(name, str(job["id"])) for name in ("tasks", "events")}
        (options.directory / "state.json").write_text(json.dumps(state, indent=1))
        raise
    measurements = {
        "seconds": time.monotonic() - start_time,
        "scheduler_cpu_seconds": get_cpu_seconds(scheduler.pid) - start_cpu_seconds,
        "scheduler_rss_bytes": get_peak_rss_bytes(scheduler.pid),
    }
    if options.disk_limit_bytes and max(testbed.peak_disk_bytes) > options.disk_limit_bytes:
        raise RunError(f"peak_disk_bytes={max(testbed.peak_disk_bytes)} exceeds the limit {options.disk_limit_bytes}")
    (job,) = query_json("jobs")
    return measurements | {
        "rerun_count": int(job["rerun_count"]),
        "bytes_moved": int(job["bytes_transferred"]),
        "max_bytes_sent": max(int(row["bytes_sent"]) for row in query_json("workers")),
    }


def run_on_peer(testbed: Testbed) -> Measurements:
    options, settings = testbed.options, dict(testbed.options.settings)
    python, worker_options = Path(settings.pop("python")), shlex.split(settings.pop("worker", ""))
    command = [str(python), str(BENCH_DIRECTORY / "peers" / "run_peer.py"), options.system, str(options.job_file)]
    command += [str(testbed.results_directory), f"--work-directory={options.directory}", f"--cpus={options.cpu_count}"]
    command += [f"--tune={name}={value}" for name, value in settings.items()]

    def make_worker_command(_name: str, directory: Path, _host: str) -> list[str]:
        command = [str(python.with_name("vine_worker")), f"--cores={options.cpu_count}", "--gpus=0", "--max-backoff=1"]
        command += ["--disk-percent=95", f"--workspace={directory}", *worker_options]
        return [*command, testbed.scheduler_host, str(TASKVINE_PORT)]

    if options.system == "taskvine":
        command += [f"--port={TASKVINE_PORT}", f"--external-workers={options.worker_count}"]
        command += ["--tune=keep_lineage=true"] if options.kill_interval_seconds else []
        testbed.start_workers(make_worker_command)
    else:
        command.append(f"--workers={options.worker_count}")
    client, report_file = testbed.spawn("client", command), options.directory / "report.json"
    testbed.wait_for_startup(client, (options.directory / "started").exists)
    testbed.supervise_job(lambda: report_file.exists() or client.poll() is not None, [])
    if not report_file.exists():
        raise RunError(f"run_peer.py exited with code {client.returncode}")
    measurements: Measurements = json.loads(report_file.read_text())
    return measurements | {"bytes_moved": network.read_received_bytes("lo")}


def main() -> None:
    options: RunOptions = pickle.load(sys.stdin.buffer)
    with closing(Testbed(options)) as testbed:
        try:
            measurements = run_on_handoff(testbed) if options.system == "handoff" else run_on_peer(testbed)
        except (RunError, OSError) as error:
            measurements = {"error": str(error)}
        if options.link_rates:
            bytes_sent = [network.read_received_bytes(f"worker{index}") for index in range(options.worker_count)]
            measurements |= {"bytes_moved": sum(bytes_sent), "max_bytes_sent": max(bytes_sent)}
    print(json.dumps(measurements | {"peak_disk_bytes": testbed.peak_disk_bytes, "kill_count": testbed.kill_count}))


if __name__ == "__main__":
    main()
