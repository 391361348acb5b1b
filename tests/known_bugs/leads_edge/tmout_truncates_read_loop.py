"""TMOUT in the worker's environment ends a task's `while read` loop early, and the short output is saved.

With --control, TMOUT is not set.
"""

from harness import IS_CONTROL, Cluster, run_scenario

JOB = """
[tasks.list]
outputs = ["lines"]
results = ["lines"]
command = 'while read -r line; do echo "$line"; done < <(echo 1; sleep 3; echo 2) > out/lines'
"""


def check_loop():
    with Cluster(worker_count=0) as cluster:
        cluster.start_worker("worker-0", environment={} if IS_CONTROL else {"TMOUT": "1"})
        cluster.write_file("job.toml", JOB)
        result = cluster.run_command("run", "job.toml", "--results", "out")
        if result.returncode == 0 and (text := cluster.read_file("out/list/lines")) != "1\n2\n":
            return f"run exited with 0, and the result is {text!r} instead of '1\\n2\\n'"


run_scenario(check_loop)
