"""A job fails for space on the first worker of a pool that may start twelve, on which it fits.

Its [files] need two of the disks. The pool starts one worker to receive them and never hears of the shortage, and the
scheduler judges the job by the present workers. With --control, four such workers are started by hand.

Duration: 10 s
"""

import hashlib
import os

from pool_support import make_pool_command, start_pool
from scenario import IS_CONTROL, run_scenario

SAMPLE_COUNT = 6
FILE_BYTES = 10 << 20


def show_bug(cluster):
    cluster.start_scheduler()
    if IS_CONTROL:
        for _ in range(4):
            cluster.start_worker("--disk-limit", "50MiB", "--ephemeral", cpus=1)
    else:
        start_pool(cluster, "pool", 12, make_pool_command(cluster, "--cpus", 1, "--disk-limit", "50MiB"))
    names = [f"reads{index}" for index in range(SAMPLE_COUNT)]
    for name in names:
        (cluster.directory / name).write_bytes(os.urandom(FILE_BYTES))
    job = [
        {"name": "cohort", "files": {name: name for name in names}},
        {"name": "index", "command": "sleep 2; touch out/o", "outputs": ["o"]},
    ]
    for name in names:
        command = f"sleep 1; md5sum < in/files/{name} > out/o"
        inputs = [f"files/{name}", "index/o"]
        job.append({"name": name, "command": command, "inputs": inputs, "outputs": ["o"], "results": ["o"]})
    results = cluster.directory / "results"
    result = cluster.run("run", cluster.write_job(job), "--results", results, exit_code=None)
    if result.returncode != 0:
        errors = [line for line in result.stderr.splitlines() if "fit" in line]
        return f"exit_code={result.returncode}, worker_count={len(cluster.get_json('workers'))}: {errors}"
    for name in names:
        expected = hashlib.md5((cluster.directory / name).read_bytes()).hexdigest()
        if (results / name / "o").read_text().split()[0] != expected:
            return f"the result of {name} is wrong"
    return None


run_scenario(show_bug)
