"""C15: a holder is declared `unreachable` while a third worker is downloading from it, and its outputs count as lost.

One peer has no route to the holder, whose transfers take longer than 1.5 leases. `--control` leaves out the broken
route. Runs in network namespaces of its own, and needs `unshare`, `nsenter` and `ip`.
"""

import os
import socket
import subprocess
import sys
import threading
import time

if "HANDOFF_TEST_NAMESPACE" not in os.environ:
    if subprocess.run(["unshare", "-rn", "true"]).returncode != 0:
        sys.exit(2)
    os.environ["HANDOFF_TEST_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "-rn", sys.executable, *sys.argv])

from cluster import BINARY, IS_CONTROL, Cluster, exit_with_verdict, holds_within, wait_until


def run_shell(text):
    subprocess.run(["sh", "-ec", text], check=True)


def start_worker(name, address, *options, prefix=()):
    arguments = ["worker", "--directory", cluster.directory / name, "--name", name, "--listen", address]
    with open(cluster.directory / f"{name}.log", "ab") as log:
        command = [*prefix, BINARY, *map(str, arguments), "--cpus", "8", "--zone", "one", *options]
        cluster.workers[name] = subprocess.Popen(command, env=cluster.environment, stdout=log, stderr=log)
    cluster.processes.append(cluster.workers[name])
    cluster.wait_for_workers(name)


def forward_bytes(source, destination, is_limited):
    try:
        while data := source.recv(16384):
            if is_limited and not has_full_rate.is_set():
                with link_lock:
                    time.sleep(len(data) / RATE_BYTES_PER_SECOND)
            destination.sendall(data)
    except OSError:
        pass
    for end in (source, destination):
        end.close()


def run_proxy(listener):
    while True:
        peer, _ = listener.accept()
        holder = socket.create_connection(("127.0.0.1", 10002))
        for arguments in [(peer, holder, False), (holder, peer, True)]:
            threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()


RATE_BYTES_PER_SECOND = 500_000
link_lock = threading.Lock()
has_full_rate = threading.Event()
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
    threading.Thread(target=run_proxy, args=(socket.create_server(("10.9.0.2", 10001)),), daemon=True).start()
    start_worker("holder", "127.0.0.1:10002", "--advertise", "10.9.0.2:10001", "--resource", "producer=1")
    start_worker("third", "10.9.0.1:0")
    start_worker("peer", "10.9.0.3:0", "--resource", "consumer=8", prefix=enter.split())
    job = cluster.write_file(
        "job.toml",
        f"""
[axes]
sample = 7

[tasks.produce]
for = ["sample"]
outputs = ["data"]
resources = {{ producer = 1 }}
command = "echo start >> {cluster.directory}/starts; sleep 0.8; head -c 4000000 < <(yes $sample) > out/data"

[tasks.consume]
for = ["sample"]
inputs = ["produce/data"]
resources = {{ consumer = 1 }}
command = "true"
""",
    )
    job_id = cluster.query_json("submit", job)["id"]
    is_excluded = holds_within(lambda: cluster.get_worker_states()["holder"] == "unreachable", 9)
    print(cluster.run_command("workers").stdout)
    has_full_rate.set()
    status = cluster.wait_for_job_end(job_id, 60)
    print(cluster.format_events(job_id))
    message = f"state={status['state']}, and 7 producers have started {cluster.count_lines('starts')} times"
    exit_with_verdict(is_excluded, f"holder was excluded: {message}", message)
