"""A resume compares the files whose absolute paths are words of a command."""

import pytest
from harness import read_tree
from test_resume_lineage import check_nothing_remains, make_copy, make_task, resume


@pytest.mark.parametrize(
    "command", ["cp {} out/x", "cat <'{}' > out/x", "dd if={} of=out/x", 'bash -c "cat {}; :" >out/x']
)
def test_changed_file_needs_a_choice_and_outdates_only_its_descendants(cluster, results, tmp_path, command):
    reads = tmp_path / "reads"
    reads.write_text("old")
    other = make_task("other", "echo $HANDOFF_JOB_ID > out/x")
    job = cluster.write_job([make_task("split", command.format(reads)), make_copy("call"), other])
    resume(cluster, job, results)
    reads.write_text("resequenced")
    assert f"--rerun-env {reads} " in resume(cluster, job, results, exit_code=2)
    resume(cluster, job, results, "--rerun-env", reads)
    assert read_tree(results) == {"split/x": "resequenced", "call/x": "resequenced", "other/x": "1\n"}
    check_nothing_remains(cluster, job, results)
    reads.write_text("again")
    resume(cluster, job, results)
    assert read_tree(results)["call/x"] == "again"


def test_ignored_file_keeps_results_and_hides_no_other_file(cluster, results, tmp_path):
    for name in ("log", "reads"):
        (tmp_path / name).write_text("old")
    job = cluster.write_job([make_task("split", f"cat {tmp_path}/log {tmp_path}/reads > out/x")])
    resume(cluster, job, results)
    (tmp_path / "log").write_text("longer")
    assert " and 0 remain" in resume(cluster, job, results, "--ignore-env", tmp_path / "log")
    (tmp_path / "reads").write_text("longer")
    assert f"--rerun-env {tmp_path}/reads " in resume(cluster, job, results, exit_code=2)


def test_files_that_the_job_writes_are_no_change(cluster, results, tmp_path):
    for name in ("log", "copy", "marker"):
        (tmp_path / name).write_text("old")
    (tmp_path / "lock").touch()
    command = (
        f"truncate -s 0 {tmp_path}/lock; "
        f"echo a >> {tmp_path}/log; wc {tmp_path}/log | tee -a '{tmp_path}/copy'; touch {tmp_path}/marker; "
        f"ls {tmp_path} {results}/split/x /proc/uptime || true; echo $HANDOFF_JOB_ID > out/x"
    )
    job = cluster.write_job([make_task("split", command), make_copy("call")])
    for _ in range(2):
        resume(cluster, job, results)
        (results / "split/x").unlink()
        (results / "call/x").unlink()
    resume(cluster, job, results)
    (results / "split/x").touch()
    assert " and 0 remain" in resume(cluster, job, results)


@pytest.mark.parametrize(("option", "expected_text"), [("--rerun-env", "resequenced"), ("--ignore-env", "old")])
def test_changed_file_with_delimiters_in_its_path_needs_a_choice(cluster, results, tmp_path, option, expected_text):
    reads = tmp_path / "year=2026" / "12:00,a"
    name = str(reads).replace(",", "%2C")
    reads.parent.mkdir()
    reads.write_text("old")
    job = cluster.write_job([make_task("split", f'cp "${{READS:-{reads}}}" out/x')])
    resume(cluster, job, results)
    reads.write_text("resequenced")
    assert f"{option} {name} " in resume(cluster, job, results, exit_code=2)
    resume(cluster, job, results, option, name)
    assert read_tree(results) == {"split/x": expected_text}
    check_nothing_remains(cluster, job, results)
