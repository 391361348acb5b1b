"""The job's store keeps what no worker can keep, and nothing else."""

import os
import signal
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from faulty_proxy import Fault
from harness import Cluster, make_wait_command, read_tree, run_handoff, wait_until
from object_store import Bucket

SAMPLE_COUNT = 6


def make_cohort_job(store_url: str, gate: Path, rerun: str = "consistent") -> str:
    """Returns a job whose `align` tasks finish at once, and whose `joint` task waits for `gate`."""
    return f"""
store = "{store_url}"
axes.sample = {[str(index) for index in range(SAMPLE_COUNT)]}

[tasks.align]
for = ["sample"]
command = "seq $sample 50000 > out/bam"
outputs = ["bam"]
rerun = "{rerun}"

[tasks.joint]
inputs = ["align/bam"]
command = "{make_wait_command(gate)}; cat in/align/*/bam | wc -l > out/count"
outputs = ["count"]
results = ["count"]
"""


EXPECTED_RESULTS = {"joint/count": f"{sum(50001 - index for index in range(SAMPLE_COUNT))}\n"}


def wait_for_alignments(cluster: Cluster, job_id: int) -> None:
    wait_until(
        lambda: cluster.get_status(job_id)["task_counts"]["finished"] == SAMPLE_COUNT, "every align has finished"
    )


def finish_job(cluster: Cluster, job_id: int, gate: Path, results: Path) -> None:
    gate.touch()
    cluster.run("collect", job_id, "--results", results)
    assert read_tree(results) == EXPECTED_RESULTS
    assert cluster.get_status(job_id)["rerun_count"] == 0


def test_stable_fleet_writes_nothing_to_the_store(
    bucket: Bucket, cluster: Cluster, tmp_path: Path, results: Path
) -> None:
    job_id = cluster.submit(make_cohort_job(bucket.url, tmp_path / "gate"))
    request_count = len(bucket.proxy.requests)
    finish_job(cluster, job_id, tmp_path / "gate", results)
    assert len(bucket.proxy.requests) == request_count


def test_job_carries_its_progress_over_allocations_that_end_together(
    bucket: Bucket, start_cluster: Callable[..., Cluster], tmp_path: Path, results: Path
) -> None:
    worker_arguments = ["--ephemeral", "--time-limit", "8s", "--drain-timeout", "4s"]
    cluster = start_cluster(worker_arguments=worker_arguments)
    job_id = cluster.submit(make_cohort_job(bucket.url, tmp_path / "gate"))
    wait_for_alignments(cluster, job_id)
    for worker in cluster.workers.values():
        assert worker.process.wait(30) == 0
    objects = [row for row in cluster.get_json("objects", job_id) if row["name"].startswith("align/")]
    assert all(row["state"] == "stored" and not row["holders"] for row in objects)
    assert sorted(row["stored_url"] for row in objects) == sorted(f"{bucket.url}/{key}" for key in bucket.list_keys())
    assert cluster.get_status(job_id)["bytes_in_store"] == sum(row["size_bytes"] for row in objects)
    assert "In store:" in cluster.run("status", job_id).stdout
    assert objects[0]["stored_url"] in cluster.run("objects", job_id).stdout

    cluster.kill_scheduler()
    cluster.start_scheduler()
    cluster.start_worker()
    finish_job(cluster, job_id, tmp_path / "gate", results)
    wait_until(lambda: not bucket.list_keys(), "the store is empty", timeout=30)


def test_refusal_is_shown_and_only_delays_a_never_output(
    bucket: Bucket, start_cluster: Callable[..., Cluster], tmp_path: Path, results: Path
) -> None:
    cluster = start_cluster(worker_count=0, scheduler_arguments=["--lease", "2s"])
    job_id = cluster.submit(make_cohort_job(bucket.url, tmp_path / "gate", rerun="never"))
    bucket.proxy.faults = [Fault("error", "^PUT", status=403, code="AccessDenied")]
    worker = cluster.start_worker()
    wait_until(
        lambda: any(bucket.url in note and "AccessDenied" in note for note in cluster.get_status(job_id)["notes"]),
        "a note names the URL and the cause",
    )
    assert cluster.get_status(job_id)["task_counts"]["finished"] == 0
    bucket.proxy.faults = []
    wait_for_alignments(cluster, job_id)
    worker.kill()
    cluster.start_worker()
    finish_job(cluster, job_id, tmp_path / "gate", results)


