"""Starts a group of three handoff schedulers, and workers, as separate processes on loopback addresses."""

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
import threading
import time

BINARY = os.path.abspath(os.environ["HANDOFF_BINARY"])
IS_CONTROL = "--control" in sys.argv
PORT_RANGE = range(12000, 13000)  # Below the ephemeral range, so a restarted member finds its port free.
MEMBERS = range(3)


def wait_until(predicate, timeout_seconds, interval_seconds=0.05):
    deadline = time.monotonic() + timeout_seconds
    while not (value := predicate()) and time.monotonic() < deadline:
        time.sleep(interval_seconds)
    return value


def exit_with_verdict(has_bug, message):
    print(("BUG: " if has_bug else "OK: ") + message, flush=True)
    sys.exit(int(has_bug))


def abort_setup(message):
    print("SETUP FAILED: " + message, flush=True)
    sys.exit(2)


def split_address(address):
    host, port = address.rsplit(":", 1)
    return host, int(port)


class TcpProxy:
    """Forwards connections from `address` to `target_address`. close() resets them and refuses new ones."""

    def __init__(self, address, target_address):
        self.address, self.target_address, self.sockets, self.listener = address, target_address, [], None
        self.open()

    def open(self):
        self.listener = socket.create_server(split_address(self.address))
        threading.Thread(target=self.accept_connections, args=(self.listener,), daemon=True).start()

    def accept_connections(self, listener):
        with contextlib.suppress(OSError):
            while True:
                client, _ = listener.accept()
                try:
                    server = socket.create_connection(split_address(self.target_address))
                except OSError:
                    client.close()
                    continue
                self.sockets += [client, server]
                for source, target in [(client, server), (server, client)]:
                    source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self.copy_bytes, args=(source, target), daemon=True).start()

    @staticmethod
    def copy_bytes(source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18):
                target.sendall(data)
        for stream in (source, target):
            with contextlib.suppress(OSError):
                stream.shutdown(socket.SHUT_RDWR)

    def close(self):
        for stream in [self.listener, *self.sockets]:
            with contextlib.suppress(OSError):
                stream.shutdown(socket.SHUT_RDWR)
            stream.close()
        self.sockets = []


class Group:
    def __init__(self):
        self.root = tempfile.mkdtemp(prefix="handoff-group-")
        self.host = f"127.{random.randrange(1, 255)}.{random.randrange(1, 255)}.{random.randrange(1, 255)}"
        self.unused_ports = random.sample(PORT_RANGE, len(PORT_RANGE))
        self.addresses = [self.allocate_address() for _ in MEMBERS]
        self.processes, self.all_processes = {}, []
        self.access_path = self.get_path("access")
        self.run_command(
            "access", "create", *(f"--scheduler={address}" for address in self.addresses), "--output", self.access_path
        )

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.all_processes:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        if os.environ.get("KEEP_DIRECTORY"):
            print("kept", self.root, file=sys.stderr)
        else:
            wait_until(lambda: shutil.rmtree(self.root, ignore_errors=True) or not os.path.exists(self.root), 5)

    def allocate_address(self):
        while True:
            port = self.unused_ports.pop()
            with contextlib.suppress(OSError), socket.create_server((self.host, port)):
                return f"{self.host}:{port}"

    def get_path(self, name):
        return os.path.join(self.root, name)

    def write_file(self, name, text):
        with open(self.get_path(name), "w") as stream:
            stream.write(text)
        return self.get_path(name)

    def write_access_file(self, name, addresses):
        """Writes an access file with the group's secret."""
        self.run_command(
            "access",
            "create",
            *(f"--scheduler={address}" for address in addresses),
            "--secret-from",
            self.access_path,
            "--output",
            self.get_path(name),
        )
        return self.get_path(name)

    def start_process(self, name, *arguments, access_path=None, wrapper=()):
        with open(self.get_path(f"{name}.log"), "a") as log:
            process = subprocess.Popen(
                [*wrapper, BINARY, *map(str, arguments)],
                cwd=self.root,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=dict(os.environ, HANDOFF_ACCESS=access_path or self.access_path),
                start_new_session=True,
            )
        self.processes[name] = process
        self.all_processes.append(process)
        return process

    def start_member(self, index, *options, **keywords):
        http_options = [] if "--http" in options else ["--http", "off"]
        return self.start_process(
            f"member{index}",
            "scheduler",
            "--state-directory",
            self.get_state_directory(index),
            "--listen",
            self.addresses[index],
            *http_options,
            *options,
            **keywords,
        )

    def start_worker(self, name, *options, **keywords):
        return self.start_process(
            name,
            "worker",
            "--name",
            name,
            "--directory",
            self.get_path(name),
            "--cpus",
            2,
            "--disk-limit",
            "1GiB",
            "--listen",
            self.allocate_address(),
            *options,
            **keywords,
        )

    def get_state_directory(self, index):
        return self.get_path(f"state{index}")

    def get_member(self, index):
        return self.processes[f"member{index}"]

    def stop_member(self, index, signal_number=signal.SIGTERM):
        self.get_member(index).send_signal(signal_number)
        return self.get_member(index).wait(30)

    def read_log(self, name):
        with open(self.get_path(f"{name}.log")) as log:
            return log.read().replace(self.root + "/", "")

    def read_last_line(self, name):
        return self.read_log(name).strip().split("\n")[-1]

    def run_command(self, *arguments, timeout_seconds=70):
        """Returns a CompletedProcess with `elapsed_seconds`. Its returncode is None after `timeout_seconds`."""
        start = time.monotonic()
        try:
            result = subprocess.run(
                [BINARY, *map(str, arguments)],
                cwd=self.root,
                env=dict(os.environ, HANDOFF_ACCESS=self.access_path),
                stdin=subprocess.DEVNULL,
                capture_output=True,
                text=True,
                timeout=timeout_seconds,
            )
        except subprocess.TimeoutExpired as error:
            result = subprocess.CompletedProcess(arguments, None, "", (error.stderr or b"").decode())
        result.elapsed_seconds = time.monotonic() - start
        return result

    def query_json(self, *arguments, timeout_seconds=70):
        return json.loads(self.run_command(*arguments, "--json", timeout_seconds=timeout_seconds).stdout or "null")

    def get_states(self):
        return [row["state"] for row in self.query_json("schedulers") or []]

    def wait_for_complete_group(self, timeout_seconds=40):
        """Waits for one leader and two followers, and returns the leader's index."""

        def get_complete_states():
            states = self.get_states()
            return states if sorted(states) == ["follower", "follower", "leader"] else None

        states = wait_until(get_complete_states, timeout_seconds)
        if not states:
            abort_setup(f"states={self.get_states()} after {timeout_seconds} s, expected one leader and two followers")
        return states.index("leader")

    def wait_for_workers(self, worker_count):
        if not wait_until(
            lambda: sum(row["state"] == "active" for row in self.query_json("workers") or []) == worker_count, 30
        ):
            abort_setup(f"expected worker_count={worker_count} active workers within 30 s")
