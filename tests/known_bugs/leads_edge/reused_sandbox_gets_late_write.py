"""The path of a finished attempt's sandbox is reused, so a late write of an outside service reaches another task.

`submit` gives its working directory to a service, which this script stands for, and exits at once. The service writes
out/report there later, when the directory belongs to the task `report`. With
--control, `submit` runs for more than a second, so that its sandbox is not reused.
"""

import contextlib
from pathlib import Path

from harness import IS_CONTROL, Cluster, run_scenario, wait_until

JOB = """
[tasks.submit]
outputs = ["ticket"]
command = 'sleep %s; pwd > "%s/request"; touch out/ticket'

[tasks.other]
inputs = ["submit/ticket"]
outputs = ["other"]
command = 'touch out/other'

[tasks.report]
inputs = ["other/other"]
outputs = ["report"]
results = ["report"]
command = 'touch "%s/started"; sleep 1.5; echo "line of task report" >> out/report'
"""


def check_sandbox():
    with Cluster(worker_count=1) as cluster:
        cluster.write_file("job.toml", JOB % (1.2 if IS_CONTROL else 0, cluster.directory, cluster.directory))
        run = cluster.start_process("run", "run", "job.toml", "--results", "out")
        wait_until((cluster.directory / "started").exists, "the last task has started")
        with contextlib.suppress(FileNotFoundError):
            Path(cluster.read_file("request").strip(), "out/report").write_text("line for task submit\n")
        run.wait(60)
        if (text := cluster.read_file("out/report/report")) != "line of task report\n":
            return f"run exited with {run.returncode}, and the result of task report is {text!r}"


run_scenario(check_sandbox)
