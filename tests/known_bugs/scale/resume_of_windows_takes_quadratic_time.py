"""The plan of a resume takes time that grows with the square of the tasks if each result reads two neighbors.

Each `ligate` task reads the outputs of two adjacent `phase` tasks, which are not reproducible. One result is deleted.
The first resume finds that out and fails, as documented. In the second, ResumePlan::select_kept_tasks outdates one more
window per pass over the whole graph. With --control, each `ligate` task reads its own window and the first one.

Duration: 30 s
"""

import os

from scale_support import start_cluster_in_memory
from scenario import IS_CONTROL, mount_privately, run_scenario

WINDOW_COUNT = 3000
MAX_CPU_SECONDS = 0.5
JOB = """
tables = ["windows.csv"]

[tasks.phase]
for = ["window"]
outputs = ["vcf"]
command = "echo $HANDOFF_JOB_ID > out/vcf"

[tasks.ligate]
for = ["window"]
where = ["other!="]
inputs = ["phase/vcf", "phase[window={other}]/vcf"]
outputs = ["vcf"]
results = ["vcf"]
command = ["touch", "out/vcf"]
"""


def show_bug(cluster):
    start_cluster_in_memory(cluster)
    rows = [f"w{index},w{0 if IS_CONTROL else index - 1}\n" for index in range(1, WINDOW_COUNT + 1)]
    (cluster.directory / "windows.csv").write_text("window,other\nw0,\n" + "".join(rows))
    results = cluster.directory / "results"
    results.mkdir()
    mount_privately("--types", "tmpfs", "tmpfs", results)
    arguments = ["run", cluster.write_job(JOB), "--results", results]
    cluster.run(*arguments, timeout=250)
    (results / "ligate/w1/vcf").unlink()
    cluster.run(*arguments, "--resume", exit_code=None)
    _, wait_status, usage = os.wait4(cluster.spawn("plan", *arguments, "--resume", "--dry-run").pid, 0)
    assert wait_status == 0, cluster.read_log("plan")
    if usage.ru_utime > MAX_CPU_SECONDS:
        return f"the plan for {WINDOW_COUNT} windows took {usage.ru_utime:.1f} s of CPU time"


run_scenario(show_bug)
