"""On a file system without birth times, a resume leaves an index older than its file after a `touch` and a `chmod`.

With --control, the file system has birth times.
"""

import time

from scenario import IS_CONTROL, make_task, mount_privately, run_job, run_scenario


def show_bug(cluster):
    results = cluster.directory / "results"
    results.mkdir()
    if not IS_CONTROL:
        mount_privately("--types", "ramfs", "ramfs", results)
    cluster.start_scheduler()
    cluster.start_worker()
    tasks = [make_task("align", "touch out/x"), make_task("index", "sleep 0.05; touch out/x", "align/x")]
    run_job(cluster, tasks)
    data, index = results / "align/x", results / "index/x"
    time.sleep(0.05)
    data.touch()
    time.sleep(0.05)
    index.chmod(0o640)
    run_job(cluster, tasks, "--resume")
    if index.stat().st_mtime_ns <= data.stat().st_mtime_ns:
        return "the index is older than its file"


run_scenario(show_bug)
