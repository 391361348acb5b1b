"""C11: a machine whose disk is over half full gets no copy of a large file that was saved during its reboot.

Both copies stay on one machine, whose loss fails the job. In the control the disk is 30% full, not 60%. The worker
`remote` gets a boot id of its own in a mount namespace, as on a second machine, which needs `unshare`.
"""

import subprocess
import time
import uuid

from cluster import BINARY, IS_CONTROL, Cluster, exit_with_verdict, find_free_port


def start_remote_worker():
    mount = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
    command = ["unshare", "-rm", "sh", "-c", mount, boot_id_path, BINARY, "worker", "--name", "remote", "--cpus", "1"]
    command += ["--directory", cluster.directory / "remote", "--listen", f"127.0.0.1:{find_free_port()}"]
    command += ["--disk-limit", "100MiB", "--resource", "remote=1"]
    with open(cluster.directory / "remote.log", "ab") as log:
        cluster.workers["remote"] = subprocess.Popen(command, env=cluster.environment, stdout=log, stderr=log)
    cluster.processes.append(cluster.workers["remote"])
    cluster.wait_for_workers("remote")


with Cluster(["--lease", "3s", "--missing-input-timeout", "3s"]) as cluster:
    boot_id_path = cluster.write_file("boot_id", f"{uuid.uuid4()}\n")
    cluster.start_scheduler()
    start_remote_worker()
    other_file = cluster.write_file(
        "other.toml",
        f"""
[tasks.write]
outputs = ["x"]
results = ["x"]
disk = "61MiB"
resources = {{ remote = 1 }}
command = "head -c {30 if IS_CONTROL else 60}M /dev/zero > out/x"
""",
    )
    cluster.run_command("submit", other_file)
    cluster.wait_for_task_state(1, "write", "finished")
    cluster.kill_worker("remote")
    for name in ("local1", "local2"):
        cluster.start_worker(name, "--cpus", "1", "--disk-limit", "100MiB")
    cluster.wait_for_workers("local1", "local2")
    cluster.write_file("reference", "ACGT" * 2_500_000)
    job_file = cluster.write_file(
        "job.toml",
        """
[files]
reference = "reference"

[tasks.align]
inputs = ["files/reference"]
resources = { gpu = 1 }
command = "true"
""",
    )
    assert cluster.run_command("submit", job_file).returncode == 0
    start_remote_worker()
    time.sleep(10)
    print(cluster.run_command("objects", 2).stdout, cluster.run_command("workers").stdout, cluster.format_events(1))
    cluster.kill_worker("local1")
    cluster.kill_worker("local2")
    cluster.start_worker("replacement", "--cpus", "1", "--resource", "gpu=1")
    status = cluster.wait_for_job_end(2, 30)
exit_with_verdict(status["state"] != "finished", f"one lost machine failed the job: {status['errors']}", "job finished")
