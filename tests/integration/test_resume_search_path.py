"""A resume after PATH or LD_LIBRARY_PATH has come to select other programs."""

import os

import pytest
from harness import read_tree, run_handoff

JOB = r"""
external = {}
[tasks.align]
outputs = "o"
results = "o"
command = 'cat "$(tr : "\n" <<< "$NAME" | grep /tool-)/version" > out/o'
"""


@pytest.mark.parametrize("name", ["PATH", "LD_LIBRARY_PATH"])
def test_other_directory_in_search_path_needs_a_choice(tmp_path, results, name):
    def resume_job(directory_name, *options, exit_code=0):
        environment = os.environ | {name: f"{tmp_path / directory_name}:{os.environ['PATH']}"}
        arguments = ["run", tmp_path / "job.toml", "--results", results, "--local=1", "--resume", *options]
        return run_handoff(*arguments, env=environment, exit_code=exit_code).stderr

    (tmp_path / "job.toml").write_text(JOB.replace("NAME", name))
    for version in ("1", "2"):
        (tmp_path / f"tool-{version}").mkdir()
        (tmp_path / f"tool-{version}/version").write_text(version)
    (tmp_path / "tool-link").symlink_to("tool-1")
    resume_job("tool-1")
    assert " 0 remain" in resume_job("tool-link")
    assert f"environment has changed in {name}." in resume_job("tool-2", exit_code=2)
    assert read_tree(results) == {"align/o": "1"}
    resume_job("tool-2", "--rerun-env", name)
    assert read_tree(results) == {"align/o": "2"}
