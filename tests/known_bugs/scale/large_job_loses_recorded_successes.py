"""After a job of over 250,000 tasks has finished on a shared cluster, --resume repeats its tasks without results.

The scheduler releases the graph of such a job as soon as any other job ends. The attached `run` then reads the empty
reply of list_checks as "no such tasks", and records none of the successes since its previous poll. The script's other
260,000 tasks are skipped, to save time. With --control, no other job ends meanwhile.

Duration: 20 s
"""

from scale_support import start_cluster_in_memory
from scenario import IS_CONTROL, count_lines, holds_within, run_scenario

LOAD_COUNT = 20


def show_bug(cluster):
    runs = cluster.directory / "runs"
    start_cluster_in_memory(cluster)
    job_file = cluster.write_job(f"""
axes.variant = 260000
axes.table = {LOAD_COUNT}

[tasks.select]
optional_outputs = ["variants"]
command = "true"

[tasks.review]
for = ["variant"]
inputs = ["select/variants"]
command = "true"

[tasks.load]
for = ["table"]
command = "sleep 1; echo $table >> {runs}"
""")
    arguments = ["run", job_file, "--results", cluster.directory / "results"]
    client = cluster.spawn("client", *arguments)
    while not holds_within(lambda: client.poll() is not None, 0.03):
        if not IS_CONTROL:
            cluster.run("submit", "--array", "1-1", "--", "true")
    assert client.returncode == 0, cluster.read_log("client")
    run_count = count_lines(runs)
    cluster.run(*arguments, "--resume", timeout=180)
    if repeat_count := count_lines(runs) - run_count:
        return f"`run` exited with 0, and the resume repeated {repeat_count} of {LOAD_COUNT} finished tasks"


run_scenario(show_bug)
