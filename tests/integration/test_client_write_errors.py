"""Errors of the results directory's file system, and of the client's descriptor limit."""

import resource
import subprocess

import pytest
from harness import BINARY, TIMEOUT_SECONDS, make_wait_command, read_tree, wait_until

FILE_COUNT = 40
FILE_TASK = {"name": "t", "command": "echo data > out/x", "outputs": ["x"], "results": ["x"]}
DIRECTORY_TASK = {**FILE_TASK, "command": f"mkdir out/x; for i in $(seq {FILE_COUNT}); do echo data > out/x/$i; done"}
DIRECTORY_RESULTS = {f"t/x/{index + 1}": "data\n" for index in range(FILE_COUNT)}


def submit_and_find_staged_path(cluster, results, task):
    """Returns the path to which a collector downloads the task's result. The result is then ready to be collected."""
    gate = cluster.directory / "gate"
    cluster.submit([{**task, "command": f"{make_wait_command(gate)}; {task['command']}"}])
    collector = cluster.spawn("collect", "collect", 1, "--results", results)
    (staging_directory,) = wait_until(lambda: list(results.glob(".handoff/partial-*")))
    collector.kill()
    collector.wait()
    gate.touch()
    cluster.wait_for_task(1, "t", "finished")
    return staging_directory / "0"


def collect_with_injection(cluster, results, path, injection):
    """Applies a strace injection to the system calls on `path`."""
    command = ["strace", "-f", "-o", cluster.directory / "strace.txt", "-P", path, "-e", f"inject={injection}"]
    # LeakSanitizer does not work under ptrace.
    sanitizer_options = cluster.environment.get("ASAN_OPTIONS", "") + ":detect_leaks=0"
    return subprocess.run(
        [*command, BINARY, "collect", "1", "--results", results],
        env={**cluster.environment, "ASAN_OPTIONS": sanitizer_options},
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
    )


def check_result_is_kept(cluster, results, expected_results):
    assert read_tree(results) == {}
    assert cluster.get_status(1)["delivered_result_count"] == 0
    cluster.run("collect", 1, "--results", results)
    assert read_tree(results) == expected_results


@pytest.mark.parametrize(
    ("task", "entry", "system_call"),
    [
        (FILE_TASK, "", "close"),
        (DIRECTORY_TASK, "", "fsync"),
        (DIRECTORY_TASK, "1", "close"),
        (DIRECTORY_TASK, "9", "close"),
    ],
)
def test_deferred_write_error_confirms_nothing(cluster, results, task, entry, system_call):
    path = submit_and_find_staged_path(cluster, results, task) / entry
    result = collect_with_injection(cluster, results, path, f"{system_call}:error=EDQUOT")
    assert result.returncode == 1 and f"{path}: {system_call}: Disk quota exceeded" in result.stderr, result.stderr
    check_result_is_kept(cluster, results, {"t/x": "data\n"} if task is FILE_TASK else DIRECTORY_RESULTS)


def test_archive_that_reads_back_as_zeros_confirms_nothing(cluster, results):
    path = submit_and_find_staged_path(cluster, results, DIRECTORY_TASK)
    # A header of zeros ends a tar archive, and this one has no other bytes.
    result = collect_with_injection(cluster, results, path, "read:retval=1024:when=1")
    assert result.returncode == 1 and "returned the archive with checksum" in result.stderr, result.stderr
    check_result_is_kept(cluster, results, DIRECTORY_RESULTS)


@pytest.mark.parametrize("limits", [(16, 4096), (160, 160)])
def test_uploads_to_many_workers_stay_within_the_descriptor_limit(start_cluster, limits):
    sample_count = 600
    cluster = start_cluster(worker_count=20 if limits[0] == limits[1] else 2, cpus=1)
    for sample in range(sample_count):
        (cluster.directory / f"reads-{sample}").write_text(str(sample))
    job = cluster.write_job(f"""
        axes.sample = {sample_count}
        files.reads = "reads-{{sample}}"
        tasks.align = {{ for = ["sample"], inputs = ["files/reads"], command = ["true"] }}
    """)
    result = cluster.run("run", job, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, limits))
    assert "Too many open files" not in result.stderr
    assert cluster.get_status(1)["task_counts"]["finished"] == sample_count
