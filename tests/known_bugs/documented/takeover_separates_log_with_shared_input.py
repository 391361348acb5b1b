"""A takeover replaces a log and keeps its reader, because the reader shares a deterministic input with a `never` task.

No `never` task descends from the log. With --control, the `never` task does not read that input.
"""

from scenario import IS_CONTROL, make_task, run_job, run_scenario


def make_job(last_command):
    return [
        {"name": "campaign", "hold_on_failure": "5m"},
        make_task("align", "echo bam > out/x; date +%s%N >&2", keep_logs=True, rerun="equivalent"),
        make_task("index", "cp in/align/x out/x", "align/x", results=[]),
        make_task("report", "cp in/align/stderr.log out/x", "align/stderr.log", "index/x"),
        make_task("register", "echo id > out/x", "align/x" if IS_CONTROL else "index/x", rerun="never", results=[]),
        make_task("call", last_command, "register/x", "report/x"),
    ]


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    cluster.start_worker()
    run_job(cluster, make_job("false"), exit_code=1)
    (cluster.directory / "results/align/stderr.log").unlink()
    for _ in range(2):
        results = run_job(cluster, make_job("cp in/register/x out/x"), "--resume")
    if results["report/x"] != results["align/stderr.log"]:
        return f"two resumes exited with 0 and left {results}"


run_scenario(show_bug)
