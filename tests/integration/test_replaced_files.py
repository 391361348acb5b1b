"""A delivery moves what occupies its result path to .handoff/replaced, and gives the result what cp would."""

import os
import stat
import struct

import pytest
from harness import TIMEOUT_SECONDS, make_wait_command, read_tree, wait_until
from test_resume_lineage import make_task, resume

DEFAULT_ACL_NAME = "system.posix_acl_default"


def read_backups(results):
    """Returns the path and the text of each backup, whatever its job."""
    return sorted(item for path in results.glob(".handoff/replaced/*") for item in read_tree(path).items())


def write_version(cluster, text, **keys):
    return cluster.write_job([make_task("t", f"echo {text} > out/x", **keys)])


def test_each_replaced_version_is_kept_and_its_size_printed(cluster, results):
    assert "replaced" not in resume(cluster, write_version(cluster, "one"), results)
    assert f"{results}/.handoff/replaced has 4 B" in resume(cluster, write_version(cluster, "two"), results)
    (results / "t/x").write_text("TWO\n")
    resume(cluster, write_version(cluster, "two"), results)
    assert "replaced has 8 B" in resume(cluster, write_version(cluster, "two"), results)
    assert read_tree(results) == {"t/x": "two\n"}
    assert read_backups(results) == [("t/x", "TWO\n"), ("t/x", "one\n")]


@pytest.mark.parametrize("command", ["echo same > out/x", "mkdir out/x; echo same > out/x/file"])
def test_identical_bytes_get_no_backup(cluster, results, command):
    for job_id, prefix in enumerate(["true", ": edited"], start=1):
        resume(cluster, cluster.write_job([make_task("t", f"{prefix}; {command}")]), results)
        assert cluster.get_status(job_id)["delivered_result_count"] == 1
    assert read_backups(results) == []


def test_file_that_was_added_to_a_directory_result_is_kept(cluster, results):
    job = cluster.write_job([make_task("t", "mkdir out/x; echo vcf > out/x/calls")])
    resume(cluster, job, results)
    (results / "t/x/notes").write_text("mine")
    resume(cluster, job, results)
    assert read_tree(results) == {"t/x/calls": "vcf\n"}
    assert read_backups(results) == [("t/x/calls", "vcf\n"), ("t/x/notes", "mine")]


def test_symbolic_link_is_kept_and_its_target_unchanged(cluster, results, tmp_path):
    (tmp_path / "target").write_text("mine")
    (results / "t").mkdir(parents=True)
    (results / "t/x").symlink_to(tmp_path / "target")
    resume(cluster, write_version(cluster, "new"), results)
    assert [path.readlink() for path in results.glob(".handoff/replaced/*/t/x")] == [tmp_path / "target"]
    assert read_backups(results) == [("t/x", "mine")]


@pytest.mark.parametrize("command", ["run", "submit", "collect"])
def test_discard_replaced_keeps_no_backup(cluster, results, command):
    resume(cluster, write_version(cluster, "one"), results)
    job = write_version(cluster, "two")
    arguments = (
        [cluster.run("submit", job).stdout.strip(), "--overwrite"] if command == "collect" else [job, "--resume"]
    )
    cluster.run(command, *arguments, "--results", results, "--discard-replaced")
    wait_until(lambda: not list(results.glob(".handoff/claim-*")))
    assert read_tree(results) == {"t/x": "two\n"}
    assert read_backups(results) == []


@pytest.mark.parametrize("origin", ["result", "modified-result", "user"])
@pytest.mark.parametrize("reference", ["{directory}/x", "$CALLS/x", "{directory}/*"])
def test_file_that_its_own_task_reads_in_place_is_kept(cluster, results, origin, reference):
    text = "PASS\nLowQual\n"
    if origin != "user":
        command = "echo PASS; echo LowQual" if origin == "result" else "echo other"
        resume(cluster, cluster.write_job([make_task("t", f"({command}) > out/x")]), results)
    if origin != "result":
        (results / "t").mkdir(parents=True, exist_ok=True)
        (results / "t/x").write_text(text)
    command = f"grep PASS {reference.format(directory=results / 't')} > out/x"
    job = cluster.write_job([make_task("t", command, env={"CALLS": str(results / "t")})])
    resume(cluster, job, results)
    assert read_tree(results) == {"t/x": "PASS\n"}
    assert read_backups(results) == [("t/x", text)]


