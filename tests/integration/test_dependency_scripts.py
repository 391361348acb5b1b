"""`make test` fails, instead of skipping tests, if it cannot install their programs."""

import subprocess

import pytest
from harness import REPOSITORY


@pytest.mark.parametrize(
    ("script", "variable"),
    [("install-test-servers", "HANDOFF_TEST_SERVERS"), ("install-miniwdl", "HANDOFF_TEST_MINIWDL")],
)
def test_missing_micromamba_is_an_error(tmp_path, script, variable):
    for program in ("bash", "flock"):
        (tmp_path / program).symlink_to(f"/usr/bin/{program}")
    environment = {"PATH": str(tmp_path), variable: str(tmp_path / "missing")}
    process = subprocess.run([REPOSITORY / "packaging" / script], env=environment, capture_output=True, text=True)
    assert process.returncode == 1
    assert "Install micromamba" in process.stderr and variable in process.stderr
