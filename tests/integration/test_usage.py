"""`handoff usage`."""

import re
import sys

import pytest
from harness import make_wait_command, wait_until

MEBIBYTE = 1 << 20

# A peak below the worker's own is only sampled, so `allocate` exceeds that of a worker with a sanitizer.
JOB = f"""
axes.size = ["1000", "3000"]

[tasks.compute]
command = ["{sys.executable}", "-c", "import time\\nwhile time.process_time() < 0.5: pass"]
cpus = 2
timeout = "10m"

[tasks.allocate]
command = ["{sys.executable}", "-c", "data = b'x' * (400 << 20); raise SystemExit(1)"]
memory = "500MiB"
retries = 0
outputs = ["x"]

[tasks.blocked]
command = "true"
inputs = ["allocate/x"]

[tasks.write]
for = ["size"]
command = "sleep 0.5; head -c $size /dev/zero > out/x"
outputs = ["x"]
disk = "1MB"
"""


def test_usage_compares_measurements_with_requests_and_survives_restarts(cluster):
    cluster.run("run", cluster.write_job(JOB), exit_code=1)
    usage = cluster.get_json("usage", 1)
    arrays = {array["name"]: array for array in usage["arrays"]}
    tasks = {task["name"]: task for task in usage["tasks"]}
    assert 0.5 <= tasks["compute"]["cpu_seconds"] == arrays["compute"]["cpu_seconds"] < 1
    assert arrays["compute"]["requested"] == {"cpus": 2, "memory_bytes": 0, "disk_bytes": 0, "timeout_seconds": 600}
    assert 390 * MEBIBYTE < arrays["allocate"]["peak_memory_bytes"] < arrays["allocate"]["requested"]["memory_bytes"]
    report = cluster.get_json("logs", 1, "allocate")["last_report"]
    assert report["peak_memory_bytes"] == tasks["allocate"]["peak_memory_bytes"] and report["cpu_seconds"] > 0
    assert (arrays["blocked"]["task_count"], arrays["blocked"]["measured_task_count"]) == (1, 0)
    write = arrays["write"]
    assert (write["output_bytes"], write["max_output_bytes"], write["requested"]["disk_bytes"]) == (4000, 3000, 10**6)
    assert write["run_seconds"] == pytest.approx(
        tasks["write/1000"]["run_seconds"] + tasks["write/3000"]["run_seconds"]
    )
    assert write["run_seconds"] >= 1 and write["mean_cpus"] < 0.5
    assert re.search(r"^allocate +1 +1 .* 500(\.0)? ?MiB", cluster.run("usage", 1).stdout, re.MULTILINE)
    for _ in range(2):  # From the journal, and then from a snapshot.
        cluster.kill_scheduler()
        cluster.start_scheduler("--snapshot-interval=1")
        cluster.run("run", "--array", "1", "--", "true")
        assert cluster.get_json("usage", 1) == usage


def test_peak_memory_does_not_depend_on_the_parent_of_the_worker(start_cluster):
    cluster = start_cluster(worker_count=0)
    launcher = "import os, sys; data = b'x' * (500 << 20); os.execv(sys.argv[1], sys.argv[1:])"
    cluster.launchers["worker-0"] = [sys.executable, "-c", launcher]
    cluster.start_worker()
    cluster.run("run", "--array", "1", "--", sys.executable, "-c", "b'x' * (400 << 20)")
    assert cluster.get_json("usage", 1)["tasks"][0]["peak_memory_bytes"] > 390 * MEBIBYTE


@pytest.mark.parametrize(("large_attempt", "expected_bytes"), [(1, 400 * MEBIBYTE), (2, 50 * MEBIBYTE)])
def test_requested_memory_is_that_of_the_measured_attempt(start_cluster, large_attempt, expected_bytes):
    cluster = start_cluster(worker_arguments=[f"--memory={expected_bytes}"])
    code = "import time; data = b'x' * (100 << 20); time.sleep(999)"
    command = f'test $HANDOFF_ATTEMPT = {large_attempt}; {sys.executable} -c "{code}"'
    task = {"name": "t", "command": command, "memory": ["50MiB", "400MiB"], "retries": 1}
    cluster.run("run", cluster.write_job([task]), exit_code=1)
    assert cluster.get_json("usage", 1)["tasks"][0]["requested"]["memory_bytes"] == expected_bytes


def test_usage_of_a_running_job_leaves_out_unfinished_tasks(cluster, tmp_path):
    command = f"test $HANDOFF_TASK_INDEX = 1 || {make_wait_command(tmp_path / 'gate')}"
    cluster.run("submit", "--array", "1-10001", "--", "sh", "-c", command)  # More than one page.
    wait_until(lambda: cluster.get_status(1)["task_counts"]["finished"])
    [array] = cluster.get_json("usage", 1)["arrays"]
    assert (array["task_count"], array["measured_task_count"]) == (10001, 1)


def test_array_totals_outlive_the_task_details(start_cluster):
    cluster = start_cluster(worker_count=1)
    cluster.run("run", cluster.write_job([{"name": "t", "command": "seq 1000 > out/x", "outputs": ["x"]}]))
    arrays = cluster.get_json("usage", 1)["arrays"]
    cluster.run("worker", "drain", "worker-0", "--wait")
    cluster.run("cancel", cluster.run("submit", "--array", "1-250000", "--", "true").stdout.strip())
    cluster.kill_scheduler()
    cluster.start_scheduler()
    assert cluster.get_json("usage", 1) == {"arrays": arrays, "tasks": []} and arrays[0]["output_bytes"] == 3893
