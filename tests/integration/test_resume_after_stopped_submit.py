"""A resume completes the work of a job that an incomplete submit has stopped."""

import pytest
from harness import read_tree, wait_until


@pytest.mark.parametrize("command", ["run", "submit"])
def test_resume_collects_the_stopped_job_and_submits_the_remaining_tasks(start_cluster, results, command):
    cluster = start_cluster(worker_count=1, worker_arguments=["--disk-limit", "8MiB"])
    (cluster.directory / "reads").write_bytes(bytes(5 << 20))
    keys = {"outputs": ["x"], "results": ["x"]}
    cluster.submit([{"name": "blocks_upload", "command": "head -c 4M /dev/zero > out/x", **keys}])
    wait_until(lambda: cluster.get_status(1)["state"] == "collecting")
    early = {"name": "early", "command": f"echo $HANDOFF_JOB_ID > out/x; touch {results}/early", "disk": 1000, **keys}
    late = {"name": "late", "command": "echo $HANDOFF_JOB_ID > out/x", "inputs": ["files/reads"], **keys}
    arguments = (cluster.write_job([{"files": {"reads": "reads"}}, early, late]), "--results", results, "--resume")
    assert "is stopped" in cluster.run("run", *arguments, exit_code=1).stderr
    assert cluster.get_status(2)["state"] == "collecting"
    (results / "early").unlink()
    cluster.run("cancel", 1)
    cluster.run(command, *arguments)
    cluster.run("wait", 3)
    assert read_tree(results) == {"early/x": "2\n", "late/x": "3\n"}
