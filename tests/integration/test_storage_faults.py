"""What the submitter and the workers do when a bucket refuses, fails or delays their requests."""

import signal
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from example_runner import copy_example
from faulty_proxy import Action, Fault
from harness import REPOSITORY, Cluster, make_wait_command, run_handoff, wait_until
from object_store import Bucket

REFUSALS = [(403, "AccessDenied"), (403, "InvalidAccessKeyId"), (400, "ExpiredToken"), (507, "XMinioStorageFull")]


def make_task(name: str, command: str, **keys: Any) -> dict[str, Any]:
    return {"name": name, "command": command, "outputs": ["x"], "results": ["x"], **keys}


@pytest.mark.parametrize(("status", "code"), REFUSALS)
def test_submit_refuses_a_store_that_refuses_writes(bucket: Bucket, cluster: Cluster, status: int, code: str) -> None:
    bucket.proxy.faults = [Fault("error", "^PUT", status=status, code=code)]
    job = cluster.write_job([{"store": f"{bucket.url}/scratch/"}, {"name": "check", "command": "true"}])
    message = cluster.run("submit", job, exit_code=2).stderr
    assert f"store={bucket.url}/scratch:" in message
    assert code in message
    assert cluster.get_json("jobs") == []


def test_submit_continues_if_it_cannot_check_the_store(bucket: Bucket, cluster: Cluster) -> None:
    bucket.proxy.faults = [Fault("error")]
    job = cluster.write_job([{"store": bucket.url}, {"name": "check", "command": "true"}])
    assert f"store={bucket.url} could not be checked" in cluster.run("run", job).stderr
    bucket.proxy.requests.clear()
    run_handoff("run", job, env={**cluster.environment, "AWS_ACCESS_KEY_ID": ""})
    assert bucket.proxy.requests == []


@pytest.mark.parametrize("value", ["true", '"/scratch"', '"https://127.0.0.1/store"', '"gs://bucket"', '"file:///"'])
def test_invalid_store_names_the_valid_forms(tmp_path: Path, value: str) -> None:
    (tmp_path / "job.toml").write_text(f'tasks.check.command = "true"\nstore = {value}\n')
    message = run_handoff("validate", "job.toml", cwd=tmp_path, exit_code=2).stderr
    assert message.startswith('handoff: job.toml:2: "store" must be')


@pytest.mark.parametrize(("store", "suffix"), [(None, "/.handoff/store"), (False, None)])
def test_store_is_below_a_results_url_unless_it_is_false(
    cluster: Cluster, results: Path, store: bool | None, suffix: str | None
) -> None:
    job = cluster.write_job([{"store": store}, make_task("a", "touch out/x")])
    status = cluster.get_json("run", job, "--results", f"file://{results}/")
    assert status["store_url"] == (f"file://{results}{suffix}" if suffix else "")


