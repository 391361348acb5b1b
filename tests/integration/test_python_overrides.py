"""The values of the Python client's `overrides` and options."""

import os
from pathlib import Path

import pytest
from handoff import Client, Job
from harness import BINARY


@pytest.mark.parametrize("is_toml_job", [False, True])
def test_overrides_keep_their_bytes(cluster, results, is_toml_job):
    command = 'printf %s "$A,$B,$C" > out/x'
    job = Job("job")
    job.add_task("write", command, outputs=["x"], results=["x"])
    if is_toml_job:
        job = cluster.write_job(f"tasks.write = {{ outputs = 'x', results = 'x', command = '{command}' }}")
    overrides = {"env.A": b"hg38\xff", "env.B": "a\x7f", "env.C": Path(os.fsdecode(b"/r\xe9f/\xc3\xa9"))}
    Client(cluster.access_file, program=BINARY).run_job(job, results, overrides=overrides)
    assert (results / "write/x").read_bytes() == b"hg38\xff,a\x7f,/r\xe9f/\xc3\xa9"


def test_relative_str_for_job_object_starts_at_current_directory(cluster, results, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "mask.bed").write_text("masked\n")
    job = Job("job")
    job.add_external("mask", "absent.bed")
    command = "cat in/external/mask > out/x || true"
    job.add_task("read", command, optional_inputs=["external/mask"], outputs=["x"], results=["x"])
    Client(cluster.access_file, program=BINARY).run_job(job, results, overrides={"external.mask": "mask.bed"})
    assert (results / "read/x").read_text() == "masked\n"


def test_list_of_variable_names_is_no_pattern(results, tmp_path, monkeypatch):
    job = Job("job")
    job.add_task("write", 'echo "$Z$ZA" > out/x', outputs=["x"], results=["x"])
    client = Client(program=BINARY)
    monkeypatch.setenv("Z", "1")
    monkeypatch.setenv("ZA", "1")
    client.run_job(job, results, local_worker_count=1)
    monkeypatch.setenv("ZA", "2")
    assert client.plan_resume(job, results, ignore_env=["ZA", "ZB"], local_worker_count=1) == {}
    monkeypatch.setenv("Z", "2")
    assert list(client.plan_resume(job, results, ignore_env=["ZA"], rerun_env=["Z"], local_worker_count=1)) == ["write"]
