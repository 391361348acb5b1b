"""Entries of [files] that are URLs, which the workers import."""

import json
import os
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from faulty_proxy import Fault
from harness import BINARY, REPOSITORY, Cluster, make_wait_command, read_tree, run_handoff, wait_until
from object_store import ACCESS_KEY, SECRET_KEY, Bucket


def make_job(reads_url: str, samples: list[str], command: str = "cat in/files/reads > out/bam", keys: str = "") -> str:
    return f"""
        {keys}
        axes.sample = {json.dumps(samples)}
        files.reads = "{reads_url}"
        [tasks.align]
        for = ["sample"]
        inputs = ["files/reads"]
        command = {json.dumps(command)}
        outputs = ["bam"]
        results = ["bam"]
    """


def write_reads(directory: Path, samples: list[str]) -> str:
    """Returns the URL for files.reads."""
    directory.mkdir()
    for sample in samples:
        (directory / f"{sample}.fq").write_text(sample)
    return f"file://{directory}/{{sample}}.fq"


def count_downloads(bucket: Bucket, key: str) -> int:
    return bucket.proxy.requests.count(f"GET /{bucket.name}/{key}")


def test_imports_every_scheme_from_cells_and_directories(bucket: Bucket, cluster: Cluster, results: Path) -> None:
    directory = cluster.directory
    bucket.put_object("reads/a b+%ä.fq", "s3 ")
    bucket.put_object("reads/b.fq", "http ")
    bucket.put_object("index/sub/table", "table ")
    bucket.put_object("bed/a?#%20.bed", "bed")
    (directory / "c.fq").write_text("file ")
    (directory / "d.fq").write_text("upload ")
    http_url = bucket.allow_anonymous_reads()
    sources = [f"{bucket.url}/reads/a b+%ä.fq", f"{http_url}/reads/b.fq", f"file://{directory}/c.fq", "d.fq"]
    rows = "".join(f"{sample},{source},a?#%20\n" for sample, source in zip("abcd", sources, strict=True))
    (directory / "samples.csv").write_text("sample,fastq,panel\n" + rows)
    job = f"""
        tables = ["samples.csv"]
        files = {{ reads = "{{fastq}}", index = "{bucket.url}/index/", bed = "{http_url}/bed/{{panel}}.bed" }}
        [tasks.align]
        for = ["sample"]
        inputs = ["files/reads", "files/index", "files/bed"]
        command = "cat in/files/reads in/files/index/sub/table in/files/bed > out/bam"
        outputs = ["bam"]
        results = ["bam"]
    """
    assert "4 tasks, 6 input files" in cluster.run("validate", cluster.write_job(job)).stdout
    cluster.run("run", cluster.write_job(job), "--results", results)
    kinds = {"a": "s3", "b": "http", "c": "file", "d": "upload"}
    assert read_tree(results) == {f"align/{sample}/bam": f"{kind} table bed" for sample, kind in kinds.items()}
    assert count_downloads(bucket, "index/sub/table") == 1
    assert cluster.get_status(1)["bytes_imported"] >= len("s3 http file table bed")


def test_resume_runs_only_what_descends_from_a_replaced_source(bucket: Bucket, cluster: Cluster, results: Path) -> None:
    for sample in "abc":
        bucket.put_object(f"{sample}.fq", sample)
    job = cluster.write_job(make_job(f"{bucket.url}/{{sample}}.fq", list("abc")))
    cluster.run("run", job, "--results", results)
    bucket.put_object("b.fq", "B")
    plan = cluster.run("run", job, "--results", results, "--resume", "--dry-run").stdout
    assert [line.split(":")[0] for line in plan.splitlines()] == ["align/b", "files/b/reads"]
    assert "the source has changed" in plan
    # The key `store` is not part of any fingerprint.
    cluster.run("run", job, "--results", results, "--resume", "--set", f'store="{bucket.url}/scratch"')
    assert read_tree(results) == {"align/a/bam": "a", "align/b/bam": "B", "align/c/bam": "c"}
    assert [count_downloads(bucket, f"{sample}.fq") for sample in "abc"] == [1, 2, 1]
    assert bucket.list_keys("scratch") == []