def test_missing_and_differing_stored_copies_are_recomputed(
    bucket: Bucket, start_cluster: Callable[..., Cluster], tmp_path: Path, results: Path
) -> None:
    cluster = start_cluster(worker_count=1, worker_arguments=["--ephemeral", "--drain-timeout", "8s"])
    job_id = cluster.submit(make_cohort_job(bucket.url, tmp_path / "gate"))
    wait_for_alignments(cluster, job_id)
    cluster.workers["worker-0"].process.send_signal(signal.SIGTERM)
    assert cluster.workers["worker-0"].process.wait(30) == 0
    missing_key, differing_key = bucket.list_keys()[:2]
    bucket.delete_object(missing_key)
    bucket.put_object(differing_key, bucket.get_object(differing_key)[::-1])
    cluster.start_worker()
    (tmp_path / "gate").touch()
    cluster.run("collect", job_id, "--results", results)
    assert read_tree(results) == EXPECTED_RESULTS
    assert cluster.get_status(job_id)["rerun_count"] == 2


def test_next_worker_deletes_the_prefix_of_a_job_that_ended_without_workers(
    bucket: Bucket, start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(worker_count=1, scheduler_arguments=["--protect", "machine"])
    job_id = cluster.submit(make_cohort_job(bucket.url, tmp_path / "gate", rerun="never"))
    wait_for_alignments(cluster, job_id)
    cluster.workers["worker-0"].kill()
    cluster.wait_for_workers(["worker-0"], "lost")
    cluster.run("cancel", job_id)
    cluster.kill_scheduler()
    cluster.start_scheduler()
    assert len(bucket.list_keys()) == SAMPLE_COUNT
    assert any("the next worker that joins deletes" in note for note in cluster.get_status(job_id)["notes"])
    cluster.start_worker()
    wait_until(lambda: not bucket.list_keys() and not cluster.get_status(job_id)["notes"], "the prefix is deleted", 30)


def test_job_spills_what_exceeds_the_disk(start_cluster: Callable[..., Cluster], tmp_path: Path, results: Path) -> None:
    cluster = start_cluster(
        worker_count=1, scheduler_arguments=["--lease", "2s"], worker_arguments=["--disk-limit", "50M"]
    )
    store = tmp_path / "store"
    store.mkdir()
    job = cluster.write_job(
        f"""
store = "file://{store}"
axes.sample = {[str(index) for index in range(12)]}

[tasks.align]
for = ["sample"]
command = "head -c 10M /dev/urandom > out/bam; touch out/index"
outputs = ["bam", "index"]
disk = "11M"

[tasks.model]
inputs = ["align/index"]
command = "touch out/model"
outputs = ["model"]

[tasks.call]
for = ["sample"]
inputs = ["align/bam", "model/model"]
command = "wc -c < in/align/bam > out/size"
outputs = ["size"]
results = ["size"]
"""
    )
    run = cluster.run("run", job, "--results", results)
    assert read_tree(results) == {f"call/{index}/size": f"{10 << 20}\n" for index in range(12)}
    assert "spilled" in run.stderr
    wait_until(
        lambda: list(store.rglob("*")) == [store / ".handoff-store"], "the store has only its marker", timeout=30
    )


def test_local_run_leaves_nothing_in_the_store(bucket: Bucket, tmp_path: Path, results: Path) -> None:
    """Only a full disk makes a local run use its store, so the test writes below the job's prefix itself."""
    (tmp_path / "job.toml").write_text(make_cohort_job(bucket.url, tmp_path / "gate"))
    environment = {**os.environ, "TMPDIR": str(tmp_path)}
    with ThreadPoolExecutor() as executor:
        arguments = ["run", tmp_path / "job.toml", "--local", 1, "--results", results]
        run = executor.submit(run_handoff, *arguments, env=environment)
        # A stored graph has the name of its job's token.
        graphs = wait_until(
            lambda: list(tmp_path.glob("handoff-*/scheduler/graphs/" + "[0-9a-f]" * 32)), "a graph exists"
        )
        bucket.put_object(f"{graphs[0].name}/copy", "")
        bucket.put_object("other", "")
        (tmp_path / "gate").touch()
        run.result()
    assert bucket.list_keys() == ["other"]
