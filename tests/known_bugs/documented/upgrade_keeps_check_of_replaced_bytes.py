"""A check of release 0.4.0 stays current, although a rollback replaced its input before the job was cancelled.

split -> stats -> check, and split -> call. With --control, this release runs the first job too.
"""

from scenario import make_task, read_tree, run_scenario, wait_until
from stored_results import install_results

# The directory is in a variable, because a path in a command would change the fingerprints in the stored results.
WAIT_COMMAND = 'until [ -e "$MARKERS/{}" ]; do sleep 0.02; done'
TASKS = [
    make_task("split", 'if [ -e "$MARKERS/lost" ]; then echo bad; else echo good; fi > out/x', results=[]),
    make_task(
        "stats",
        f"grep -q good in/split/x || {WAIT_COMMAND.format('cancelled')}; cp in/split/x out",
        "split/x",
        results=[],
    ),
    make_task("check", "grep -q good in/stats/x", "stats/x", outputs=[], results=[]),
    make_task("call", f"{WAIT_COMMAND.format('lost')}; cp in/split/x out", "split/x"),
]


def write_results(cluster, results):
    cluster.start_scheduler("--lease", "2s")
    worker = cluster.start_worker(cpus=4)
    cluster.submit(TASKS, "--results", results)
    wait_until(lambda: "\ncheck" in (results / ".handoff/manifest").read_text(), "the check is recorded")
    worker.kill()
    cluster.wait_for_workers([worker.name], "lost")
    (cluster.directory / "lost").touch()
    cluster.start_worker(cpus=4)
    wait_until(lambda: read_tree(results) == {"call/x": "bad\n"}, "the result of the rerun is delivered")
    cluster.run("cancel", 1)
    cluster.run("collect", 1, "--results", results, exit_code=1)


def show_bug(cluster):
    cluster.environment["MARKERS"] = str(cluster.directory)
    results = install_results(cluster, write_results)
    for name in ("lost", "cancelled"):
        (cluster.directory / name).touch()
    arguments = ["--results", results, "--local", 1, "--resume", "--ignore-env", "*"]
    resume = cluster.run("run", cluster.write_job(TASKS), *arguments, exit_code=None)
    print(resume.stderr)
    if resume.returncode == 0:
        return "the resume exited with 0, although the check rejects the bytes that call/x was made from"


run_scenario(show_bug)
