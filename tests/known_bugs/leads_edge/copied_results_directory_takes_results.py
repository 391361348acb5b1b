"""`collect` into a copy of a running job's results directory is accepted, and takes the job's remaining results.

After the first result, `run` is interrupted and `out` is copied to `copy`, which is then collected and deleted. A
`collect` into `out` cannot get the results any more. With --control, `copy` lacks the metadata directory.
"""

import shutil
import signal
import time

from harness import IS_CONTROL, Cluster, read_results, run_scenario, wait_until

RESULT_COUNT = 4
JOB = """
axes.index = %d
[tasks.step]
for = ["index"]
outputs = ["value"]
results = ["value"]
command = '[ "$index" = 0 ] || until [ -e "%s" ]; do sleep 0.1; done; echo "$index" > out/value'
"""


def check_collect():
    with Cluster(worker_count=1) as cluster:
        cluster.write_file("job.toml", JOB % (RESULT_COUNT, cluster.directory / "gate"))
        run = cluster.start_process("run", "run", "job.toml", "--results", "out")
        wait_until((cluster.directory / "out/step/0/value").exists, "the first result is delivered")
        time.sleep(0.5)
        run.send_signal(signal.SIGINT)
        run.wait(10)
        shutil.copytree(
            cluster.directory / "out",
            cluster.directory / "copy",
            ignore=shutil.ignore_patterns(".handoff") if IS_CONTROL else None,
        )
        cluster.write_file("gate", "")
        copy_exit_code = cluster.run_command("collect", 1, "--results", "copy").returncode
        shutil.rmtree(cluster.directory / "copy")
        own_exit_code = cluster.run_command("collect", 1, "--results", "out").returncode
        if (own_count := len(read_results(cluster, "out"))) != RESULT_COUNT:
            return (
                f"collect into the copy exited with {copy_exit_code}; collect into the job's directory then exited "
                f"with {own_exit_code}, and that has {own_count} of {RESULT_COUNT} results"
            )


run_scenario(check_collect)
