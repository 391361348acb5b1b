"""A FaultCluster with a group of three schedulers, each of whose links passes through a proxy."""

import contextlib
import itertools
import random
import signal
import time
from collections.abc import Iterator
from pathlib import Path

from fault_cluster import FaultCluster
from group_harness import MEMBERS, Group
from harness import Argument, wait_until
from history import MEMBER_PREFIX, SCHEDULER
from monitor import measure_process
from proxy import Proxy

MEMBER_FAULT_KINDS = ("kill", "wipe", "revert", "hang", "both", "inbound", "outbound", "members", "kill-all")


def get_port(address: str) -> int:
    return int(address.rpartition(":")[2])


class GroupCluster(FaultCluster):
    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self.group = group = Group(self)
        self.public_links = [self._create_proxy(index) for index in MEMBERS]  # From workers and clients.
        self.member_links = {pair: self._create_proxy(pair[1]) for pair in itertools.permutations(MEMBERS, 2)}
        self._old_directories: dict[int, Path] = {}
        for index in MEMBERS:
            group.access_files[index] = directory / f"member-{index}.access"
            addresses = [self.member_links[index, peer].address for peer in MEMBERS if peer != index]
            addresses.insert(index, group.addresses[index])
            group.write_access_file(group.access_files[index], addresses)
        group.write_access_file(self.access_file, [link.address for link in self.public_links])

    def _create_proxy(self, index: int) -> Proxy:
        proxy = Proxy(get_port(self.group.addresses[index]))
        self._resources.callback(proxy.close)
        return proxy

    def create_control_link(self, name: str) -> Path:
        path = self.directory / f"{name}.access"
        if name not in self.control_links:
            link = self.control_links[name] = Proxy(*(get_port(link.address) for link in self.public_links))
            self._resources.callback(link.close)
            self.group.write_access_file(path, link.addresses)
        return path

    def pin_to_member(self, index: int) -> Path:
        """Returns an access file for a process that talks to this member, whether it leads or not."""
        path = self.directory / f"{MEMBER_PREFIX}{index}.pinned"
        self.group.write_access_file(path, [self.group.addresses[index]])
        return path

    def start_scheduler(self, *arguments: Argument) -> None:
        self.group.arguments = arguments
        self.group.start_members()
        self.group.wait_for_all_members()

    def measure_schedulers(self) -> dict[str, dict[str, int]]:
        return {
            f"{MEMBER_PREFIX}{index}": measure_process(process.pid, self.group.directories[index])
            for index, process in dict(self.group.processes).items()
        }

    @contextlib.contextmanager
    def partition_member(self, index: int, direction: str = "both") -> Iterator[None]:
        """Like partition_worker. With `members`, workers and clients still reach the member."""
        links = [link for pair, link in self.member_links.items() if index in pair]
        links += [self.public_links[index]] if direction != "members" else []
        outgoing = [self.member_links[index, peer] for peer in MEMBERS if peer != index]
        for link in links:
            sent, received = (link.to_server, link.to_client) if link in outgoing else (link.to_client, link.to_server)
            sent.is_held, received.is_held = direction != "inbound", direction != "outbound"
        yield
        for link in links:
            link.release()

    @contextlib.contextmanager
    def break_member(self, kind: str, index: int) -> Iterator[None]:
        """Applies one of MEMBER_FAULT_KINDS. With `kill-all`, that member returns with an old or an empty disk."""
        group = self.group
        if kind == "hang":
            group.processes[index].send_signal(signal.SIGSTOP)
            yield
            group.processes[index].send_signal(signal.SIGCONT)
        elif kind in ("both", "inbound", "outbound", "members"):
            with self.partition_member(index, kind):
                yield
        else:
            indexes = MEMBERS if kind == "kill-all" else [index]
            group.kill_members(*indexes)
            yield
            if kind != "kill":
                group.replace_directory(index, None if kind == "wipe" else self._old_directories.pop(index, None))
            else:
                self._old_directories[index] = group.save_directory(index)
            group.start_members(*indexes)

    def inject_member_fault(self, generator: random.Random, seconds: float) -> None:
        """A fault of a follower is not recorded, so it excuses nothing. That of a leader ends with the failover."""
        leader, follower, _ = self.group.wait_for_all_members()
        kind, index = generator.choice(MEMBER_FAULT_KINDS), generator.choice([leader, leader, follower])
        if index == leader or kind == "kill-all":
            self.begin_fault("kill" if kind in ("kill", "wipe", "revert", "kill-all") else "hang", SCHEDULER)
        with self.break_member(kind, index):
            deadline = time.monotonic() + seconds
            while time.monotonic() < deadline:
                states = self.group.get_states()
                if any(state == "leader" and other != index for other, state in enumerate(states)):
                    self.end_fault(SCHEDULER)
                time.sleep(0.1)
        wait_until(lambda: self.run("jobs", exit_code=None).returncode == 0, "a leader answers")
        self.end_fault(SCHEDULER)
        self.group.wait_for_all_members()
