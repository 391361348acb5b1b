"""C15: one peer that cannot reach a holder makes that holder `unreachable`, and its running task starts again.

The copy that fails is the new second copy of an input file that is stored only for reruns. No relay is tried for it,
although an idle third worker reaches both ends. `--control` leaves out the broken route.
Runs in network namespaces of its own, and needs `unshare`, `nsenter` and `ip`.
"""

import os
import subprocess
import sys

if "HANDOFF_TEST_NAMESPACE" not in os.environ:
    if subprocess.run(["unshare", "-rn", "true"]).returncode != 0:
        sys.exit(2)
    os.environ["HANDOFF_TEST_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "-rn", sys.executable, *sys.argv])

from cluster import BINARY, IS_CONTROL, Cluster, exit_with_verdict, holds_within, wait_until


def run_shell(text):
    subprocess.run(["sh", "-ec", text], check=True)


def start_worker(name, address, *options, prefix=()):
    arguments = ["worker", "--directory", cluster.directory / name, "--name", name, "--listen", f"{address}:0"]
    with open(cluster.directory / f"{name}.log", "ab") as log:
        command = [*prefix, BINARY, *map(str, arguments), "--cpus", "1", "--zone", "one", *options]
        cluster.workers[name] = subprocess.Popen(command, env=cluster.environment, stdout=log, stderr=log)
    cluster.processes.append(cluster.workers[name])
    cluster.wait_for_workers(name)


def list_file_holders():
    objects = cluster.query_json("objects", job_id)
    return next(entry["holders"] for entry in objects if entry["name"] == "files/reference")


run_shell("ip link set lo up")
with Cluster(["--lease", "2s"]) as cluster:
    namespace = subprocess.Popen(["unshare", "-n", "sleep", "120"])
    cluster.processes.append(namespace)
    wait_until(lambda: os.readlink(f"/proc/{namespace.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5, "unshare")
    enter = f"nsenter -t {namespace.pid} -n"
    run_shell(f"""
        ip link add outer type veth peer name inner netns {namespace.pid}
        ip addr add 10.9.0.1/24 dev outer; ip addr add 10.9.0.2/24 dev outer; ip link set outer up
        {enter} ip addr add 10.9.0.3/24 dev inner; {enter} ip link set inner up; {enter} ip link set lo up
    """)
    if not IS_CONTROL:
        run_shell(f"{enter} ip route add unreachable 10.9.0.2")
    access = cluster.directory / "access"
    access.unlink()
    cluster.run_command("access", "create", "--scheduler", "10.9.0.1:10000", "--output", access).check_returncode()
    cluster.start_scheduler()
    start_worker("holder", "10.9.0.2", "--disk-limit", "1G", "--resource", "gpu=1")
    start_worker("victim", "10.9.0.1", "--disk-limit", "1G")
    cluster.write_file("reference", "ACGT" * 1000)
    job = cluster.write_file(
        "job.toml",
        f"""
[files]
reference = "reference"

[tasks.index]
inputs = ["files/reference"]
outputs = ["index"]
resources = {{ gpu = 1 }}
command = "wc -c < in/files/reference > out/index"

[tasks.align]
inputs = ["index/index"]
resources = {{ gpu = 1 }}
command = "echo start >> {cluster.directory}/starts; {cluster.make_barrier_command("release")}"
""",
    )
    job_id = cluster.query_json("submit", job)["id"]
    wait_until(lambda: cluster.count_lines("starts") == 1, 20, "the start of align")
    start_worker("third", "10.9.0.1", "--disk-limit", "1G")
    # The largest disk gets the new copy.
    start_worker("peer", "10.9.0.3", "--disk-limit", "2G", prefix=enter.split())
    cluster.kill_worker("victim")
    is_excluded = holds_within(lambda: cluster.get_worker_states()["holder"] == "unreachable", 12)
    holds_within(lambda: cluster.count_lines("starts") > 1, 8 if is_excluded else 0.1)
    print(cluster.run_command("objects", job_id).stdout, cluster.format_events(job_id), sep="")
    print("".join(line for line in cluster.read_log("scheduler").splitlines(True) if "no tasks" in line))
    exit_with_verdict(
        is_excluded,
        f"holder was excluded, and align has started {cluster.count_lines('starts')} times",
        f"align has started once, and the file has the holders {list_file_holders()}",
    )
