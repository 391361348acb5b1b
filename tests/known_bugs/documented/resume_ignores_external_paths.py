"""--resume keeps a stale result after a change of a file whose path the command computes.

With --control, the files stay unchanged.
"""

from scenario import IS_CONTROL, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    data = cluster.directory / "data"
    data.mkdir()
    (data / "reads").write_text("old")
    outputs = 'outputs = ["x"]\nresults = ["x"]'
    job = f"""
        [tasks.command]
        command = "cd {data}; cp reads $OLDPWD/out/x"
        {outputs}
    """
    run_job(cluster, job)
    if not IS_CONTROL:
        (data / "reads").write_text("resequenced")
    results = run_job(cluster, job, "--resume")
    if stale_names := [name for name, text in results.items() if text != (data / "reads").read_text()]:
        return f"the resume exited with 0 and kept {stale_names}"


run_scenario(show_bug)
