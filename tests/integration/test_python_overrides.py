"""The bytes of the Python client's `overrides`."""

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