def test_resume_refuses_a_file_with_other_bytes_and_the_same_version(
    cluster: Cluster, results: Path, tmp_path: Path
) -> None:
    source = tmp_path / "A.fq"

    def replace_source(text: str) -> None:
        (tmp_path / "new").write_text(text)
        os.utime(tmp_path / "new", (1e9, 1e9))
        (tmp_path / "new").rename(source)

    replace_source("AAAA")
    arguments = ("run", cluster.write_job(make_job(f"file://{tmp_path}/{{sample}}.fq", ["A"])), "--results", results)
    cluster.run(*arguments)
    replace_source("CCCC")
    assert f"such as {source}, have other bytes" in cluster.run(*arguments, "--resume", exit_code=2).stderr
    replace_source("AAAA")
    assert " 0 remain" in cluster.run(*arguments, "--resume").stderr
    replace_source("CCCC")
    cluster.run(*arguments, "--resume", "--verify", exit_code=2)
    source.touch()
    cluster.run(*arguments, "--resume")
    assert read_tree(results) == {"align/A/bam": "CCCC"}


@pytest.mark.parametrize("is_replaced", [False, True])
def test_takeover_adopts_no_reader_of_a_replaced_file_with_the_same_version(cluster, results, tmp_path, is_replaced):
    source = tmp_path / "reads.fq"

    def replace_source(text):
        (tmp_path / "new").write_text(text)
        os.utime(tmp_path / "new", (1e9, 1e9))
        (tmp_path / "new").rename(source)

    def write_job(command):
        header = {"name": "cohort", "files": {"reads": f"file://{source}"}, "hold_on_failure": "24h"}
        tasks = [
            {"name": "align", "command": "echo $(cat in/files/reads) $HANDOFF_JOB_ID > out/x", "inputs": "files/reads"},
            {"name": "sort", "command": "cp in/align/x out", "inputs": "align/x"},
            {"name": "call", "command": command, "inputs": "sort/x", "results": "x", "retries": 0},
        ]
        return cluster.write_job([header, *({**task, "outputs": "x"} for task in tasks)])

    replace_source("AAAA")
    cluster.run("run", write_job("exit 1"), "--results", results, exit_code=1)
    if is_replaced:
        replace_source("CCCC")
    job = write_job("cp in/sort/x out")
    cluster.run("run", job, "--results", results, "--resume")
    assert read_tree(results) == {"call/x": "CCCC 2\n" if is_replaced else "AAAA 1\n"}
    assert " 0 remain" in cluster.run("run", job, "--results", results, "--resume", "--verify").stderr


def test_many_sources_in_one_directory_are_found_in_its_listing(bucket: Bucket, tmp_path: Path, results: Path) -> None:
    samples = [f"S {index}" for index in range(300)]
    for sample in samples:
        bucket.put_object(f"reads/{sample}.fq", sample)
    job = tmp_path / "job.toml"
    job.write_text(make_job(f"{bucket.url}/reads/{{sample}}.fq", [*samples, "absent"]))
    assert "reads/absent.fq" in run_handoff("validate", job, exit_code=2).stderr
    assert len(bucket.proxy.requests) <= 4
    job.write_text(make_job(f"{bucket.url}/reads/{{sample}}.fq", samples))
    run_handoff("run", job, "--results", results, "--local", 1)
    assert read_tree(results) == {f"align/{sample}/bam": sample for sample in samples}
    # A smaller job looks each source up by itself, and must get the same versions.
    job.write_text(make_job(f"{bucket.url}/reads/{{sample}}.fq", samples[:3]))
    assert run_handoff("run", job, "--results", results, "--local", 1, "--resume", "--dry-run").stdout == ""


def test_reproduce_imports_the_inputs(tmp_path: Path) -> None:
    job = tmp_path / "job.toml"
    job.write_text(make_job(write_reads(tmp_path / "reads", ["a", "b"]), ["a", "b"]))
    script = run_handoff("reproduce", job, "align/b", "--directory", tmp_path / "copy", "--local", 1).stdout.strip()
    subprocess.run([script], check=True)
    assert (tmp_path / "copy/work/out/bam").read_text() == "b"


def test_python_client_passes_urls_and_the_store(tmp_path: Path) -> None:
    write_reads(tmp_path / "reads", ["a"])
    script = f"""if True:
        import pathlib, handoff, pytest
        job = handoff.Job("job", store="file://{tmp_path}/store")
        with pytest.raises(ValueError, match="pass a URL as a str"):
            job.add_file("reads", pathlib.Path("s3://bucket/key"))
        reads = job.add_file("reads", "file://{tmp_path}/reads/a.fq")
        job.add_task("copy", "cp in/files/reads out/x", inputs=[reads], outputs=["x"], results=["x"])
        job.write_file("job.jsonl")
    """
    environment = {**os.environ, "PYTHONPATH": str(REPOSITORY / "python")}
    subprocess.run([sys.executable, "-c", script], cwd=tmp_path, env=environment, check=True)
    status = run_handoff("run", "job.jsonl", "--local", 1, "--results", "results", "--json", cwd=tmp_path).stdout
    assert json.loads(status)["store_url"] == f"file://{tmp_path}/store"
    assert read_tree(tmp_path / "results") == {"copy/x": "a"}


