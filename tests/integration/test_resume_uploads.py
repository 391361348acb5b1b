"""A resume uploads its kept results as their consumers need them, so they need not fit on the workers together."""

import hashlib
import signal

import pytest
from harness import TIMEOUT_SECONDS, make_wait_command, wait_until

REGION_COUNT = 16
PART_BYTES = 1_000_000
DISK_LIMIT_BYTES = 20_000_000

# Each `joint` task reads one output of every sample, and `report` connects all of them.
JOB = f"""
axes.sample = SAMPLES
axes.region = {[str(index) for index in range(REGION_COUNT)]}

[tasks.call]
for = ["sample"]
outputs = ["{{region}}"]
results = ["{{region}}"]
command = '''
size=$([ $sample = new ] && echo 1000 || echo {PART_BYTES})
for path in $(cut -f1 "$HANDOFF_OUTPUTS"); do head -c $size /dev/urandom > $path; done
'''

[tasks.joint]
for = ["region"]
inputs = ["call/{{region}}"]
outputs = ["sum"]
command = "WAIT; cat in/call/*/$region | md5sum > out/sum"

[tasks.report]
inputs = ["joint/sum"]
outputs = ["sums"]
results = ["sums"]
command = "cat $(cut -f1 $HANDOFF_INPUTS) > out/sums"
"""


@pytest.fixture
def gate(tmp_path):
    return tmp_path / "gate"


@pytest.fixture
def job(start_cluster, results, gate):
    """Delivers 80 MB of results, and returns the job with one more sample. Its `joint` tasks wait for `gate`."""
    large_cluster = start_cluster(worker_count=1)
    text = JOB.replace("WAIT", make_wait_command(gate))
    gate.touch()
    large_cluster.run("run", large_cluster.write_job(text.replace("SAMPLES", str([*"abcde"]))), "--results", results)
    gate.unlink()
    return large_cluster.write_job(text.replace("SAMPLES", str([*"abcde", "new"])))


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(cpus=1, worker_arguments=["--disk-limit", DISK_LIMIT_BYTES])


def check_report(cluster, results):
    contents = (
        b"".join(path.read_bytes() for path in sorted(results.glob(f"call/*/{region}")))
        for region in range(REGION_COUNT)
    )
    assert (results / "report/sums").read_text() == "".join(
        f"{hashlib.md5(data).hexdigest()}  -\n" for data in contents
    )
    assert [name for name in cluster.get_tasks(1) if name.startswith("call/")] == ["call/new"]
    assert all(worker["peak_bytes_stored"] <= DISK_LIMIT_BYTES for worker in cluster.get_json("workers"))


def start_resume(cluster, job, results):
    """Returns the client once a `joint` task is assigned."""
    client = cluster.spawn("run", "run", job, "--results", results, "--resume")
    wait_until(lambda: "submitted job" in cluster.read_log("run") or client.poll())
    wait_until(lambda: client.poll() or cluster.get_json("tasks", 1, "--state", "running", "--prefix", "joint"))
    assert client.poll() is None, cluster.read_log("run")
    return client


def test_resume_reads_twice_as_many_bytes_as_the_workers_hold(cluster, job, results, gate):
    gate.touch()
    assert cluster.get_json("run", job, "--results", results, "--resume")["attempt_count"] == REGION_COUNT + 2
    check_report(cluster, results)


def test_submit_leaves_the_uploads_to_its_collector(cluster, job, results, gate):
    cluster.run("submit", job, "--results", results, "--resume")
    gate.touch()
    cluster.run("wait", 1)
    check_report(cluster, results)


def test_uploads_continue_after_the_client_detaches_and_the_scheduler_restarts(cluster, job, results, gate):
    client = start_resume(cluster, job, results)
    client.send_signal(signal.SIGINT)
    assert client.wait(TIMEOUT_SECONDS) == 130
    cluster.kill_scheduler()
    cluster.start_scheduler()
    gate.touch()
    wait_until(lambda: any("--resume kept" in note for note in cluster.get_status(1)["notes"]))
    assert "attaching" in cluster.run("run", job, "--results", results, "--resume").stderr
    check_report(cluster, results)


