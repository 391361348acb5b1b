"""A task downloads the file that its `env` names. The choice that keeps its result also ignores a later replacement.

With --control, the file exists before the first run.
"""

from scenario import IS_CONTROL, make_task, read_tree, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    path = cluster.directory / "reference"
    if IS_CONTROL:
        path.write_text("hg19\n")
    tasks = [make_task("align", "[ -e $REF ] || echo hg19 | sort -o $REF; cat $REF > out/x", env={"REF": str(path)})]
    run_job(cluster, tasks)
    results = cluster.directory / "results"
    arguments = ["run", cluster.write_job(tasks), "--results", results, "--resume"]
    if cluster.run(*arguments, exit_code=None).returncode == 2:
        cluster.run(*arguments, "--ignore-env", "REF")
    path.write_text("hg38 patched\n")
    if cluster.run(*arguments, exit_code=None).returncode == 0:
        return f"the resume exited with 0 and kept {read_tree(results)}"


run_scenario(show_bug)
