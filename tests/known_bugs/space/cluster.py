"""Starts a scheduler and workers of $HANDOFF_BINARY as separate processes in a temporary directory."""

import contextlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

BINARY = os.path.abspath(os.environ["HANDOFF_BINARY"])
IS_CONTROL = "--control" in sys.argv
END_STATES = ("finished", "failed", "cancelled", "held")


def find_free_port():
    """Returns an unused port in $HANDOFF_TEST_PORTS (FIRST-LAST), or an ephemeral one."""
    first, last = map(int, os.environ.get("HANDOFF_TEST_PORTS", "0-0").split("-"))
    while True:
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind(("127.0.0.1", random.SystemRandom().randint(first, last)))
            return probe.getsockname()[1]


def wait_until(predicate, timeout_seconds, description):
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if value := predicate():
            return value
        time.sleep(0.1)
    raise TimeoutError(f"timeout_seconds={timeout_seconds} expired while waiting for: {description}")


def holds_within(predicate, timeout_seconds):
    try:
        return bool(wait_until(predicate, timeout_seconds, "predicate"))
    except TimeoutError:
        return False


def exit_with_verdict(has_bug, bug_message, success_message):
    print(f"BUG: {bug_message}" if has_bug else f"OK: {success_message}", flush=True)
    sys.exit(int(has_bug))


def exit_on_setup_error(error_type, error, error_traceback):
    """Keeps exit code 1 for the bug."""
    sys.__excepthook__(error_type, error, error_traceback)
    print(f"SETUP FAILED: {error}", flush=True)
    os._exit(2)


sys.excepthook = exit_on_setup_error


class Cluster:
    def __init__(self, scheduler_options=(), port=None):
        self.directory = Path(tempfile.mkdtemp(prefix="handoff-test-"))
        self.scheduler_options = list(scheduler_options)
        self.environment = {**os.environ, "HANDOFF_ACCESS": str(self.directory / "access")}
        self.processes = []
        self.workers = {}
        self.scheduler = None
        self.keeps_directory = bool(os.environ.get("KEEP_DIRECTORY"))
        self.port = port or find_free_port()
        self.run_command(
            "access", "create", "--scheduler", f"127.0.0.1:{self.port}", "--output", self.directory / "access"
        )

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        for process in self.processes:
            if process.poll() is None:
                process.kill()
        for process in self.processes:
            process.wait()
        time.sleep(0.5)
        if self.keeps_directory:
            print("directory:", self.directory)
        else:
            shutil.rmtree(self.directory, ignore_errors=True)

    def start_process(self, log_name, *arguments, **popen_options):
        with open(self.directory / f"{log_name}.log", "ab") as log:
            process = subprocess.Popen(
                [BINARY, *map(str, arguments)],
                env=self.environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                cwd=self.directory,
                start_new_session=True,
                **popen_options,
            )
        self.processes.append(process)
        return process

    def read_log(self, log_name):
        return (self.directory / f"{log_name}.log").read_text(errors="replace")

    def run_command(self, *arguments, timeout_seconds=60):
        return subprocess.run(
            [BINARY, *map(str, arguments)],
            env=self.environment,
            capture_output=True,
            text=True,
            errors="replace",
            timeout=timeout_seconds,
            cwd=self.directory,
        )

    def query_json(self, *arguments):
        result = self.run_command(*arguments, "--json")
        return json.loads(result.stdout) if result.stdout.strip() else None

    def start_scheduler(self):
        self.scheduler = self.start_process(
            "scheduler",
            "scheduler",
            "--state-directory",
            self.directory / "state",
            "--http",
            "off",
            "--protect=worker",
            *self.scheduler_options,
        )

    def kill_scheduler(self):
        self.scheduler.kill()
        self.scheduler.wait()

    def start_worker(self, name, *options):
        address = f"127.0.0.1:{find_free_port()}"
        self.workers[name] = self.start_process(
            name, "worker", "--directory", self.directory / name, "--name", name, "--listen", address, *options
        )

    def kill_worker(self, name):
        self.workers[name].send_signal(signal.SIGKILL)
        self.workers[name].wait()

    def list_active_workers(self):
        return {worker["name"] for worker in self.query_json("workers") or [] if worker["state"] == "active"}

    def wait_for_workers(self, *names):
        wait_until(lambda: self.list_active_workers() >= set(names), 30, f"active workers {names}")

    def write_file(self, name, text):
        path = self.directory / name
        path.write_text(text)
        return path

    def get_task_states(self, job_id):
        return {task["name"]: task["state"] for task in self.query_json("tasks", job_id) or []}

    def format_events(self, job_id):
        events = self.query_json("events", job_id) or []
        return "\n".join(f"  {event['kind']} {event['task']}: {event['message']}" for event in events)

    def get_job_state(self, job_id):
        return (self.query_json("status", job_id) or {}).get("state")

    def wait_for_job_end(self, job_id, timeout_seconds=60):
        wait_until(lambda: self.get_job_state(job_id) in END_STATES, timeout_seconds, f"the end of job {job_id}")
        return self.query_json("status", job_id)

    def wait_for_task_state(self, job_id, task_name, *states):
        wait_until(lambda: self.get_task_states(job_id).get(task_name) in states, 30, f"task {task_name} in {states}")

    def get_worker_states(self):
        return {worker["name"]: worker["state"] for worker in self.query_json("workers") or []}

    def list_replica_files(self, worker_name, size_bytes):
        """Returns the paths, relative to jobs/, of the replicas with `size_bytes` on the worker."""
        jobs_directory = self.directory / worker_name / "jobs"
        paths = []
        for path in jobs_directory.glob("*/*"):
            try:
                if path.is_file() and path.stat().st_size == size_bytes:
                    paths.append(str(path.relative_to(jobs_directory)))
            except FileNotFoundError:
                pass
        return paths

    def count_lines(self, name):
        path = self.directory / name
        return len(path.read_text().splitlines()) if path.exists() else 0

    def make_barrier_command(self, name):
        """Returns a shell command that waits for the file `name` in the cluster's directory, for at most 170 s."""
        return f"for i in $(seq 850); do [ -e {self.directory / name} ] && break; sleep 0.2; done"
