"""An exported result is a replica: it frees the workers' disks, and a loss downloads it."""

import re
from collections.abc import Callable
from pathlib import Path
from typing import Any

from faulty_proxy import Fault
from harness import Cluster, make_wait_command, wait_until
from object_store import Bucket


def make_cohort_job(sample_count: int, size: str, gate: Path) -> str:
    """Returns a job whose `align` results are read again, one at a time, once `gate` exists."""
    return f"""
axes.sample = {[str(index) for index in range(sample_count)]}

[tasks.align]
for = ["sample"]
command = "head -c {size} /dev/urandom > out/gvcf; touch out/index"
outputs = ["gvcf", "index"]
results = ["gvcf", "index"]
disk = "{size}"

[tasks.model]
inputs = ["align/index"]
command = "{make_wait_command(gate)}; touch out/model"
outputs = ["model"]
disk = "1M"

[tasks.call]
for = ["sample"]
inputs = ["align/gvcf", "model/model"]
command = "wc -c < in/align/gvcf > out/size"
outputs = ["size"]
results = ["size"]
disk = "1M"
"""


def wait_for_end(cluster: Cluster, job_id: int) -> Any:
    wait_until(lambda: cluster.get_status(job_id)["state"] not in ("running", "collecting"), "the job has ended")
    return cluster.get_status(job_id)


def read_sizes(bucket: Bucket) -> list[int]:
    return [int(size) for size in bucket.read_tree("results/call/").values()]


