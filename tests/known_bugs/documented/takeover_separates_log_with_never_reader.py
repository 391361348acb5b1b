"""A resume that takes over a held job reruns an equivalent task and replaces its log, but keeps the log's readers.

That needs a finished `never` task that their rerun could fail. With --control, the failed job is not held.
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario


def make_job(last_command):
    return [
        {"name": "campaign", **({"priority": 0} if IS_CONTROL else {"hold_on_failure": "5m"})},
        make_task("align", "echo bam > out/x; date +%s%N >&2", keep_logs=True, rerun="equivalent"),
        make_task("report", "cat in/align/stderr.log > out/x", "align/stderr.log"),
        make_task("register", "cat in/report/x > out/x", "report/x", rerun="never", results=[]),
        make_task("call", last_command, "register/x"),
    ]


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    cluster.start_worker()
    run_job(cluster, make_job("false"), exit_code=1)
    (cluster.directory / "results/align/stderr.log").unlink()
    for _ in range(2):
        results = run_job(cluster, make_job("cat in/register/x > out/x"), "--resume")
    if results["report/x"] != results["align/stderr.log"]:
        return f"two resumes exited with 0 and left {results}"


run_scenario(show_bug)
