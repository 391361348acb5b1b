"""C30: a job that fits waits, without a note, for as long as any task of another job runs anywhere.

The job's peak, run one task at a time, is about 11 MB, and two idle workers have 80 MB each. Its `rerun = "never"`
outputs stay for reruns and fill them. The other job's task runs on a third worker. The control has no such task.
"""

import json

from cluster import IS_CONTROL, Cluster, exit_with_verdict, holds_within

SAMPLE_COUNT = 12


def make_job():
    tasks = []
    for index in range(SAMPLE_COUNT):
        acquire = {"name": f"acquire{index}", "rerun": "never", "command": "head -c 10MB /dev/urandom > out/o"}
        reduce = {"name": f"reduce{index}", "command": f"md5sum in/acquire{index}/o > out/o"}
        tasks.append({**acquire, "outputs": ["o"], "disk": "10MB"})
        tasks.append({**reduce, "outputs": ["o"], "disk": "1K", "inputs": [f"acquire{index}/o"]})
    inputs = [f"reduce{index}/o" for index in range(SAMPLE_COUNT)]
    tasks.append({"name": "join", "inputs": inputs, "disk": "1K", "command": "true"})
    return "".join(json.dumps(task) + "\n" for task in tasks)


with Cluster(["--lease", "1s"]) as cluster:
    cluster.start_scheduler()
    cluster.start_worker("first", "--cpus", "2", "--disk-limit", "80MB")
    cluster.start_worker("second", "--cpus", "2", "--disk-limit", "80MB")
    cluster.start_worker("gpu", "--cpus", "1", "--disk-limit", "5MB", "--resource", "gpu=1")
    cluster.wait_for_workers("first", "second", "gpu")
    command = "true" if IS_CONTROL else cluster.make_barrier_command("release")
    other_job = f'[tasks.train]\ndisk = "1K"\nresources = {{ gpu = 1 }}\ncommand = "{command}"\n'
    assert cluster.run_command("submit", cluster.write_file("other.toml", other_job)).returncode == 0
    cluster.wait_for_task_state(1, "train", "running", "finished")
    assert cluster.run_command("submit", cluster.write_file("job.jsonl", make_job())).returncode == 0
    has_finished = holds_within(lambda: cluster.get_job_state(2) == "finished", 35)
    print(cluster.run_command("workers").stdout, cluster.run_command("status", 2).stdout, sep="")
    cluster.write_file("release", "")
    status = cluster.wait_for_job_end(2, 20)
exit_with_verdict(not has_finished, f"{status['state']} only after the other job's task ended", "the job finished")
