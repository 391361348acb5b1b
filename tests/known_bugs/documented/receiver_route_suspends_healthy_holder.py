"""If one of two workers has no route to the other, but reaches its own port, the healthy holder is blamed first.

A routing rule for the receiver's user rejects the holder's address. With --control, there is no such rule.

Requires: ip setpriv
"""

import ctypes
import shutil
import subprocess

from scenario import BINARY, IS_CONTROL, make_task, run_scenario, wait_until

RECEIVER_USER_ID = 65534
HOLDER_HOST = "127.0.0.2"


def configure_private_network():
    clone_newnet = 0x40000000
    assert ctypes.CDLL(None).unshare(clone_newnet) == 0, "a network namespace needs CAP_SYS_ADMIN"
    commands = ["link set lo up", "rule add priority 2 lookup local", "rule delete priority 0"]
    if not IS_CONTROL:
        commands += [f"rule add priority 1 uidrange {RECEIVER_USER_ID}-{RECEIVER_USER_ID} to {HOLDER_HOST} prohibit"]
    for command in commands:
        subprocess.run(["ip", *command.split()], check=True)


def start_receiver(cluster):
    """Gives the receiver's user copies of the binary and of the access file, because it may not read the originals."""
    cluster.directory.chmod(0o1777)
    binary = shutil.copy(BINARY, cluster.directory / "handoff")
    access_file = shutil.copy(cluster.access_file, cluster.directory / "receiver.access")
    shutil.chown(access_file, RECEIVER_USER_ID)
    setpriv = ["setpriv", "--reuid", RECEIVER_USER_ID, "--regid", RECEIVER_USER_ID, "--clear-groups"]
    cluster.launchers["receiver"] = [*setpriv, "sh", "-c", 'cd /; shift; exec "$0" "$@"', binary]
    cluster.start_worker("--resource", "receiver=1", "--access", access_file, name="receiver")


def show_bug(cluster):
    cluster.start_scheduler("--lease=1s")
    cluster.start_worker("--resource", "holder=1", name="holder", listen_address=f"{HOLDER_HOST}:0")
    start_receiver(cluster)
    producer = make_task("produce", "head -c 1MB /dev/zero > out/x", results=[], resources={"holder": 1})
    consumer = make_task("read", "touch out/x", "produce/x", results=[], resources={"receiver": 1})
    job_id = cluster.submit([producer, consumer])
    wait_until(
        lambda: "gets no tasks" in cluster.read_log("scheduler") or cluster.get_status(job_id)["state"] != "running"
    )
    first_line = next((line for line in cluster.read_log("scheduler").splitlines() if "gets no tasks" in line), "")
    return "holder gets no tasks" in first_line and f"the healthy holder was suspended first: {first_line}"


configure_private_network()
run_scenario(show_bug)
