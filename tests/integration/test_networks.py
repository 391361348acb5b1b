"""Clusters whose machines are isolated network namespaces, each with its own /etc/hosts."""

import json
import subprocess
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path

import pytest
from harness import BINARY, TIMEOUT_SECONDS, Cluster, read_tree, run_handoff, wait_until

NAMESPACE_COMMAND = ["unshare", "--net", "--mount", "--propagation", "private"]
IPV4_HEAD = ["10.0.0.1"]
DUAL_STACK_HEAD = ["10.0.0.1", "fd00::1"]
SILENT_ADDRESS = "10.0.0.9"  # Packets to it are dropped without an error.


@dataclass
class Machine:
    addresses: list[str]
    head_addresses: list[str]  # What the name "head" resolves to on this machine.
    worker_options: list[str] = field(default_factory=list)
    scheduler_options: list[str] = field(default_factory=list)
    further_hosts: str = ""  # Lines of /etc/hosts.


# The first machine is "head" and runs the scheduler, the last one runs the client, and each one runs a worker.
NETWORKS = {
    "own name is loopback": [Machine(IPV4_HEAD, ["127.0.1.1"]), Machine(["10.0.0.2"], IPV4_HEAD)],
    "own name is IPv6 loopback": [Machine(IPV4_HEAD, ["::1"]), Machine(["10.0.0.2"], IPV4_HEAD)],
    "listen on own loopback name": [
        Machine(IPV4_HEAD, ["127.0.1.1"], ["--listen=head:7072"], ["--listen=head:7070"]),
        Machine(["10.0.0.2"], IPV4_HEAD),
    ],
    "first address is silent": [
        Machine(DUAL_STACK_HEAD, DUAL_STACK_HEAD),
        Machine(["10.0.0.2", "fd00::2"], [SILENT_ADDRESS, "fd00::1"]),
    ],
    "IPv6 only": [Machine(["fd00::1"], ["fd00::1"]), Machine(["fd00::2"], ["fd00::1"])],
    "dual stack with an IPv6-only machine": [
        Machine(DUAL_STACK_HEAD, DUAL_STACK_HEAD),
        Machine(["10.0.0.2", "fd00::2"], DUAL_STACK_HEAD),
        Machine(["fd00::3"], DUAL_STACK_HEAD),
    ],
    "dual stack with an IPv4-only machine": [
        Machine(DUAL_STACK_HEAD, ["fd00::1"]),
        Machine(["10.0.0.2", "fd00::2"], DUAL_STACK_HEAD),
        Machine(["10.0.0.3"], DUAL_STACK_HEAD),
    ],
    "listen on a name with several addresses": [
        Machine(DUAL_STACK_HEAD, [SILENT_ADDRESS, *DUAL_STACK_HEAD], scheduler_options=["--listen=head:7070"]),
        Machine(["fd00::2"], DUAL_STACK_HEAD),
    ],
    "two subnets": [
        Machine(["10.0.0.1", "10.0.1.1"], ["10.0.0.1", "10.0.1.1"]),
        Machine(["10.0.0.2", "10.0.1.2"], ["10.0.0.1", "10.0.1.1"]),
        Machine(["10.0.1.3"], ["10.0.0.1", "10.0.1.1"]),
    ],
}