@pytest.mark.parametrize("is_edited", [False, True])
@pytest.mark.parametrize("source", ["file", "directory", "job"])
def test_source_that_has_moved_to_a_result_path_is_kept(cluster, results, source, is_edited):
    path = cluster.directory / "project/t/x"
    path.parent.mkdir(parents=True)
    job_text = 'tasks.t = { outputs = ["x"], results = ["x"], command = "echo new > out/x" }\n'
    if source != "job":
        job_text += f'files.input = "{path if source == "file" else path.parent}"\n'
        job_text += 'tasks.reader = { inputs = ["files/input"], command = "true" }'
    path.write_text(job_text if source == "job" else "reads\n")
    cluster.run("submit", path if source == "job" else cluster.write_job(job_text))
    text = path.read_text() + ("# An edit.\n" if is_edited else "")
    path.write_text(text)
    path.parents[1].rename(results)
    cluster.run("collect", 1, "--results", results, "--overwrite")
    assert read_tree(results) == {"t/x": "new\n"}
    assert read_backups(results) == [("t/x", text)]


def test_log_path_in_the_results_directory_does_not_prevent_a_repair(cluster, results):
    check = make_task("check", f"sample=S1; echo ok > out/x; sort -o {results}/$sample out/x")
    job = cluster.write_job([make_task("t", "echo bam > out/x"), check])
    resume(cluster, job, results)
    (results / "t/x").write_text("b")
    resume(cluster, job, results)
    assert read_tree(results)["t/x"] == "bam\n"
    assert read_backups(results) == [("t/x", "b")]


def make_acl(group_id):
    """Returns an ACL in the kernel's encoding that lets the group with `group_id` read."""
    no_id = 2**32 - 1
    entries = [(0x01, 7, no_id), (0x04, 5, no_id), (0x08, 5, group_id), (0x10, 5, no_id), (0x20, 0, no_id)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries)


def read_permissions(path):
    attributes = {name: os.getxattr(path, name) for name in os.listxattr(path)}
    return path.stat().st_gid, stat.filemode(path.stat().st_mode), attributes


@pytest.mark.parametrize("setting", ["group", "acl"])
@pytest.mark.parametrize("case", ["new-directory", "used-directory", "subdirectory"])
def test_result_gets_the_permissions_of_a_copy(cluster, results, setting, case):
    if case == "used-directory":
        resume(cluster, cluster.write_job([make_task("earlier", "echo > out/x")]), results)
    directory = results / "t" if case == "subdirectory" else results
    directory.mkdir(parents=True, exist_ok=True)
    group_id = next((group for group in os.getgroups() if group != os.getegid()), 4242)
    try:
        if setting == "group":
            os.chown(directory, -1, group_id)
            directory.chmod(0o2770)
        else:
            os.setxattr(directory, DEFAULT_ACL_NAME, make_acl(group_id))
    except OSError as error:
        pytest.skip(f"cannot set the {setting} of {directory}: {error}")
    if setting == "group" and not directory.stat().st_mode & stat.S_ISGID:
        pytest.skip(f"this user cannot set the set-group-ID bit for group {group_id}")
    names = ["x", "tree"]
    task = make_task("t", "mkdir out/tree; echo | tee out/x out/tree/x", outputs=names, results=names)
    resume(cluster, cluster.write_job([task]), results)
    (results / "t/copy").mkdir()
    for name in ("t/file", "t/copy/file"):
        (results / name).write_text("")
    for name, copy_name in {"x": "file", "tree": "copy", "tree/x": "copy/file"}.items():
        assert read_permissions(results / "t" / name) == read_permissions(results / "t" / copy_name), name
    assert (results / ".handoff").stat().st_mode & 0o777 == 0o700


def test_takeover_keeps_a_backup_of_a_result_that_it_has_delivered_again(cluster, results, tmp_path):
    """The takeover delivers `x` again with its bytes, and then reruns the task for the deleted `y`."""
    gate = tmp_path / "gate"
    command = f"[ $HANDOFF_JOB_ID = 1 ] || {{ {make_wait_command(gate)}; }}; echo $HANDOFF_JOB_ID > out/x; touch out/y"
    assemble = make_task("assemble", command, outputs=["x", "y"], results=["x", "y"])

    def write_job(annotate_command):
        annotate = make_task("annotate", f"{annotate_command} out/x", ["assemble/x"])
        return cluster.write_job([{"hold_on_failure": "1h"}, assemble, annotate])

    resume(cluster, write_job("false"), results, exit_code=1)
    (results / "assemble/y").unlink()
    earlier_inode = (results / "assemble/x").stat().st_ino
    run = cluster.spawn("run", "run", write_job("cp in/assemble/x"), "--results", results, "--resume")
    wait_until(lambda: (results / "assemble/x").stat().st_ino != earlier_inode, "the takeover has delivered x")
    gate.touch()
    assert run.wait(TIMEOUT_SECONDS) == 0
    assert read_tree(results)["assemble/x"] == "2\n"
    assert ("assemble/x", "1\n") in read_backups(results)