def test_no_delivered_result_is_recomputed_after_all_workers_are_replaced(
    bucket: Bucket, start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(scheduler_arguments=["--lease", "2s"])
    job_id = cluster.submit(make_cohort_job(8, "1M", tmp_path / "gate"), "--results", f"{bucket.url}/results")
    wait_until(lambda: cluster.get_status(job_id)["delivered_result_count"] == 16, "every align is exported")
    for worker in list(cluster.workers.values()):
        worker.kill()
    cluster.kill_scheduler()
    cluster.start_scheduler()
    (tmp_path / "gate").touch()
    cluster.start_worker()
    status = wait_for_end(cluster, job_id)
    assert (status["state"], status["rerun_count"], status["bytes_spilled"]) == ("finished", 0, 0)
    assert read_sizes(bucket) == [1 << 20] * 8


def test_cohort_with_results_of_ten_times_the_disks_finishes(
    bucket: Bucket, start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(worker_arguments=["--disk-limit", "40M"])
    (tmp_path / "gate").touch()
    job_id = cluster.submit(make_cohort_job(100, "8M", tmp_path / "gate"), "--results", f"{bucket.url}/results")
    status = wait_for_end(cluster, job_id)
    assert (status["state"], status["rerun_count"], status["bytes_spilled"]) == ("finished", 0, 0)
    assert status["bytes_exported"] >= 10 * 2 * (40 << 20)
    assert read_sizes(bucket) == [8 << 20] * 100


def test_cancel_removes_the_incomplete_uploads_of_a_killed_worker(
    bucket: Bucket, start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(worker_count=0)
    job_id = cluster.submit(make_cohort_job(1, "1M", tmp_path / "gate"), "--results", f"{bucket.url}/results")
    part_fault = Fault("hold", "^PUT .*partNumber")
    bucket.proxy.faults = [part_fault]
    worker = cluster.start_worker()
    wait_until(lambda: part_fault.hit_count > 0, "the export sends a part")
    worker.kill()
    cluster.wait_for_workers([worker.name], "lost")
    cluster.run("cancel", job_id)
    bucket.proxy.faults = []
    assert bucket.list_incomplete_uploads()
    cluster.start_worker()
    wait_until(lambda: not bucket.list_incomplete_uploads(), "the uploads are aborted", timeout=30)


def make_single_job(text: str) -> str:
    return f"[tasks.t]\ncommand = 'echo {text} > out/x'\noutputs = ['x']\nresults = ['x']\n"


def test_cancel_removes_an_upload_whose_id_no_worker_knows(
    bucket: Bucket, start_cluster: Callable[..., Cluster]
) -> None:
    cluster = start_cluster(worker_count=1)
    bucket.proxy.faults = [Fault("lose_reply", r"^POST .*/t/x\?uploads")]
    job_id = cluster.submit(make_single_job("new"), "--results", f"{bucket.url}/results")
    wait_until(bucket.list_incomplete_uploads)
    cluster.run("cancel", job_id)
    wait_until(lambda: not bucket.list_incomplete_uploads(), "the uploads are aborted", timeout=30)


def test_cancelled_export_restores_the_marker_of_its_unknown_upload(
    bucket: Bucket, start_cluster: Callable[..., Cluster]
) -> None:
    cluster = start_cluster(worker_count=1)
    bucket.proxy.faults = [fault := Fault("hold", r"^POST .*/t/x\?uploads")]
    job_id = cluster.submit(make_single_job("new"), "--results", f"{bucket.url}/results")
    wait_until(lambda: fault.hit_count > 0, "the export starts its upload")
    (marker,) = (key for key in bucket.list_keys() if "/.handoff/pending/" in key)
    bucket.delete_object(marker)  # As the submit of another cluster does.
    cluster.run("cancel", job_id)
    wait_until(lambda: marker in bucket.list_keys(), "the marker is back", timeout=10)
    bucket.proxy.faults = []
    # A poll could miss the upload, which the worker may abort as soon as the held request has created it.
    wait_until(lambda: any(re.match(r"DELETE .*/t/x\?uploadId=", request) for request in bucket.proxy.requests))
    wait_until(lambda: not bucket.list_incomplete_uploads(), "the upload is aborted", timeout=30)


def test_finished_job_removes_the_upload_of_a_file_that_its_rerun_lacks(
    bucket: Bucket, start_cluster: Callable[..., Cluster]
) -> None:
    cluster = start_cluster(worker_count=1)
    bucket.proxy.faults = [fault := Fault("error", "^PUT .*/exports/")]
    job = "[tasks.t]\ncommand = 'mkdir out/x; echo a > out/x/$HANDOFF_ATTEMPT'\noutputs = ['x']\nresults = ['x']\n"
    job_id = cluster.submit(job, "--results", f"{bucket.url}/results")
    wait_until(lambda: fault.hit_count > 0, "the export cannot write its intent")
    cluster.workers["worker-0"].kill()
    assert bucket.list_incomplete_uploads() == ["results/t/x/1"]
    bucket.proxy.faults = []
    cluster.start_worker()
    cluster.run("wait", job_id)
    wait_until(lambda: not bucket.list_incomplete_uploads(), "the upload is aborted", timeout=30)


def test_lost_reply_leaves_no_upload_of_a_backup(bucket: Bucket, cluster: Cluster) -> None:
    url = f"{bucket.url}/results"
    cluster.run("run", cluster.write_job(make_single_job("old")), "--results", url)
    bucket.proxy.faults = [fault := Fault("lose_reply", r"^POST .*/replaced/.*\?uploads", count=1)]
    cluster.run("run", cluster.write_job(make_single_job("new")), "--results", url, "--resume")
    assert (fault.hit_count, bucket.list_incomplete_uploads()) == (1, [])
    assert list(bucket.read_tree("results/.handoff/replaced/").values()) == ["old\n"]


def test_cancel_removes_the_backup_upload_of_a_killed_worker(
    bucket: Bucket, start_cluster: Callable[..., Cluster]
) -> None:
    cluster = start_cluster(worker_count=1)
    url = f"{bucket.url}/results"
    cluster.run("run", cluster.write_job(make_single_job("old")), "--results", url)
    bucket.proxy.faults = [fault := Fault("hold", "^PUT .*/replaced/.*partNumber")]
    job_id = cluster.submit(make_single_job("new"), "--results", url, "--resume")
    wait_until(lambda: fault.hit_count > 0, "the backup copies a part")
    cluster.workers["worker-0"].kill()
    cluster.wait_for_workers(["worker-0"], "lost")
    cluster.run("cancel", job_id)
    bucket.proxy.faults = []
    cluster.start_worker()
    wait_until(lambda: not bucket.list_incomplete_uploads(), "the uploads are aborted", timeout=30)
