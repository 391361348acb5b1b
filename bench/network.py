"""Gives each worker a network namespace behind a rate-limited link. Requires the namespaces of isolation.py.

The caller's namespace routes between the workers and hosts the scheduler. A bridge would need one neighbour entry per
pair of workers, and the kernel's limit of 1,024 entries is shared by all namespaces.
"""

from __future__ import annotations

import ipaddress
import subprocess
from pathlib import Path

SUBNET = ipaddress.ip_network("198.18.0.0/15")  # Reserved for benchmarks by RFC 2544.
SCHEDULER_HOST = str(SUBNET[1])
MTU_BYTES = 9000
# The burst exceeds a 64 KiB offloaded segment, so that tbf does not split those.
QUEUE_OPTIONS = "burst 256k latency 20ms"


def get_worker_host(index: int) -> str:
    return str(SUBNET[4 * index + 6])


def get_command_prefix(index: int) -> list[str]:
    return ["nsenter", f"--net=/run/netns/worker{index}"]


def create_links(bytes_per_second: list[float]) -> None:
    """Creates one namespace per element of `bytes_per_second`, which limits each direction of its link."""
    commands = [f"ip address add {SCHEDULER_HOST}/32 dev lo"]
    for index, rate in enumerate(bytes_per_second):
        name, gateway = f"worker{index}", SUBNET[4 * index + 5]
        queue = f"root tbf rate {int(8 * rate)}bit {QUEUE_OPTIONS}"
        commands += [
            f"ip netns add {name}",
            f"ip link add {name} mtu {MTU_BYTES} up type veth peer name eth0 mtu {MTU_BYTES} netns {name}",
            f"ip address add {gateway}/30 dev {name}",
            f"tc qdisc add dev {name} {queue}",
            f"ip -n {name} address add {get_worker_host(index)}/30 dev eth0",
            f"ip -n {name} link set lo up",
            f"ip -n {name} link set eth0 up",
            f"ip -n {name} route add {SUBNET} via {gateway}",
            f"tc -n {name} qdisc add dev eth0 {queue}",
        ]
    subprocess.run(["sh", "-e"], input="\n".join(commands), text=True, check=True)
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")


def read_received_bytes(interface: str) -> int:
    """Returns the receive counter of `interface`. For "workerN" that is what worker N has sent."""
    rows = (line.partition(":") for line in Path("/proc/self/net/dev").read_text().splitlines())
    return next(int(counters.split()[0]) for name, _, counters in rows if name.strip() == interface)
