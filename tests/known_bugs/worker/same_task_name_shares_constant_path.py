"""Tasks of one name in two jobs have the same $PWD with `constant_directory`, so a scratch name from it collides.

With --control, the tasks have different names.

Requires: unshare
"""

from harness import make_wait_command, read_tree
from scenario import IS_CONTROL, make_task, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker(cpus=2)
    directory, job_ids = cluster.directory, {}
    for project, other in ("a", "b"), ("b", "a"):
        command = (
            f"scratch={directory}/$(pwd | md5sum | cut -c1-8); echo {project} > $scratch; touch {directory}/{project}; "
            f"{make_wait_command(directory / other)}; cp $scratch out/x"
        )
        job_ids[project] = cluster.submit([make_task(project if IS_CONTROL else "t", command, constant_directory=True)])
    for project, job_id in job_ids.items():
        cluster.run("collect", job_id, "--results", results := directory / f"results-{project}")
        if list(read_tree(results).values()) != [f"{project}\n"]:
            return f"job {project} exited with 0 and has the other job's bytes"


run_scenario(show_bug)
