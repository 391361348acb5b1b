"""Workers without the mount of a file:// results URL make finished tasks run again, and their results are replaced.

The worker that has exported six results is lost. Their consumers go to workers without the mount, whose reports of a
missing file count as a loss, although another worker has the mount and the files are intact. A store has a marker
against that, which downloads of results do not check.

With --control, every worker has the mount.

Duration: 10 s
"""

import time

from scenario import IS_CONTROL, make_task, make_wait_command, read_tree, run_scenario, wait_until

SAMPLE_COUNT = 6


def show_bug(cluster):
    shared, gate = cluster.directory / "shared", cluster.directory / "gate"
    shared.mkdir()
    cluster.start_scheduler("--lease=2s")
    first_worker = cluster.start_worker()
    job = [make_task("gate", f"{make_wait_command(gate)}; touch out/x", results=[])]
    for index in range(SAMPLE_COUNT):
        job.append(make_task(f"align{index}", "echo attempt $HANDOFF_ATTEMPT > out/x"))
        job.append(make_task(f"call{index}", "cat in/align*/x > out/x", f"align{index}/x", "gate/x"))
    job_id = cluster.submit(job, "--results", f"file://{shared}/results")
    wait_until(lambda: cluster.get_status(job_id)["delivered_result_count"] == SAMPLE_COUNT)
    first_worker.kill()
    for name in ("unmounted-1", "unmounted-2", "unmounted-3"):
        if not IS_CONTROL:
            cluster.launchers[name] = [
                "unshare",
                "--mount",
                "sh",
                "-c",
                f'mount -t tmpfs tmpfs {shared} && exec "$@"',
                "sh",
            ]
        cluster.start_worker(name=name, cpus=4)
    cluster.start_worker(name="mounted", cpus=1)
    time.sleep(5)
    gate.touch()
    cluster.run("wait", job_id)
    results = read_tree(shared / "results")
    assert len(results) == 2 * SAMPLE_COUNT
    repeated_count = sum(results[f"align{index}/x"] != "attempt 1\n" for index in range(SAMPLE_COUNT))
    return repeated_count and f"{repeated_count} of {SAMPLE_COUNT} tasks with intact exported results ran again"


run_scenario(show_bug)
