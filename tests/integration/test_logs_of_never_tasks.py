"""The kept logs of a task with rerun = "never" cost no successful attempt."""

from harness import read_tree
from test_background_processes import make_tasks


def test_reopened_log_does_not_repeat_the_task(start_cluster, tmp_path, results):
    source = tmp_path / "source"
    source.write_text("reads\n")
    commands = {
        "reopened": f"mv {source} out/x; echo moved > /dev/stderr",
        "plain": "test -f /dev/stdout; test -f /dev/stderr; echo a > out/x; echo b >&2",
    }
    cluster = start_cluster(worker_count=2)
    cluster.run("run", cluster.write_job(make_tasks(commands, rerun="never", keep_logs=True)), "--results", results)
    files = read_tree(results)
    assert files["reopened/x"] == "reads\n"
    assert files["reopened/stderr.log"].startswith("moved\nhandoff: the command has reopened a log")
    assert files["plain/stderr.log"] == "b\n"
    assert {task["attempt_count"] for task in cluster.get_tasks(1).values()} == {1}
