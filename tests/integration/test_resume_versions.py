"""A resume reads a result only if its version is unknown, or with --verify."""

import mmap
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
from harness import BINARY
from test_resume_lineage import make_task, resume

RESULT_BYTES = 16 << 20


@pytest.fixture(params=["out/x", "out/x/file"])
def job(request, cluster, results):
    """A job whose one large result, a file or a directory, is delivered."""
    (cluster.directory / "input").write_text("input")
    command = f"mkdir -p {Path(request.param).parent}; yes | head -c {RESULT_BYTES} > {request.param} || true"
    job = cluster.write_job([{"files": {"input": "input"}}, make_task("t", command, ["files/input"])])
    resume(cluster, job, results)
    return job


def count_result_reads(cluster, job, results, *arguments):
    """Returns how often a resume, which must keep every result, reads the size of the result."""
    # The counters of a process include those of the children that it has waited for.
    command = ["sh", "-c", '"$@" && cat /proc/$$/io', "sh", BINARY, "run", job, "--results", results, "--resume"]
    process = subprocess.run([*command, *arguments], env=cluster.environment, capture_output=True, text=True)
    assert process.returncode == 0, process.stderr
    assert "0 remain" in process.stderr
    return int(process.stdout.split()[1]) // RESULT_BYTES


def get_data_path(results):
    return results / "t/x/file" if (results / "t/x").is_dir() else results / "t/x"


def test_only_verify_reads_an_unchanged_result(cluster, job, results):
    assert count_result_reads(cluster, job, results, "--dry-run") == 0
    assert count_result_reads(cluster, job, results) == 0
    assert count_result_reads(cluster, job, results, "--verify") > 0


def test_copied_directory_is_read_once_and_stays_current(cluster, job, results, tmp_path):
    copy = shutil.copytree(results, tmp_path / "copy")
    assert count_result_reads(cluster, job, copy) > 0
    assert count_result_reads(cluster, job, copy) == 0


def test_result_that_a_resume_has_dated_is_not_read(cluster, job, results):
    earlier_time_ns = get_data_path(results).stat().st_mtime_ns
    os.utime(cluster.directory / "input")
    assert count_result_reads(cluster, job, results) == 0
    assert get_data_path(results).stat().st_mtime_ns > earlier_time_ns
    assert count_result_reads(cluster, job, results) == 0


def test_write_that_keeps_the_size_and_the_modification_time_is_noticed(cluster, job, results):
    path = get_data_path(results)
    status = path.stat()
    with path.open("r+") as file:
        file.write("n")
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert "1 remain" in resume(cluster, job, results)
    assert path.read_text().startswith("y")


def does_flush_expose_mapped_write(path):
    """Whether a mapped write after fdatasync changes the times, which it does not on tmpfs."""
    path.write_text("x")
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[0] = ord("y")
        os.utime(path, (1, 1))
        os.fdatasync(file)
        mapping[0] = ord("z")
    return path.stat().st_mtime != 1


def test_second_write_to_a_mapped_page_is_noticed(cluster, job, results, tmp_path):
    if not does_flush_expose_mapped_write(tmp_path / "probe"):
        pytest.skip("the file system of tmp_path does not write pages back")
    path = get_data_path(results)
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[0] = ord("y")
        os.utime(path)
        assert "0 remain" in resume(cluster, job, results)
        mapping[0] = ord("n")
    assert "1 remain" in resume(cluster, job, results)
    assert path.read_text().startswith("y")


@pytest.fixture
def tmpfs_results():
    """A results directory whose dirty pages are never written back."""
    with tempfile.TemporaryDirectory(prefix="handoff-test-", dir="/dev/shm") as directory:
        yield Path(directory, "results")


def test_verify_finds_bytes_that_changed_without_a_new_version(cluster, tmpfs_results, tmp_path):
    results = tmpfs_results
    gate = tmp_path / "gate"
    gate.touch()
    job = cluster.write_job([make_task("t", f"(cd {tmp_path}; test -e gate) && echo right > out/x")])
    resume(cluster, job, results)
    with (results / "t/x").open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        # Only the first write to a mapped page updates the times of its file.
        mapping[0] = ord("r")
        os.utime(results / "t/x")
        assert "0 remain" in resume(cluster, job, results)
        status = (results / "t/x").stat()
        mapping[0] = ord("n")
    if (results / "t/x").stat().st_ctime_ns != status.st_ctime_ns:
        pytest.skip("the page was written back, so the second write has changed the version")
    assert "0 remain" in resume(cluster, job, results)
    gate.unlink()
    assert "1 remain" in resume(cluster, job, results, "--verify", exit_code=1)
    gate.touch()
    assert "1 remain" in resume(cluster, job, results)
    assert (results / "t/x").read_text() == "right\n"
