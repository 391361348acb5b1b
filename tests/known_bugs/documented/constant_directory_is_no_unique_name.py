"""Two tasks that derive the name of a shared scratch file from `$PWD` overwrite each other's file, and exit with 0.

With --control, they have `constant_directory = false`.
"""

from scenario import IS_CONTROL, make_task, make_wait_command, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker(cpus=2)
    scratch = f'{cluster.directory}/scratch-$(pwd | md5sum | cut -d" " -f1)'
    tasks = []
    for name, other in ("ab", "ba"):
        command = f"echo {name} > {scratch}; touch {cluster.directory}/{name}; "
        command += f"{make_wait_command(cluster.directory / other)}; cat {scratch} > out/x"
        tasks.append(make_task(name, command, constant_directory=not IS_CONTROL))
    run_job(cluster, tasks)
    texts = [(cluster.directory / "results" / name / "x").read_text() for name in "ab"]
    if texts != ["a\n", "b\n"]:
        return f"the results are {texts}"


run_scenario(show_bug)
