"""A job with a store never finishes, because one worker's file system has become read-only.

The healthy worker must spill to the store to make space. With --control, the faulty worker is killed instead.

Requires: mkfs.ext4 /dev/loop-control
Duration: 40 s
"""

from disk_support import start_read_only_worker
from scenario import make_task, run_scenario, wait_for_job_end


def show_bug(cluster):
    cluster.start_scheduler("--lease=1s")
    cluster.start_worker("--disk-limit=50MiB", name="healthy", cpus=1)
    start_read_only_worker(cluster, "--disk-limit=50MiB")
    # Each stage reads its predecessor, and the final tasks read all four outputs of 15 MiB one after another.
    job = [{"store": f"file://{cluster.directory}/store"}, make_task("start", "echo > out/x", results=[], retries=2)]
    for index in range(4):
        command, previous = "head -c 15M /dev/urandom > out/x", f"{job[-1]['name']}/x"
        job.append(make_task(f"align{index}", command, previous, disk="16MiB", results=[], retries=2))
    for index in range(4):
        inputs = [f"{job[-1]['name']}/x", f"align{index}/x"]
        job.append(make_task(f"call{index}", f"md5sum in/align{index}/x > out/x", *inputs, disk="1MiB", retries=2))
    status = wait_for_job_end(cluster, cluster.submit(job, "--results", cluster.directory / "results"), 35)
    if status["state"] != "finished":
        return f"after 35 leases: state={status['state']} bytes_spilled={status['bytes_spilled']} {status['notes']}"


run_scenario(show_bug)
