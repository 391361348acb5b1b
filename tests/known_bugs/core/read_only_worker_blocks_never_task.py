"""A `never` task never finishes, because the only worker of the second zone has a read-only file system.

Two healthy machines are in the first zone. With --control, the faulty worker is killed instead, and they protect the
output.

Requires: mkfs.ext4 /dev/loop-control
Duration: 40 s
"""

import uuid

from disk_support import start_read_only_worker
from scenario import make_task, run_scenario, wait_for_job_end


def make_machine_launcher(cluster, name):
    """Returns a launcher that gives a worker its own boot id, so that it counts as another machine."""
    path = cluster.directory / f"{name}.boot_id"
    path.write_text(f"{uuid.uuid4()}\n")
    return ["unshare", "--mount", "sh", "-c", f'mount --bind {path} /proc/sys/kernel/random/boot_id && exec "$@"', "sh"]


def show_bug(cluster):
    cluster.default_scheduler_arguments = []
    cluster.start_scheduler("--lease=1s")
    start_read_only_worker(cluster, "--zone=b")
    for name in ("first", "second"):
        cluster.launchers[name] = make_machine_launcher(cluster, name)
        cluster.start_worker("--zone=a", name=name, cpus=1)
    job = [
        make_task("acquire", "echo reads > out/x", results=[], rerun="never", retries=2),
        make_task("call", "cp in/acquire/x out/x", "acquire/x", retries=2),
    ]
    status = wait_for_job_end(cluster, cluster.submit(job, "--results", cluster.directory / "results"), 35)
    if status["state"] != "finished":
        return f"after 35 leases, the job has state={status['state']} and notes={status['notes']}"


run_scenario(show_bug)
