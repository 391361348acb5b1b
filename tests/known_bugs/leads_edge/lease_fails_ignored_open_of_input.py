"""The worker's file lease makes a task's non-blocking open of its input fail, and the task's result is saved.

`find -exec ... ;` ignores the exit code of `truncate`. With hard links, which a `wrapper` selects, the open fails with
EAGAIN, so the task delivers other bytes than with an overlay or copies. With --control, the step has copy_inputs.
"""

from harness import IS_CONTROL, Cluster, require_exit_code, run_scenario

JOB = """
[tasks.generate]
outputs = ["reads"]
command = 'head -c 4000000 /dev/urandom > out/reads'

[tasks.subsample]
inputs = ["generate/reads"]
outputs = ["size"]
results = ["size"]
wrapper = ["env"]
copy_inputs = %s
keep_logs = true
command = 'find in -type f -exec truncate --size 1000 {} ";"; wc -c < in/generate/reads > out/size'
"""


def check_result():
    with Cluster(worker_count=1, worker_options=["--disk-limit", "4G"]) as cluster:
        cluster.write_file("job.toml", JOB % ("true" if IS_CONTROL else "false"))
        require_exit_code(cluster.run_command("run", "job.toml", "--results", "out"), 0)
        if (size := cluster.read_file("out/subsample/size").strip()) != "1000":
            return (
                f"run exited with 0, and the size is {size} instead of 1000; stderr has "
                f"{cluster.read_file('out/subsample/stderr.log')!r}"
            )


run_scenario(check_result)
