"""In a container that cannot execute .handoff/reaper, the output of a failed background writer is saved.

With --control, the container mounts .handoff without `noexec`.
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    mount = f'mount --bind -o {"exec" if IS_CONTROL else "noexec"} .handoff .handoff && exec "$@"'
    wrapper = ["unshare", "--pid", "--fork", "--mount-proc", "sh", "-c", mount, "container"]
    task = make_task("write", "(echo half; sleep 3; exit 3) > out/x &", wrapper=wrapper)
    files = run_job(cluster, [task], exit_code=None)
    status = cluster.get_status(1)
    if status["state"] == "finished":
        return f"the job delivered {files}, although the writer exited with 3"
    print(status["errors"])


run_scenario(show_bug)
