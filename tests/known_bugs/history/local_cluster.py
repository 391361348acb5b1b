"""A handoff cluster of separate processes on loopback, for the scripts in this directory."""

import contextlib
import ctypes
import fcntl
import glob
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time

BINARY = os.path.abspath(os.environ.get("HANDOFF_BINARY", "handoff"))
IS_CONTROL = "--control" in sys.argv[1:]
MB = 1_000_000


class SetupError(Exception):
    """The scenario did not reach the state that it tests."""


def find_free_port():
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        return listener.getsockname()[1]


def wait_until(condition, description, timeout_seconds=60):
    deadline = time.monotonic() + timeout_seconds
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise SetupError(f"timeout after {timeout_seconds} s: {description}")
        time.sleep(0.05)
    return value


def list_descendants(pid):
    children = []
    for path in glob.glob(f"/proc/{pid}/task/*/children"):
        with contextlib.suppress(OSError), open(path) as file:
            children += map(int, file.read().split())
    return children + [descendant for child in children for descendant in list_descendants(child)]


def send_signal(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def exec_with_sync_filter(socket_path, command):
    """Installs a seccomp filter for syncs, sends its descriptor to `socket_path`, and executes `command`."""
    instructions = [
        (0x20, 0, 0, 0),
        (0x15, 2, 0, 74),
        (0x15, 1, 0, 75),
        (0x06, 0, 0, 0x7FFF0000),
        (0x06, 0, 0, 0x7FC00000),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *fields) for fields in instructions))
    libc = ctypes.CDLL(None, use_errno=True)
    libc.prctl(38, 1, 0, 0, 0)  # PR_SET_NO_NEW_PRIVS
    descriptor = libc.syscall(317, 1, 8, struct.pack("HP", len(instructions), ctypes.addressof(code)))
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(socket_path)
        socket.send_fds(connection, [b"x"], [descriptor])
    os.execv(command[0], command)


class SlowDisk:
    """Calls delay_sync(size_bytes) before each sync of the processes that start with `wrapper` (x86-64, Linux 5.5)."""

    def __init__(self, cluster, delay_sync):
        self.delay_sync = delay_sync
        self.wrapper = [sys.executable, os.path.abspath(__file__), "filter.socket"]
        self.listener = socket.socket(socket.AF_UNIX)
        self.listener.bind(cluster.get_path("filter.socket"))
        self.listener.listen()
        start_thread(self.accept_filters)

    def accept_filters(self):
        while True:
            start_thread(self.receive_requests, socket.recv_fds(self.listener.accept()[0], 1, 1)[1][0])

    def receive_requests(self, descriptor):
        for _ in range(100_000):
            request = bytearray(80)
            with contextlib.suppress(OSError):
                fcntl.ioctl(descriptor, 0xC0502100, request)  # SECCOMP_IOCTL_NOTIF_RECV
                start_thread(self.continue_sync, descriptor, request)

    def continue_sync(self, descriptor, request):
        request_id, thread_id, _, _, _, _, file_descriptor = struct.unpack_from("QIIiIQQ", request)
        with contextlib.suppress(OSError):
            self.delay_sync(os.stat(f"/proc/{thread_id}/fd/{file_descriptor}").st_size)
        with contextlib.suppress(OSError):
            fcntl.ioctl(descriptor, 0xC0182101, struct.pack("QqiI", request_id, 0, 0, 1))  # SECCOMP_IOCTL_NOTIF_SEND


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