def test_export_names_each_failure_and_continues_after_it(
    bucket: Bucket, start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(scheduler_arguments=["--lease", "1s"])
    task = make_task("a", make_wait_command(tmp_path / "go") + "; echo a > out/x", retries=0)
    job_id = cluster.submit([task], "--results", f"{bucket.url}/out")
    for status, code in [*REFUSALS, (503, "SlowDown")]:
        bucket.proxy.faults = [Fault("error", "^(PUT|POST)", status=status, code=code)]
        (tmp_path / "go").touch()
        wait_until(
            lambda code=code: any(bucket.url in note and code in note for note in cluster.get_status(job_id)["notes"]),  # type: ignore[misc]
            f"a note names the URL and {code}",
        )
    bucket.proxy.faults = []
    assert cluster.get_json("wait", job_id)["attempt_count"] == 1
    assert bucket.read_tree("out/") == {"a/x": "a\n"}
    assert bucket.list_incomplete_uploads() == []


def test_export_aborts_an_upload_whose_id_was_lost(bucket: Bucket, start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(scheduler_arguments=["--lease", "1s"])
    fault = Fault("lose_reply", r"^POST .*/a/x\?uploads", count=1)
    bucket.proxy.faults = [fault]
    cluster.run("run", cluster.write_job([make_task("a", "echo a > out/x")]), "--results", bucket.url)
    assert fault.hit_count == 1
    assert bucket.list_incomplete_uploads() == []


@pytest.mark.parametrize("action", ["hold", "error"])
def test_lost_upload_of_a_result_that_is_now_absent_is_aborted(
    bucket: Bucket, start_cluster: Callable[..., Cluster], tmp_path: Path, action: Action
) -> None:
    cluster = start_cluster(worker_count=0)
    fault = Fault(action, r"^PUT .*/a/x\?", status=403, code="AccessDenied")
    bucket.proxy.faults = [Fault("lose_reply", r"^POST .*/a/x\?uploads", count=1), fault]
    gate = tmp_path / "gate"
    task = {"name": "a", "command": f"[ -e {gate} ] || echo a > out/x", "optional_outputs": ["x"], "results": ["x"]}
    job_id = cluster.submit([task], "--results", bucket.url)
    writer = cluster.start_worker()
    wait_until(lambda: fault.hit_count > 0, "the export writes to its second upload")
    wait_until(lambda: action == "hold" or "a storage order has failed" in cluster.read_log(writer.name))
    assert bucket.list_incomplete_uploads()
    gate.touch()
    writer.kill()
    cluster.start_worker()
    cluster.run("wait", job_id)
    wait_until(lambda: not bucket.list_incomplete_uploads(), "the uploads are aborted", timeout=30)


def test_write_that_lands_after_the_end_of_the_job_is_deleted(
    bucket: Bucket, start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(worker_count=0, scheduler_arguments=["--lease", "1s"])
    job_id = cluster.submit([{"store": bucket.url}, make_task("a", "echo a > out/x", rerun="never")])
    hold = Fault("hold", "^PUT", count=1)
    bucket.proxy.faults = [hold]
    writer = cluster.start_worker()
    wait_until(lambda: hold.hit_count == 1, "the worker writes its copy")
    writer.process.send_signal(signal.SIGSTOP)
    try:
        cluster.run("cancel", job_id)
        request_count = len(bucket.proxy.requests)
        cluster.start_worker()
        wait_until(lambda: any("list-type" in request for request in bucket.proxy.requests[request_count:]))
        wait_until(lambda: not cluster.get_status(job_id)["notes"], "the other worker has deleted the prefix")
        bucket.proxy.faults = []
        wait_until(bucket.list_keys, "the late write has landed")
    finally:
        writer.process.send_signal(signal.SIGCONT)
    wait_until(lambda: not bucket.list_keys(), "the store is empty", timeout=30)


def test_exported_directory_is_downloaded_as_an_input(bucket: Bucket, cluster: Cluster) -> None:
    command = "mkdir -p out/x/empty; echo 'echo $1' > out/x/tool; chmod +x out/x/tool; ln -s tool out/x/link"
    tasks = [make_task("index", command)]
    cluster.run("run", cluster.write_job(tasks), "--results", bucket.url)
    tasks.append(make_task("use", "test -d in/index/x/empty; in/index/x/link ok > out/x", inputs=["index/x"]))
    status = cluster.get_json("run", cluster.write_job(tasks), "--results", bucket.url, "--resume")
    assert status["attempt_count"] == 1
    assert bucket.get_object("use/x") == b"ok\n"


def test_example_runs_from_bucket_to_bucket_without_its_submitter(
    bucket: Bucket, start_cluster: Callable[..., Cluster], tmp_path: Path, results: Path
) -> None:
    example = copy_example(REPOSITORY / "examples/variant_calling", tmp_path / "example")
    for path in (example / "data").iterdir():
        bucket.put_object(f"data/{path.name}", path.read_bytes())
    (example / "bucket.toml").write_text((example / "job.toml").read_text().replace('"data/', f'"{bucket.url}/data/'))
    arguments = ["run", example / "bucket.toml", "--results", f"{bucket.url}/out"]
    cluster = start_cluster(worker_count=0)
    submitter = cluster.spawn("submitter", *arguments)
    (job,) = wait_until(lambda: cluster.get_json("jobs"))
    submitter.kill()
    cluster.start_worker()
    cluster.start_worker()
    cluster.run("wait", job["id"])

    def check_results(*options: str) -> None:
        cluster.run("run", example / "job.toml", "--results", results, *options)
        names = [key.removeprefix("out/") for key in bucket.list_keys("out/") if not key.startswith("out/.handoff/")]
        local_paths = [path for path in results.glob("[!.]*/**/*") if path.is_file()]
        assert len(names) == 17
        assert {name: bucket.get_object(f"out/{name}") for name in names} == {
            str(path.relative_to(results)): path.read_bytes() for path in local_paths
        }

    check_results()
    assert bucket.list_keys("out/.handoff/store") == []

    reads = (example / "data/S1_L001.fq.gz").read_bytes()
    (example / "data/007_L001.fq.gz").write_bytes(reads)
    bucket.put_object("data/007_L001.fq.gz", reads)
    status = cluster.get_json(*arguments, "--resume")
    executed_tasks = {name for name, task in cluster.get_tasks(status["id"]).items() if task["attempt_count"] > 0}
    expected_tasks = {"files/ref.fa", "index", "files/007/L001/reads.fq.gz", "gate/007", "split/007/L001", "concat"}
    expected_tasks |= {f"align/007/L001/{chunk}" for chunk in range(3)}
    expected_tasks |= {f"{prefix}/chr{number}" for prefix in ("merge/007", "call") for number in (20, 21, 22)}
    assert executed_tasks == expected_tasks
    check_results("--resume")
