"""Peers that download from a relay whose disk is blocked do not turn to the healthy holder after 5 s.

One worker's file system is frozen before it downloads an object of 1 MiB (--size=6M for another size). Six healthy
workers then need that object.
--control: the file system is not frozen.
Requires root, for a loop device and fsfreeze.

Duration: 70 s
"""

import subprocess
import sys
import time

from transfer_cluster import IS_CONTROL, Cluster, mount_disk, report_verdict, wait_until

PEER_COUNT = 6
MAX_DELAY_SECONDS = 20


def main():
    size = next((argument.split("=")[1] for argument in sys.argv if argument.startswith("--size=")), "1M")
    with Cluster() as cluster:
        disk = mount_disk(cluster, "disk", 1 << 30)
        cluster.start_worker("holder", "--resource", "holder=1")
        cluster.start_worker("relay", "--directory", disk / "relay", "--resource", "relay=1")
        cluster.wait_for_workers(2)
        gate = cluster.directory / "gate"
        tasks = [
            {
                "name": "producer",
                "outputs": ["o"],
                "resources": {"holder": 1},
                "command": f"until [ -e {gate} ]; do sleep 0.05; done; head -c {size} /dev/urandom > out/o",
            }
        ]
        names = [f"peer{index}" for index in range(PEER_COUNT)]
        tasks += [
            {
                "name": name,
                "inputs": ["producer/o"],
                "resources": {name: 1},
                "command": f"touch {cluster.directory}/{name}.started",
            }
            for name in ["relay", *names]
        ]
        cluster.run_command("submit", cluster.write_job(tasks)).check_returncode()
        time.sleep(1)
        if not IS_CONTROL:
            subprocess.run(["fsfreeze", "--freeze", disk], check=True)
            cluster.cleanup.callback(subprocess.run, ["fsfreeze", "--unfreeze", disk])
        gate.touch()
        time.sleep(2)
        for name in names:
            cluster.start_worker(name, "--resource", f"{name}=1")
        cluster.wait_for_workers(2 + PEER_COUNT)
        start_time = time.time()
        paths = [cluster.directory / f"{name}.started" for name in names]
        wait_until(lambda: all(path.exists() for path in paths), 110)
        delays = [
            round(max(0.0, path.stat().st_mtime - start_time), 1) if path.exists() else float("inf") for path in paths
        ]
        print(*[line for line in cluster.read_log("scheduler").splitlines() if "worker relay" in line], sep="\n")
    return report_verdict(max(delays) > MAX_DELAY_SECONDS, f"the tasks on healthy peers started after {delays} s")


if __name__ == "__main__":
    sys.exit(main())