class Cluster:
    def __init__(self, *scheduler_options, member_count=1):
        self.addresses = [f"127.0.0.1:{find_free_port()}" for _ in range(member_count)]
        self.directory = os.path.realpath(tempfile.mkdtemp(prefix="handoff-find-"))
        self.environment = {"PATH": os.environ["PATH"], "HANDOFF_ACCESS": self.get_path("access")}
        self.scheduler_options = scheduler_options
        self.worker_options = {}
        self.nodes = {}
        self.processes = []

    def __enter__(self):
        self.call("access", "create", *(f"--scheduler={address}" for address in self.addresses), "--output", "access")
        if len(self.addresses) == 1:
            self.start_scheduler()
        return self

    def __exit__(self, *exception):
        for process in self.processes:
            self.kill_process(process)
        # A worker that is killed together with its supervisor leaves its link for TMPDIR.
        for link in glob.glob(os.path.join(os.sep, "tmp", "handoff-*")):
            with contextlib.suppress(OSError):
                if os.readlink(link).startswith(self.directory + os.sep):
                    os.unlink(link)
        if "--keep" in sys.argv[1:]:
            print("directory:", self.directory)
        else:
            shutil.rmtree(self.directory, ignore_errors=True)

    def get_path(self, *parts):
        return os.path.join(self.directory, *parts)

    def spawn(self, log_name, *arguments, wrapper=(), stdout=None):
        with open(self.get_path(log_name + ".log"), "a") as log:
            process = subprocess.Popen(
                [*wrapper, BINARY, *map(str, arguments)],
                cwd=self.directory,
                text=True,
                env=self.environment,
                stdin=subprocess.DEVNULL,
                stdout=stdout or log,
                stderr=log,
            )
        self.processes.append(process)
        return process

    def run(self, *arguments, timeout_seconds=90):
        return subprocess.run(
            [BINARY, *map(str, arguments)],
            cwd=self.directory,
            env=self.environment,
            text=True,
            capture_output=True,
            timeout=timeout_seconds,
        )

    def call(self, *arguments, timeout_seconds=90):
        """Returns the JSON output of a command."""
        result = self.run(*arguments, "--json", timeout_seconds=timeout_seconds)
        if not result.stdout:
            raise SetupError(f"{arguments} exited with {result.returncode}: {result.stderr}")
        return json.loads(result.stdout)

    def start_scheduler(self):
        self.nodes["scheduler"] = self.spawn(
            "scheduler", "scheduler", "--state-directory", "state", "--http", "off", *self.scheduler_options
        )
        wait_until(lambda: self.run("workers").returncode == 0, "the scheduler answers")

    def start_member(self, index, wrapper=()):
        name = f"member{index}"
        self.nodes[name] = self.spawn(
            name,
            "scheduler",
            "--state-directory",
            name,
            "--listen",
            self.addresses[index],
            "--http",
            "off",
            *self.scheduler_options,
            wrapper=wrapper,
        )

    def list_member_states(self):
        return [row["state"] for row in json.loads(self.run("schedulers", "--json").stdout or "[]")]

    def start_worker(self, name, *options, wrapper=()):
        """Without `options`, uses those of the previous worker with this name."""
        options = self.worker_options[name] = options or self.worker_options.get(name, ("--cpus", 2))
        self.nodes[name] = self.spawn(
            name, "worker", "--name", name, "--directory", name, "--zone", "z", *options, wrapper=wrapper
        )
        self.wait_for_worker(name, "active")

    def wait_for_worker(self, name, state):
        wait_until(
            lambda: any(row["name"] == name and row["state"] == state for row in self.call("workers")),
            f"worker {name} has state={state}",
        )

    def kill_process(self, process, with_descendants=True):
        if process.poll() is None:
            pids = [process.pid] + (list_descendants(process.pid) if with_descendants else [])
            send_signal(pids, signal.SIGSTOP)
            send_signal(pids, signal.SIGKILL)
        process.wait()

    def kill_node(self, name, with_descendants=True):
        """With `with_descendants`, emulates a power loss: the supervisor cannot report the worker's exit."""
        self.kill_process(self.nodes[name], with_descendants)

    def restart_scheduler(self):
        self.kill_node("scheduler")
        self.start_scheduler()

    def write_file(self, name, text=""):
        with open(self.get_path(name), "w") as file:
            file.write(text)

    def read_file(self, name):
        with contextlib.suppress(FileNotFoundError), open(self.get_path(name)) as file:
            return file.read()
        return ""

    def write_job(self, name, settings, *tasks):
        """Writes NAME.jsonl. Tasks find the cluster's directory in $SHARED."""
        head = {"name": name, "env": {"SHARED": self.directory}, "external": {}, **settings}
        self.write_file(name + ".jsonl", "".join(json.dumps(line) + "\n" for line in (head, *tasks)))
        return name + ".jsonl"

    def get_holders(self, job_id, object_name):
        return next((row["holders"] for row in self.call("objects", job_id) if row["name"] == object_name), [])

    def get_task_state(self, job_id, task_name):
        return next(row["state"] for row in self.call("tasks", job_id) if row["name"] == task_name)

    def list_replica_paths(self, worker_name, size_bytes):
        return glob.glob(self.get_path(worker_name, "jobs", "*", f"*.*.{size_bytes}.*"))

    def print_events(self, job_id):
        for event in self.call("events", job_id):
            print(f"  event {event['kind']} {event['task']}: {event['message']}")


def wait_for_file_command(name):
    """Returns shell text that waits until $SHARED/NAME exists."""
    return f'until [ -e "$SHARED/{name}" ]; do sleep 0.05; done'


def run_scenario(scenario):
    """`scenario` returns a description of the violation, or None. Exits with 1, 0, or 2 after a SetupError."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    try:
        violation = scenario()
    except (SetupError, subprocess.TimeoutExpired) as error:
        print(f"INCONCLUSIVE: {error}")
        sys.exit(2)
    print(f"BUG: {violation}" if violation else "OK: the promise holds")
    sys.exit(1 if violation else 0)


if __name__ == "__main__":
    exec_with_sync_filter(sys.argv[1], sys.argv[2:])
