"""The claim that a refused `collect` leaves does not let a resume replace the results of a later job."""

import signal

import pytest
from harness import read_tree, wait_until

KEYS = {"outputs": ["x"], "results": ["x"]}
ACQUIRE = {"name": "acquire", "command": "echo $HANDOFF_JOB_ID > out/x", "rerun": "never", "disk": 1000, **KEYS}


def check_later_results_stay(cluster, job_file, results, job_id):
    """Runs `job_file` again while job `job_id` has uncollected results."""
    cluster.run("run", job_file, "--results", results)
    expected_tree = read_tree(results)
    assert expected_tree["acquire/x"] == f"{job_id + 1}\n"
    assert "--overwrite" in cluster.run("collect", job_id, "--results", results, exit_code=1).stderr
    resume = cluster.spawn("resume", "run", job_file, "--results", results, "--resume")
    assert cluster.wait_for_command(resume) != 0
    assert f"handoff cancel {job_id}" in cluster.read_log("resume")
    assert read_tree(results) == expected_tree
    return expected_tree


@pytest.mark.parametrize("choice", ["cancel", "overwrite"])
def test_attach_keeps_the_results_of_a_later_job(start_cluster, results, choice):
    cluster = start_cluster(worker_count=1)
    job_file = cluster.write_job([ACQUIRE])
    cluster.run("submit", job_file)
    wait_until(lambda: cluster.get_status(1)["state"] == "collecting")
    check_later_results_stay(cluster, job_file, results, 1)
    if choice == "cancel":
        cluster.run("cancel", 1)
    else:
        cluster.run("collect", 1, "--results", results, "--overwrite")
    cluster.run("run", job_file, "--results", results, "--resume")
    assert read_tree(results) == {"acquire/x": "2\n" if choice == "cancel" else "1\n"}


def test_collection_of_a_stopped_job_keeps_the_results_of_a_later_job(start_cluster, results):
    cluster = start_cluster(worker_count=1, worker_arguments=["--disk-limit", "8MiB"])
    (cluster.directory / "reads").write_bytes(bytes(5 << 20))
    cluster.submit([{"name": "blocks_upload", "command": "head -c 4M /dev/zero > out/x", **KEYS}])
    wait_until(lambda: cluster.get_status(1)["state"] == "collecting")
    read = {"name": "read", "command": "true", "inputs": ["files/reads"], "disk": 1000}
    job_file = cluster.write_job([{"files": {"reads": "reads"}}, ACQUIRE, read])
    submit = cluster.spawn("submit", "submit", job_file)
    wait_until(lambda: len(cluster.get_json("jobs")) == 2)
    cluster.wait_for_task(2, "acquire", "finished")
    submit.send_signal(signal.SIGINT)
    cluster.wait_for_command(submit)
    wait_until(lambda: cluster.get_status(2)["state"] == "collecting")
    cluster.run("cancel", 1)
    cluster.start_worker()  # Admission still counts the upload of job 2.
    expected_tree = check_later_results_stay(cluster, job_file, results, 2)
    cluster.run("cancel", 2)
    cluster.run("run", job_file, "--results", results, "--resume")
    assert read_tree(results) == expected_tree
