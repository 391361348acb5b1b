"""A report reads an intermediate output of `align` and names the path of its result. Every resume reruns both.

With --control, that output is a result too.
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario


def show_bug(cluster):
    bam_path = cluster.directory / "results/align/x"
    align_command = 'echo "bam $HANDOFF_JOB_ID" > out/x; echo 1 > out/stats'
    tasks = [
        make_task("align", align_command, outputs=["x", "stats"], results=["x", "stats"] if IS_CONTROL else ["x"]),
        make_task("report", f"cat in/align/stats > out/x; echo track {bam_path} >> out/x", "align/stats"),
    ]
    cluster.start_scheduler()
    cluster.start_worker()
    run_job(cluster, tasks)
    contents = [run_job(cluster, tasks, "--resume", "--rerun-env", bam_path)["align/x"] for _ in range(4)]
    return contents[-1] != contents[-2] and f"each resume ran align again: {contents}"


run_scenario(show_bug)
