"""C10, C11: released inputs of a job that mirrors fill a machine, so that the job's outputs get no third copy there.

Machine `a` has two workers and machine `b` has one, all with 80 MB. Some outputs and their `rerun = "never"` inputs are
only on `a`, whose loss fails the job. In the control, the disks are large enough that the job does not mirror. Each
worker gets its boot id in a mount namespace of its own.

Duration: 30 s
"""

import json
import subprocess
import time

from cluster import BINARY, IS_CONTROL, Cluster, exit_with_verdict, find_free_port, wait_until

SAMPLE_COUNT = 11


def start_worker_on_machine(cluster, name, machine, *options):
    boot_id_file = cluster.write_file(f"{name}.boot_id", machine)
    script = f'mount --bind {boot_id_file} /proc/sys/kernel/random/boot_id && exec "$@"'
    arguments = ["--directory", cluster.directory / name, "--name", name, "--listen", f"127.0.0.1:{find_free_port()}"]
    command = ["unshare", "-rm", "sh", "-c", script, "sh", BINARY, "worker", *arguments, "--cpus", "1", *options]
    cluster.workers[name] = subprocess.Popen(command, env=cluster.environment, stderr=subprocess.DEVNULL)
    cluster.processes.append(cluster.workers[name])
    cluster.wait_for_workers(name)


def make_job():
    tasks = []
    for index in range(SAMPLE_COUNT):
        acquire = {"name": f"acquire{index}", "rerun": "never", "command": "head -c 10MB /dev/urandom > out/o"}
        reduce = {"name": f"reduce{index}", "command": f"head -c 3MB in/acquire{index}/o > out/o"}
        tasks.append({**acquire, "outputs": ["o"], "disk": "11MB"})
        tasks.append({**reduce, "outputs": ["o"], "disk": "4MB", "inputs": [f"acquire{index}/o"]})
    inputs = [f"reduce{index}/o" for index in range(SAMPLE_COUNT)]
    tasks.append({"name": "join", "inputs": inputs, "resources": {"gpu": 1}, "command": "true"})
    return "".join(json.dumps(task) + "\n" for task in tasks)


with Cluster(["--lease", "3s", "--missing-input-timeout", "3s"]) as cluster:
    cluster.start_scheduler()
    for name in ("a1", "a2"):
        start_worker_on_machine(cluster, name, "a", "--disk-limit", "400MB" if IS_CONTROL else "80MB")
    start_worker_on_machine(cluster, "b", "b", "--disk-limit", "400MB" if IS_CONTROL else "80MB")
    assert cluster.run_command("submit", cluster.write_file("job.jsonl", make_job())).returncode == 0
    wait_until(lambda: cluster.get_task_states(1)["join"] == "ready", 40, "join is ready")
    time.sleep(10)
    print(cluster.run_command("objects", 1).stdout, cluster.run_command("workers").stdout, cluster.format_events(1))
    cluster.kill_worker("a1")
    cluster.kill_worker("a2")
    start_worker_on_machine(cluster, "gpu", "c", "--resource", "gpu=1")
    status = cluster.wait_for_job_end(1, 30)
exit_with_verdict(status["state"] != "finished", f"one lost machine failed the job: {status['errors']}", "job finished")
