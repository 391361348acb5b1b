"""--disk-limit against tasks that write more than was reserved for them."""

import re

import pytest
from harness import wait_until


@pytest.mark.parametrize(
    "command",
    [
        "while :; do head -c 1000000 /dev/zero >> scratch; sleep 0.01; done",
        "dd if=/dev/zero of=scratch bs=1M count=100; sleep 600",
        "fallocate -l 100M scratch; sleep 600",
        "mkdir out/x; head -c 30000000 /dev/zero > out/x/file",  # Its archive does not fit beside it.
    ],
)
def test_task_that_exceeds_limit_fails_with_numbers(start_cluster, command):
    cluster = start_cluster(worker_count=1, worker_arguments=["--disk-limit", "50MB"])
    cluster.run("run", cluster.write_job([{"name": "t", "command": command, "outputs": ["x"]}]), exit_code=1)
    [error] = cluster.get_status(1)["errors"]
    assert re.search(r"task t needs .* more than [\d.]+ MiB for its outputs; .* disk limits of 46\.2 MiB", error)
    wait_until(lambda: not cluster.workers["worker-0"].list_job_entries())


@pytest.mark.parametrize(("limit_mib", "expected_mib"), [(31, 31), (64, 64 - 2), (6144, 6144 - 32 - 192)])
def test_limit_includes_log_and_margin(start_cluster, limit_mib, expected_mib):
    cluster = start_cluster(worker_count=1, worker_arguments=["--disk-limit", f"{limit_mib}MiB"])
    assert f"disk_limit={expected_mib << 20}," in cluster.read_log("worker-0")
