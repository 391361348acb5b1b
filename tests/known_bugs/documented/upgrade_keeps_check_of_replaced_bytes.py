"""A check of release 0.4.0 stays current, although a rollback replaced its input before the job was cancelled.

split -> stats -> check, and split -> call. With --control, this release runs the first job too.

Requires: $HANDOFF_0_4_0_BINARY
"""

import os

from scenario import BINARY, IS_CONTROL, make_task, make_wait_command, read_tree, run_scenario, wait_until

import harness  # isort: skip


def show_bug(cluster):
    harness.BINARY = BINARY if IS_CONTROL else os.environ["HANDOFF_0_4_0_BINARY"]
    cluster.start_scheduler("--lease", "2s")
    worker = cluster.start_worker(cpus=4)
    results, lost, cancelled = (cluster.directory / name for name in ("results", "lost", "cancelled"))
    wait_if_bad = f"grep -q good in/split/x || {make_wait_command(cancelled)}"
    job = cluster.write_job(
        [
            make_task("split", f"if [ -e {lost} ]; then echo bad; else echo good; fi > out/x", results=[]),
            make_task("stats", f"{wait_if_bad}; cp in/split/x out", "split/x", results=[]),
            make_task("check", "grep -q good in/stats/x", "stats/x", outputs=[], results=[]),
            make_task("call", f"{make_wait_command(lost)}; cp in/split/x out", "split/x"),
        ]
    )
    cluster.run("submit", job, "--results", results)
    wait_until(lambda: "\ncheck" in (results / ".handoff/manifest").read_text(), "the check is recorded")
    worker.kill()
    cluster.wait_for_workers([worker.name], "lost")
    lost.touch()
    cluster.start_worker(cpus=4)
    wait_until(lambda: read_tree(results) == {"call/x": "bad\n"}, "the result of the rerun is delivered")
    cluster.run("cancel", 1)
    cluster.run("collect", 1, "--results", results, exit_code=1)
    cancelled.touch()
    harness.BINARY = BINARY
    arguments = ["--results", results, "--local", 1, "--resume", "--ignore-env", "*"]
    if cluster.run("run", job, *arguments, exit_code=None).returncode == 0:
        return "the resume exited with 0, although the check rejects the bytes that call/x was made from"


run_scenario(show_bug)
