"""With a results URL, a job stays `collecting` without end if one task has more results than the worker may open files.

The worker has `ulimit -n 1024`, and one task has 1,500 results. With --control, the task has 300.

Duration: 25 s
"""

from scenario import IS_CONTROL, holds_within, make_task, run_scenario

RESULT_COUNT = 300 if IS_CONTROL else 1500


def show_bug(cluster):
    results = cluster.directory / "results"
    cluster.start_scheduler("--lease=2s")
    cluster.launchers["worker"] = ["prlimit", "--nofile=1024:1024"]
    cluster.start_worker(name="worker")
    names = [f"{index}.txt" for index in range(RESULT_COUNT)]
    command = f"for index in $(seq 0 {RESULT_COUNT - 1}); do echo $index > out/$index.txt; done"
    job_id = cluster.submit(
        [make_task("split", command, outputs=names, results=names)], "--results", f"file://{results}"
    )
    cluster.wait_for_task(job_id, "split", "finished")
    holds_within(lambda: cluster.get_status(job_id)["state"] in ("finished", "failed"), 20)
    status = cluster.get_status(job_id)
    delivered_count = sum(path.read_text() == f"{path.stem}\n" for path in results.glob("split/*"))
    if status["state"] != "finished" or delivered_count != RESULT_COUNT:
        return f"state={status['state']} with {delivered_count} of {RESULT_COUNT} results; notes={status['notes']}"


run_scenario(show_bug)
