"""A task that SIGKILL ends is reported as out of memory if the kernel has just killed any other process for memory.

A file stands in for /proc/vmstat. With --control, its count of kills stays unchanged.
"""

from scenario import IS_CONTROL, make_task, mount_privately, run_job, run_scenario


def show_bug(cluster):
    statistics = cluster.directory / "vmstat"
    statistics.write_text("pgfault 0\noom_kill 0\n")
    mount_privately("--bind", statistics, "/proc/vmstat")
    cluster.start_scheduler()
    cluster.start_worker()
    command = f"printf 'pgfault 0\\noom_kill {int(not IS_CONTROL)}\\n' 1<> {statistics}; kill -KILL $$"
    run_job(cluster, [make_task("task", command)], exit_code=1)
    if "the kernel killed the command for lack of memory" in (error := cluster.get_status(1)["errors"][0]):
        return error


run_scenario(show_bug)