def run_command(*command: str | Path, input_text: str = "") -> str:
    result = subprocess.run(command, input=input_text, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 0, f"{command}: {result.stderr}"
    return result.stdout


def make_launcher(process_id: int) -> list[str]:
    return ["nsenter", "--net", "--mount", "--root", "--wd", f"--target={process_id}"]


@pytest.fixture
def add_machine(tmp_path: Path) -> Iterator[Callable[[Machine], list[str]]]:
    """Returns a function that attaches a machine to a private bridge, and returns the launcher of its commands."""
    if subprocess.run([*NAMESPACE_COMMAND, "ip", "address", "add", "fd00::1/64", "dev", "lo"]).returncode != 0:
        pytest.skip("needs IPv6, and network and mount namespaces (root with CAP_SYS_ADMIN)")
    with ExitStack() as teardown:

        def create_namespace() -> int:
            command = [*NAMESPACE_COMMAND, "sh", "-c", "echo && exec cat"]
            owner = teardown.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
            assert owner.stdout is not None and owner.stdout.readline()
            return owner.pid

        def configure_network(process_id: int, *commands: str) -> None:
            run_command(*make_launcher(process_id), "ip", "-batch", "-", input_text="\n".join(commands))

        def attach_machine(machine: Machine) -> list[str]:
            owner_id = create_namespace()
            configure_network(bridge_id, f"link add v{owner_id} up master br0 type veth peer eth0 netns {owner_id}")
            prefixes = [f"{address}/64 nodad" if ":" in address else f"{address}/24" for address in machine.addresses]
            configure_network(
                owner_id,
                "link set lo up",
                "link set eth0 up",
                *(f"address add {prefix} dev eth0" for prefix in prefixes),
                f"neighbour add {SILENT_ADDRESS} lladdr 02:00:00:00:00:09 dev eth0",
            )
            hosts = tmp_path / f"hosts-{owner_id}"
            hosts.write_text("".join(f"{address} head\n" for address in machine.head_addresses) + machine.further_hosts)
            run_command(*make_launcher(owner_id), "mount", "--bind", hosts, "/etc/hosts")
            return [*make_launcher(owner_id), "env", "RESOLV_MULTI=on"]

        bridge_id = create_namespace()
        configure_network(bridge_id, "link add br0 up type bridge mcast_snooping 0")
        yield attach_machine


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    """A cluster without processes and without an access file."""
    cluster = Cluster(tmp_path / "cluster")
    cluster.access_file.unlink()
    yield cluster
    cluster.close()


def check_all_to_all_job(cluster: Cluster, machines: list[Machine], launchers: list[list[str]]) -> None:
    """Starts a worker on each machine, and runs a job in which each one reads an output of every other."""
    directory, results = cluster.directory, cluster.directory / "results"
    for index, machine in enumerate(machines):
        name = f"worker-{index}"
        cluster.launchers[name] = [*launchers[index], f"machine={index}"]
        cluster.spawn(
            name, "worker", f"--name={name}", "--cpus=1", f"--directory={directory / name}", *machine.worker_options
        )
    client = [*launchers[-1], str(BINARY), f"--access={cluster.access_file}"]
    wait_until(lambda: subprocess.run([*client, "jobs"], capture_output=True).returncode == 0, "the scheduler answers")
    wait_until(lambda: len(json.loads(run_command(*client, "workers", "--json"))) == len(machines), "all workers join")

    def make_barrier(name: str) -> str:
        """Returns shell text that blocks until every machine runs a task of the array."""
        path = directory / name
        path.mkdir()
        return f"touch {path}/$machine; until [ $(ls {path} | wc -l) = {len(machines)} ]; do sleep 0.02; done"

    indexes = [str(index) for index in range(len(machines))]
    (directory / "prefix").write_text("machine ")
    job = cluster.write_job(f"""
        axes.part = {indexes}
        axes.copy = {indexes}
        files.prefix = "prefix"
        [tasks.scatter]
        for = ["part"]
        inputs = ["files/prefix"]
        outputs = ["line"]
        command = "{make_barrier("scatter")}; (cat in/files/prefix; echo $machine) > out/line"
        [tasks.gather]
        for = ["copy"]
        inputs = ["scatter/line"]
        outputs = ["lines"]
        results = ["lines"]
        command = "{make_barrier("gather")}; sort in/scatter/*/line > out/lines"
    """)
    run_command(*client, "run", job, "--results", results)

    expected_text = "".join(f"machine {index}\n" for index in indexes)
    assert read_tree(results) == {f"gather/{index}/lines": expected_text for index in indexes}
    assert {task["attempt_count"] for task in json.loads(run_command(*client, "tasks", "1", "--json"))} == {1}


@pytest.mark.parametrize("machines", NETWORKS.values(), ids=NETWORKS)
def test_every_worker_reaches_every_other(
    add_machine: Callable[[Machine], list[str]], cluster: Cluster, machines: list[Machine]
) -> None:
    run_handoff("access", "create", "--scheduler=head:7070", "--output", cluster.access_file)
    launchers = [add_machine(machine) for machine in machines]
    cluster.launchers["scheduler"] = [*launchers[0]]
    options = ["--http=off", *machines[0].scheduler_options]
    cluster.spawn("scheduler", "scheduler", "--state-directory", cluster.state_directory, *options)
    check_all_to_all_job(cluster, machines, launchers)


def test_three_schedulers_whose_own_names_are_loopback(
    add_machine: Callable[[Machine], list[str]], cluster: Cluster
) -> None:
    addresses = {"first": "fd00::1", "second": "fd00::2", "third": "fd00::3"}
    run_handoff(
        "access", "create", *(f"--scheduler={name}:7070" for name in addresses), "--output", cluster.access_file
    )
    hosts = "".join(f"{address} {name}\n" for name, address in addresses.items())
    machines = [
        Machine([address], [], further_hosts=hosts.replace(address, "127.0.1.1")) for address in addresses.values()
    ]
    launchers = [add_machine(machine) for machine in machines]
    for name, launcher in zip(addresses, launchers, strict=True):
        cluster.launchers[name] = [*launcher]
        cluster.spawn(name, "scheduler", "--state-directory", cluster.directory / name, f"--listen={name}:7070")
    check_all_to_all_job(cluster, machines, launchers)