def test_imports_stay_two_waves_ahead_and_land_at_their_readers(
    start_cluster: Callable[..., Cluster], tmp_path: Path, results: Path
) -> None:
    cluster = start_cluster(worker_count=2, cpus=2, scheduler_arguments=["--replication", "none"])
    samples = [f"{index:04}" for index in range(40)]
    command = make_wait_command(tmp_path / "go") + "; cat in/files/reads > out/bam"
    job_id = cluster.submit(make_job(write_reads(tmp_path / "reads", samples), samples, command), "--results", results)

    def list_workers(prefix: str, state: str) -> dict[str, str]:
        tasks = cluster.get_tasks(job_id).values()
        return {
            row["name"].split("/")[1]: row["worker"]
            for row in tasks
            if row["name"].startswith(prefix) and row["state"] == state
        }

    wait_until(lambda: len(list_workers("align/", "running")) == 4 and len(list_workers("files/", "finished")) >= 8)
    time.sleep(0.3)
    imports = list_workers("files/", "finished")
    assert len(imports) == 8
    assert list_workers("align/", "running").items() <= imports.items()
    (tmp_path / "go").touch()
    cluster.run("wait", job_id)
    assert len(read_tree(results)) == len(samples)


@pytest.mark.parametrize("keeps_version", [False, True])
def test_changed_source_fails_its_import_and_rolls_nothing_back(
    start_cluster: Callable[..., Cluster], tmp_path: Path, results: Path, keeps_version: bool
) -> None:
    cluster = start_cluster(worker_count=1)
    source = tmp_path / "reads"
    source.write_text("old")
    reader = {"inputs": ["files/reads"], "outputs": ["x"], "results": ["x"], "command": "cp in/files/reads out/x"}
    job: list[dict[str, Any]] = [
        {"files": {"reads": f"file://{source}"}},
        {**reader, "name": "early"},
        {"name": "gate", "command": make_wait_command(tmp_path / "go") + "; touch out/x", "outputs": ["x"]},
        {**reader, "name": "late", "inputs": ["files/reads", "gate/x"]},
    ]
    job_id = cluster.submit(job, "--results", results)
    wait_until((results / "early/x").exists)
    modified_at_ns = source.stat().st_mtime_ns
    source.write_text("new")
    os.utime(source, ns=(0, modified_at_ns + (0 if keeps_version else 10**9)))
    cluster.workers["worker-0"].kill()
    (tmp_path / "go").touch()
    cluster.start_worker()
    cluster.run("wait", job_id, exit_code=1)
    assert f"file://{source}" in cluster.get_status(job_id)["errors"][0]
    tasks = cluster.get_tasks(job_id)
    assert [tasks[name]["attempt_count"] for name in ("files/reads", "early", "late")] == [2, 1, 0]
    assert read_tree(results) == {"early/x": "old"}


@pytest.mark.parametrize(
    ("url", "variables", "cause"),
    [
        ("{bucket}/absent.fq", {}, "does not exist"),
        ("{bucket}/absent/", {}, "no key has this prefix"),
        ("{bucket}/a.fq", {"AWS_SECRET_ACCESS_KEY": "wrong"}, "403"),
        ("gs://bucket/a.fq", {}, "s3://"),
        ("file:///absent/a.fq", {}, "No such file"),
    ],
)
def test_unreadable_source_is_refused_at_the_submit(
    bucket: Bucket, tmp_path: Path, url: str, variables: dict[str, str], cause: str
) -> None:
    bucket.put_object("a.fq", "a")
    url = url.format(bucket=bucket.url)
    (tmp_path / "job.toml").write_text(make_job(url, ["a"]))
    message = run_handoff("validate", "job.toml", cwd=tmp_path, env={**os.environ, **variables}, exit_code=2).stderr
    assert message.startswith("handoff: job.toml:4: cannot read files/reads")
    assert url in message
    assert cause in message


