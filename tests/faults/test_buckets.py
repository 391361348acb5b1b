"""Random jobs from a bucket to a bucket under random faults, and proof that their checker can fail."""

import json
import random

import pytest
from bucket_chaos import BucketChaos, parse_arguments
from bucket_load import BucketClient
from check_bucket import check_bucket_history, load_bucket_history, summarize_bucket_history
from fault_cluster import LONG_LEASE_SECONDS, FaultCluster
from faulty_proxy import flip_bit
from group_cluster import GroupCluster
from load import record_client_event
from logged_task import encode_object
from workload import Workload


def run_chaos(bucket, directory, arguments):
    """Returns the summary of a history that has no violation."""
    options = parse_arguments([str(directory), "--group-count=1", "--job-count=2", *arguments.split()])
    cluster = (GroupCluster if options.schedulers > 1 else FaultCluster)(directory / "cluster")
    try:
        history = BucketChaos(cluster, bucket, options).record_history()
    finally:
        cluster.close()
    assert not (violations := check_bucket_history(history)), "\n".join(map(str, violations))
    return summarize_bucket_history(history, violations)


@pytest.mark.parametrize(
    "arguments",
    [
        "--seed 1 --hold-rate 0 --rival-rate 0 --interrupt-rate 0.5",
        "--seed 2 --hold-rate 0.5 --rival-rate 1",
        "--seed 3 --rival-rate 0 --schedulers 3 --scheduler-gap-factor 1",
    ],
    ids=["cancels", "takeovers", "failover"],
)
def test_random_faults_break_no_storage_promise(bucket, tmp_path, arguments):
    summary = run_chaos(bucket, tmp_path, f"--duration 8 --gap-seconds 1 {arguments}")
    assert summary["fault_counts"] and summary["outage_counts"]
    assert summary["job_counts"]["finished"] and summary["observed_result_count"]


def start_stable_cluster(cluster, bucket, worker_count):
    cluster.start_scheduler(f"--lease={LONG_LEASE_SECONDS}s")
    for index in range(worker_count):
        cluster.add_worker(f"w{index}", shape=1)
    return BucketClient(cluster, cluster, bucket, parse_arguments([str(cluster.directory)]))


def test_no_intermediate_reaches_the_store_of_a_stable_fleet(bucket, stopped_cluster):
    client = start_stable_cluster(stopped_cluster, bucket, worker_count=3)
    workload = client.generate_workload("job", random.Random(1))
    assert client.run_job(workload, "0") == "finished"
    writes = [request for request in bucket.proxy.requests if request.startswith("PUT ") and "/store/" in request]
    assert writes and all("/store/probe-" in request for request in writes)


def test_checker_reports_planted_violations(bucket, stopped_cluster):
    cluster = stopped_cluster
    client = start_stable_cluster(cluster, bucket, worker_count=1)
    workloads = {name: Workload(name, is_resumable=True) for name in ("intact", "corrupt", "stale", "upload", "stored")}
    for workload in workloads.values():
        workload.add_task("t", is_result=True, is_random=True)
        assert client.run_job(workload, "0") == "finished"

    bucket.put_object("results/corrupt/t/x", flip_bit(bucket.get_object("results/corrupt/t/x")))
    client.record_final_state(workloads["corrupt"])
    # This is an intact object, but of another attempt than the committed one.
    header = json.loads(bucket.get_object("results/stale/t/x").partition(b"\n")[0])
    bucket.put_object("results/stale/t/x", encode_object(header | {"attempt": header["attempt"] - 1}))
    record_client_event(cluster.history_directory, "commit", workloads["stale"], name="t/x", attempt=1)
    client.record_end(workloads["stale"], cluster.get_status(3))
    client.record_final_state(workloads["intact"])
    bucket.put_object("results/stored/.handoff/store/token/1.1.1.1", "")
    bucket.server.client.create_multipart_upload(Bucket=bucket.name, Key="results/upload/t/x")
    for name in ("stored", "upload"):
        client.record_leftovers(workloads[name], timeout=0)

    violations = check_bucket_history(load_bucket_history(cluster.finish_history(), cluster.history_directory))
    assert {(kind, message.partition(":")[0]) for kind, message in violations} == {
        ("wrong_result", "corrupt.unchanged."),
        ("needless_rerun", "corrupt.unchanged."),
        ("wrong_result", "stale.0."),
        ("leak", "stored.0."),
        ("leak", "upload.0."),
    }
