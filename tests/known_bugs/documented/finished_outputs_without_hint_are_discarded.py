"""On a nearly full disk, the finished outputs of a task without a `disk` hint are discarded, and it runs again.

With --control, the tasks have hints.
"""

from scenario import IS_CONTROL, MEGABYTE, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker("--disk-limit", "40MB", cpus=4)
    finished = cluster.directory / "finished"
    keys = {"results": [], **({"disk": "8100kB"} if IS_CONTROL else {})}
    write = f"head -c {8 * MEGABYTE} /dev/zero > out/x; echo $HANDOFF_TASK_NAME >> {finished}"
    tasks = []
    for sample in range(6):
        tasks += [make_task(f"align-{sample}", write, **keys)]
        tasks += [make_task(f"sort-{sample}", f"sleep 0.3; {write}", f"align-{sample}/x", **keys)]
        tasks += [make_task(f"call-{sample}", "touch out/x", f"align-{sample}/x", f"sort-{sample}/x", disk="1kB")]
    run_job(cluster, tasks)
    names = finished.read_text().split()
    if repeated_names := {name for name in names if names.count(name) > 1}:
        return f"{sorted(repeated_names)} ran to their end more than once"


run_scenario(show_bug)