def test_uploads_are_repeated_after_every_worker_is_replaced(cluster, job, results, gate):
    client = start_resume(cluster, job, results)
    for worker in list(cluster.workers.values()):
        worker.kill()
        cluster.start_worker("--disk-limit", DISK_LIMIT_BYTES, cpus=1)
    gate.touch()
    assert client.wait(TIMEOUT_SECONDS) == 0
    check_report(cluster, results)


def test_kept_result_that_is_modified_before_its_upload_fails_only_its_consumers(cluster, job, results, gate):
    client = start_resume(cluster, job, results)
    # The plan may start at either end of the regions, and fewer than half of them fit on the workers.
    running_task = cluster.get_json("tasks", 1, "--state", "running", "--prefix", "joint")[0]
    starts_at_front = int(running_task["name"].removeprefix("joint/")) < REGION_COUNT // 2
    path = results / f"call/c/{REGION_COUNT - 1 if starts_at_front else 0}"
    path.write_bytes(bytes(PART_BYTES))
    gate.touch()
    assert client.wait(TIMEOUT_SECONDS) == 1
    [error] = cluster.get_status(1)["errors"]
    assert f"task joint/{path.name} failed: input call/c/{path.name}" in error and "content changed" in error
    assert cluster.get_status(1)["task_counts"]["finished"] == REGION_COUNT


def test_kept_result_that_fits_on_no_worker_fails_the_job(start_cluster, job, results):
    cluster = start_cluster(scheduler_arguments=["--lease=2s"], worker_arguments=["--disk-limit", PART_BYTES - 1])
    assert "the upload of call/" in cluster.run("run", job, "--results", results, "--resume", exit_code=1).stderr


@pytest.mark.parametrize(("sample_count", "region_count"), [(20, 3), (20, 48), (160, 4)])
def test_changed_step_reads_more_kept_alignments_than_the_workers_hold(cluster, results, sample_count, region_count):
    """Every region needs every sample, so the job fits only if it proceeds by sample."""
    size = 4 * DISK_LIMIT_BYTES // sample_count
    text = f"""
    axes = {{ sample = {sample_count}, region = {region_count} }}
    [tasks.align]
    for = "sample"
    outputs = ["bam", "bai"]
    results = ["bam", "bai"]
    command = "head -c {size} /dev/urandom > out/bam; echo > out/bai"
    disk = "{size + 100_000}B"
    """
    cluster.run("run", cluster.write_job(text.replace(f", region = {region_count}", "")), "--results", results)
    text += """
    [tasks.call]
    for = ["sample", "region"]
    inputs = ["align/*"]
    outputs = ["size"]
    command = "wc -c < in/align/bam > out/size"
    [tasks.joint]
    for = "region"
    inputs = ["call/size"]
    outputs = ["sizes"]
    results = ["sizes"]
    command = "cat in/call/*/size > out/sizes"
    """
    status = cluster.get_json("run", cluster.write_job(text), "--results", results, "--resume")
    assert (status["task_counts"]["finished"], status["rerun_count"]) == ((sample_count + 1) * region_count, 0)
    assert [path.read_text() for path in results.glob("joint/*/sizes")] == [f"{size}\n" * sample_count] * region_count


def test_kept_result_is_pending_until_it_is_uploaded(start_cluster, results):
    cluster = start_cluster(worker_count=0)
    producer = {"name": "kept", "command": "touch out/x", "outputs": ["x"], "results": ["x"]}
    cluster.run("run", cluster.write_job([producer]), "--results", results, "--local", 1)
    job_id = cluster.submit(
        [producer, {"name": "read", "command": "true", "inputs": ["kept/x"]}], "--results", results, "--resume"
    )
    assert [row["state"] for row in cluster.get_json("objects", job_id)] == ["pending"]
