"""A resume keeps a result that was made while its file was missing, if some command redirects to that path.

The redirection is in a branch that never runs. With --control, it has another path.
"""

from scenario import IS_CONTROL, make_task, read_tree, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    path, results = cluster.directory / "excluded", cluster.directory / "results"
    written_path = cluster.directory / "log" if IS_CONTROL else path
    tasks = [
        make_task("check", f"touch out/x; if [ -s out/x ]; then echo S1 >> {written_path}; fi"),
        make_task("call", f"if [ -e {path} ]; then cat {path}; fi > out/x", "check/x"),
    ]
    run_job(cluster, tasks)
    path.write_text("S2\n")
    resume = cluster.run("run", cluster.write_job(tasks), "--results", results, "--resume", exit_code=None)
    print(resume.stderr)
    if resume.returncode == 0 and (text := read_tree(results)["call/x"]) != "S2\n":
        return f"the resume exited with 0 and kept call/x={text!r}"


run_scenario(show_bug)
