"""Runs a group of three schedulers for a Cluster, on loopback."""

import re
import shlex
import shutil
import subprocess
from pathlib import Path

from harness import Argument, Cluster, wait_until

MEMBERS = range(3)


class Group:
    """Member 0 has the address and the state directory of the cluster's single scheduler."""

    def __init__(self, cluster: Cluster, *arguments: Argument) -> None:
        self.cluster = cluster
        self.arguments = arguments
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.log_offsets: dict[int, int] = {}  # Where the log of each member's present process starts.
        self.access_files = [cluster.access_file for _ in MEMBERS]
        self.directories = [cluster.state_directory, *(cluster.directory / f"member-{index}" for index in MEMBERS[1:])]
        self.addresses = [cluster.address, *(cluster.reserve_address() for _ in MEMBERS[1:])]
        self.write_access_file(cluster.access_file, self.addresses)

    def write_access_file(self, path: Path, addresses: list[str]) -> None:
        options = [f"--scheduler={address}" for address in addresses]
        self.cluster.run("access", "create", *options, "--secret-from", self.cluster.access_file, "--output", path)

    def start_members(self, *indexes: int) -> None:
        for index in indexes or MEMBERS:
            options: list[Argument] = ["--state-directory", self.directories[index], "--listen", self.addresses[index]]
            options += [
                "--access",
                self.access_files[index],
                *self.cluster.default_scheduler_arguments,
                *self.arguments,
            ]
            self.spawn_member(index, "scheduler", *options)

    def spawn_member(self, index: int, *arguments: Argument) -> None:
        name = f"member-{index}"
        self.log_offsets[index] = len(self.cluster.read_log(name)) if index in self.log_offsets else 0
        self.processes[index] = self.cluster.scheduler = self.cluster.spawn(name, *arguments)

    def confirm_journal(self, index: int) -> None:
        """Expects the members to wait, and restarts member `index` with the command that it logs for its journal."""

        def find_commands() -> list[str]:
            log = self.cluster.read_log(f"member-{index}")[self.log_offsets[index] :]
            return re.findall(rf"member {index + 1} has generation=.*\n +(.* --confirm-journal \w+)\n", log)

        command = wait_until(find_commands, "the members wait for --confirm-journal")[-1]
        assert self.get_states() == ["catching-up"] * len(MEMBERS)
        self.kill_members(index)
        self.spawn_member(index, *shlex.split(command)[1:])

    def kill_members(self, *indexes: int) -> None:
        processes = [self.processes.pop(index) for index in indexes or MEMBERS]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()
        self.cluster.scheduler = next(iter(self.processes.values()), None)

    def get_states(self) -> list[str]:
        for index, process in self.processes.items():
            assert process.poll() is None, self.cluster.read_log(f"member-{index}")
        return [row["state"] for row in self.cluster.get_json("schedulers")]

    def wait_for_leader(self, excluded: int | None = None) -> int:
        def find_leaders() -> list[int]:
            return [index for index, state in enumerate(self.get_states()) if state == "leader" and index != excluded]

        return wait_until(find_leaders, f"a member other than {excluded} leads")[0]

    def wait_for_all_members(self) -> tuple[int, int, int]:
        """Returns the leader and then the followers, once no member is unreachable or catching up."""

        def find_complete_states() -> list[str]:
            states = self.get_states()
            return states if sorted(states) == ["follower", "follower", "leader"] else []

        leader = wait_until(find_complete_states, "one member leads and two follow").index("leader")
        return leader, (leader + 1) % len(MEMBERS), (leader + 2) % len(MEMBERS)

    def save_directory(self, index: int) -> Path:
        """Returns a copy of the state directory of a member that does not run."""
        copy = self.directories[index].with_suffix(".old")
        shutil.rmtree(copy, ignore_errors=True)
        return Path(shutil.copytree(self.directories[index], copy, ignore=shutil.ignore_patterns("group-etcd")))

    def replace_directory(self, index: int, copy: Path | None) -> None:
        """Without `copy`, the member returns with an empty disk."""
        shutil.rmtree(self.directories[index])
        if copy:
            copy.rename(self.directories[index])
