"""A takeover at a results URL relies only on the exports that are still there."""

from harness import read_tree
from test_resume_lineage import make_task, resume


def test_takeover_runs_a_task_again_whose_exported_result_was_deleted(cluster, results):
    def write_job(command):
        names = ["x", "y"]
        download = make_task("download", "echo 1 | tee out/x > out/y", outputs=names, results=names, rerun="never")
        return cluster.write_job([{"name": "job", "hold_on_failure": "1h"}, download, make_task("check", command)])

    resume(cluster, write_job("exit 1"), f"file://{results}", exit_code=1)
    (results / "download/y").unlink()
    resume(cluster, write_job("true"), f"file://{results}")
    assert read_tree(results) == {"download/x": "1\n", "download/y": "1\n"}
