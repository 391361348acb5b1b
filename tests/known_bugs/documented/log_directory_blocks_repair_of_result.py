"""A step names RESULTS/$sample as its log, so a resume refuses to recompute another step's truncated result.

With --control, the logs are outside the results directory.
"""

from scenario import IS_CONTROL, make_task, read_tree, run_job, run_scenario


def show_bug(cluster):
    results = cluster.directory / "results"
    log_directory = cluster.directory if IS_CONTROL else results
    tasks = [
        make_task("align", "echo bam > out/x"),
        make_task("check", f"sample=S1; echo ok > out/x; sort -o {log_directory}/$sample out/x"),
    ]
    cluster.start_scheduler()
    cluster.start_worker()
    run_job(cluster, tasks)
    (results / "align/x").write_text("")
    resume = cluster.run("run", cluster.write_job(tasks), "--results", results, "--resume", exit_code=None)
    return read_tree(results)["align/x"] != "bam\n" and resume.stderr


run_scenario(show_bug)