@pytest.mark.parametrize(
    ("status", "code"), [(404, "NoSuchKey"), (403, "SignatureDoesNotMatch"), (400, "ExpiredToken")]
)
def test_import_that_the_bucket_refuses_fails_with_its_cause(
    bucket: Bucket, cluster: Cluster, results: Path, status: int, code: str
) -> None:
    bucket.put_object("a.fq", "a")
    bucket.proxy.faults = [Fault("error", "^GET .*a.fq", status=status, code=code)]
    job = cluster.write_job(make_job(f"{bucket.url}/a.fq", ["a"]))
    message = cluster.run("run", job, "--results", results, exit_code=1).stderr
    assert f"{bucket.url}/a.fq" in message
    assert code in message


def test_outage_shows_in_the_status_and_uses_no_retry(bucket: Bucket, cluster: Cluster, results: Path) -> None:
    bucket.put_object("a.fq", "a")
    bucket.proxy.faults = [Fault("error", "^GET .*a.fq", status=503, code="SlowDown")]
    job_id = cluster.submit(make_job(f"{bucket.url}/a.fq", ["a"]), "--results", results)
    (note,) = wait_until(lambda: cluster.get_status(job_id)["notes"])
    assert f"{bucket.url}/a.fq" in note
    assert "SlowDown" in note
    assert [worker["state"] for worker in cluster.get_json("workers")] == ["active", "active"]
    bucket.proxy.faults = []
    cluster.run("wait", job_id)
    assert read_tree(results) == {"align/a/bam": "a"}
    assert cluster.get_json("events", job_id, "--kind", "attempt_failed") == []


def test_cancel_ends_an_import_that_hangs(bucket: Bucket, cluster: Cluster, results: Path) -> None:
    bucket.put_object("a.fq", "a")
    bucket.proxy.faults = [Fault("hold", "^GET .*a.fq")]
    job_id = cluster.submit(make_job(f"{bucket.url}/a.fq", ["a"]), "--results", results)
    wait_until(lambda: count_downloads(bucket, "a.fq") > 0)
    cluster.run("cancel", job_id)
    wait_until(lambda: not any(worker.list_job_entries() for worker in cluster.workers.values()), timeout=10)


def test_storage_file_reaches_local_workers_and_no_credential_the_scheduler(
    bucket: Bucket, tmp_path: Path, results: Path
) -> None:
    bucket.put_object("a.fq", "a")
    credentials = json.dumps({"Version": 1, "AccessKeyId": ACCESS_KEY, "SecretAccessKey": SECRET_KEY})
    (tmp_path / "credentials.json").write_text(credentials)
    (tmp_path / "storage.toml").write_text(f"""
        [s3.{bucket.name}]
        endpoint = "{bucket.proxy.endpoint}"
        credentials_command = "sleep 0.3; cat {tmp_path}/credentials.json"
    """)
    (tmp_path / "job.toml").write_text(make_job(f"{bucket.url}/a.fq", ["a"]))
    options: dict[str, Any] = {"cwd": tmp_path, "env": {**os.environ, "AWS_SECRET_ACCESS_KEY": "wrongsecret"}}
    run_handoff("run", "job.toml", "--local", 1, "--results", results, "--storage", "storage.toml", **options)
    assert read_tree(results) == {"align/a/bam": "a"}

    run_handoff("cluster", "start", "--workers", 1, "--directory", "cluster", "--storage", "storage.toml", **options)
    try:
        arguments = ["--results", "again", "--access", "cluster/access", "--storage", "storage.toml"]
        run_handoff("run", "job.toml", *arguments, **options)
        state_directory = tmp_path / "cluster/scheduler"
        (scheduler,) = find_processes(f"{BINARY}\0scheduler\0--state-directory\0", tmp_path)
        for path in [scheduler / "environ", *state_directory.rglob("*")]:
            contents = path.read_bytes() if path.is_file() else b""
            assert not any(text.encode() in contents for text in (SECRET_KEY, "wrongsecret", "ACCESS_KEY")), path
    finally:
        run_handoff("cluster", "stop", "--directory", "cluster", **options)


def find_processes(command_prefix: str, directory: Path) -> list[Path]:
    """Returns the /proc entries of the processes that have this command line, and this test's `directory` as theirs."""
    entries = []
    for entry in Path("/proc").glob("[0-9]*"):
        try:
            if (entry / "cmdline").read_text().startswith(command_prefix) and (entry / "cwd").resolve() == directory:
                entries.append(entry)
        except (OSError, UnicodeDecodeError):
            continue
    return entries
