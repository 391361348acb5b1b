"""After one edit, a task whose cell says where its result goes runs again in every resume.

With --control, the cell names no result.
"""

from scenario import IS_CONTROL, run_job, run_scenario

JOB = """
tables = ["samples.csv"]

[tasks.align]
for = ["sample"]
outputs = ["x"]
results = ["x"]
command = 'COMMAND'
"""


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    cell = "none" if IS_CONTROL else cluster.directory / "results/align/S1/x"
    (cluster.directory / "samples.csv").write_text(f"sample,destination\nS1,{cell}\n")
    command = "echo $HANDOFF_JOB_ID > out/x"
    run_job(cluster, JOB.replace("COMMAND", command))
    job = JOB.replace("COMMAND", f": edited; {command}")
    job_ids = [run_job(cluster, job, "--resume")["align/S1/x"] for _ in range(4)]
    if len(set(job_ids)) > 1:
        return f"four equal resumes left the results of the jobs {job_ids}"


run_scenario(show_bug)
