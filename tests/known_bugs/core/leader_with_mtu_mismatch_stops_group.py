"""A group stops all work for as long as its leader's switch port drops packets above 1,500 bytes.

All machines have MTU 9000. The two followers and all workers are healthy and connected. The fault begins during a job.
With --control, the leader's port drops every packet, and another member takes over.

Requires: ip tc nsenter
Duration: 50 s
"""

import json
import subprocess
import time
from pathlib import Path

from scenario import (
    IS_CONTROL,
    count_lines,
    exit_stack,
    holds_within,
    make_task,
    make_wait_command,
    run_scenario,
    wait_until,
)

MEMBER_INDEXES, WORKER_INDEXES = (1, 2, 3), (4, 5)


def run_shell(command):
    subprocess.run(command, shell=True, check=True)


def create_machine(index):
    """Creates a network namespace with the address 10.77.INDEX.2, routed through this one. Returns its launcher."""
    holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
    exit_stack.callback(holder.kill)
    holder.stdout.readline()
    launcher = f"nsenter --net=/proc/{holder.pid}/ns/net"
    run_shell(
        f"ip link add name link{index} mtu 9000 type veth peer name eth0 mtu 9000 netns {holder.pid} && "
        f"ip address add 10.77.{index}.1/24 dev link{index} && ip link set link{index} up && "
        f"{launcher} sh -c 'ip link set lo up && ip address add 10.77.{index}.2/24 dev eth0 && "
        f"ip link set eth0 up && ip route add default via 10.77.{index}.1'"
    )
    return launcher


def show_bug(cluster):
    counter, gate, merged = (cluster.directory / name for name in ("counter", "gate", "merged"))
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    launchers = {index: create_machine(index) for index in MEMBER_INDEXES + WORKER_INDEXES}
    cluster.launchers |= {f"machine{index}": launcher.split() for index, launcher in launchers.items()}
    cluster.access_file.unlink()
    addresses = [f"--scheduler=10.77.{index}.2:7070" for index in MEMBER_INDEXES]
    cluster.run("access", "create", *addresses, "--output", cluster.access_file)
    for name in (f"machine{index}" for index in MEMBER_INDEXES):
        cluster.spawn(name, "scheduler", "--state-directory", cluster.directory / name, "--http=off")

    def find_leader():
        rows = json.loads(cluster.run("schedulers", "--json", exit_code=None).stdout or "[]")
        states = [row["state"] for row in rows]
        return sorted(states) == ["follower", "follower", "leader"] and MEMBER_INDEXES[states.index("leader")]

    wait_until(find_leader, "the group has a leader and two followers")
    for index in WORKER_INDEXES:
        cluster.start_worker(name=f"machine{index}", cpus=1, listen_address=f"10.77.{index}.2:7100")
    # With 100 outputs, a task's report and its worker's next Hello each exceed 1,500 bytes.
    outputs = [f"part{index}" for index in range(100)]
    command = f"echo >> {counter}; {make_wait_command(gate)}; for i in {{0..99}}; do echo $i > out/part$i; done"
    job = [make_task(name, command, outputs=outputs, results=[]) for name in ("split0", "split1")]
    cluster.submit([*job, make_task("merge", f"touch {merged} out/x", "split0/part0", "split1/part0", results=[])])
    wait_until(lambda: count_lines(counter) >= 2, "both tasks have started")
    time.sleep(1)
    leader = wait_until(find_leader, "the group has a leader and two followers")
    # tbf drops each packet that exceeds `burst`.
    queue = f"root tbf rate 1gbit latency 100ms burst {10 if IS_CONTROL else 1514}"
    run_shell(f"tc qdisc add dev link{leader} {queue} && {launchers[leader]} tc qdisc add dev eth0 {queue}")
    gate.touch()
    if not holds_within(merged.exists, 45):
        return f"the job has not continued within 45 s of the fault at the port of member {leader}"


run_scenario(show_bug)
