"""Starts a scheduler and workers of $HANDOFF_BINARY as separate processes in a temporary directory."""

import os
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


def find_free_port():
    """Returns a free loopback port, from $HANDOFF_TEST_PORTS (FIRST-LAST) if that is set."""
    first, _, last = os.environ.get("HANDOFF_TEST_PORTS", "0-0").partition("-")
    ports = list(range(int(first), int(last) + 1))
    offset = int.from_bytes(os.urandom(2), "big") % len(ports)
    for port in ports[offset:] + ports[:offset]:
        with socket.socket() as listener:
            try:
                listener.bind(("127.0.0.1", port))
            except OSError:
                continue
            return listener.getsockname()[1]
    raise RuntimeError("no free port")


def wait_until(predicate, timeout_seconds, description):
    deadline = time.monotonic() + timeout_seconds
    while not (value := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout_seconds={timeout_seconds} expired while waiting for {description}")
        time.sleep(0.05)
    return value


def enter_private_mount_namespace():
    """Executes the script again in a mount namespace of its own, so that no mount outlives it."""
    if os.environ.get("HANDOFF_TEST_IN_NAMESPACE"):
        return
    os.environ["HANDOFF_TEST_IN_NAMESPACE"] = "1"
    user_options = [] if os.geteuid() == 0 else ["--map-root-user"]
    os.execvp("unshare", ["unshare", *user_options, "--mount", "--propagation=private", sys.executable, *sys.argv])


def exit_with_verdict(shows_bug, message):
    print(("BUG: " if shows_bug else "OK: ") + message, flush=True)
    sys.exit(1 if shows_bug else 0)


class Cluster:
    def __init__(self, scheduler_options=()):
        self.directory = Path(tempfile.mkdtemp(prefix="handoff-test-"))
        self.scheduler_options = list(scheduler_options)
        self.environment = dict(os.environ, HANDOFF_ACCESS=str(self.directory / "access"))
        self.processes = []
        self.mount_points = []
        self.scheduler = None

    def __enter__(self):
        self.port = find_free_port()
        self.run_command(
            "access", "create", "--scheduler", f"127.0.0.1:{self.port}", "--output", self.directory / "access"
        )
        return self

    def __exit__(self, *exception):
        for process in reversed(self.processes):
            if process.poll() is None:
                process.send_signal(signal.SIGKILL)
            process.wait()
        time.sleep(0.5)  # The supervisors kill the tasks.
        for mount_point in reversed(self.mount_points):
            subprocess.run(["umount", "--lazy", mount_point], stderr=subprocess.DEVNULL)
        shutil.rmtree(self.directory, ignore_errors=True)

    def start_process(self, log_name, arguments):
        with open(self.directory / f"{log_name}.log", "ab") as log:
            process = subprocess.Popen(
                [str(argument) for argument in arguments],
                env=self.environment,
                cwd=self.directory,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self.processes.append(process)
        return process

    def get_scheduler_arguments(self):
        return [
            BINARY,
            "scheduler",
            "--state-directory",
            self.directory / "state",
            "--listen",
            f"127.0.0.1:{self.port}",
            "--http",
            "off",
            *self.scheduler_options,
        ]

    def start_scheduler(self):
        self.scheduler = self.start_process("scheduler", self.get_scheduler_arguments())
        return self.scheduler

    def get_worker_arguments(self, name, *options):
        defaults = {"--directory": self.directory / name, "--cpus": 2, "--disk-limit": "2GiB"}
        arguments = [
            BINARY,
            "worker",
            "--name",
            name,
            "--listen",
            f"127.0.0.1:{find_free_port()}",
            "--zone",
            "test",
            *options,
        ]
        for option, value in defaults.items():
            if option not in options and not (option == "--disk-limit" and "default-limit" in options):
                arguments += [option, value]
        return [argument for argument in arguments if argument != "default-limit"]

    def start_worker(self, name, *options, prefix=()):
        process = self.start_process(name, [*prefix, *self.get_worker_arguments(name, *options)])
        try:
            wait_until(lambda: self.is_worker_active(name), 60, f"worker {name}")
        except TimeoutError:
            print(self.read_log("scheduler"), self.read_log(name), self.run_command("workers"))
            raise
        return process

    def is_worker_active(self, name):
        lines = self.run_command("workers").stdout.splitlines()
        return any(name in line.split() and "active" in line.split() for line in lines)

    def mount_tmpfs(self, name, size):
        path = self.directory / name
        path.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "handoff-test", path], check=True)
        self.mount_points.append(path)
        return path

    def run_command(self, *arguments, timeout_seconds=150):
        return subprocess.run(
            [BINARY, *map(str, arguments)],
            env=self.environment,
            cwd=self.directory,
            text=True,
            errors="replace",
            capture_output=True,
            timeout=timeout_seconds,
        )

    def write_job(self, text, name="job"):
        path = self.directory / f"{name}.toml"
        path.write_text(text)
        return path

    def run_job(self, text, name="job", timeout_seconds=150):
        """Runs the job, with the results in DIRECTORY/NAME-results."""
        return self.run_command(
            "run",
            self.write_job(text, name),
            "--results",
            self.directory / f"{name}-results",
            timeout_seconds=timeout_seconds,
        )

    def start_job(self, text, name="job"):
        return self.start_process(
            name, [BINARY, "run", self.write_job(text, name), "--results", self.directory / f"{name}-results"]
        )

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text(errors="replace")
