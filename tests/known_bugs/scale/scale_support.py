"""Measures the work of a cluster."""

import os
import re
import urllib.request
from pathlib import Path

from scenario import mount_privately


def start_cluster_in_memory(cluster, worker_count=2):
    """Puts the directories of the scheduler and the workers on a tmpfs, so that their syncs take no time."""
    for name in ("scheduler", *(f"worker-{index}" for index in range(worker_count))):
        (cluster.directory / name).mkdir()
        mount_privately("--types", "tmpfs", "--options", "nr_inodes=0,mode=700", "tmpfs", cluster.directory / name)
    cluster.start_scheduler()
    return [cluster.start_worker() for _ in range(worker_count)]


def read_cpu_seconds(process, is_main_thread_only=False):
    path = f"/proc/{process.pid}/task/{process.pid}/stat" if is_main_thread_only else f"/proc/{process.pid}/stat"
    fields = Path(path).read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def get_metric(cluster, name):
    address = re.match(r"http://[^/]+", (cluster.state_directory / "dashboard-url").read_text())[0]
    token = (cluster.state_directory / "dashboard-token").read_text().strip()
    request = urllib.request.Request(f"{address}/metrics", headers={"Authorization": f"Bearer {token}"})
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return float(re.search(rf"^{name} (.*)", opener.open(request, timeout=90).read().decode(), re.M)[1])
