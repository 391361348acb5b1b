"""A results URL refuses the same paths as a results directory, and what the storage would not list."""

import shutil

import pytest
import test_results_url
from harness import read_tree
from test_results_url import submit_and_wait

location = test_results_url.location


def make_task(name, command, outputs=("x",), inputs=()):
    return {"name": name, "command": command, "inputs": inputs, "outputs": outputs, "results": outputs}


def submit_refused_job(cluster, url, job, *arguments):
    """Returns the message."""
    arguments = ["--results", url, "--resume", "--discard-replaced", *arguments]
    return cluster.run("submit", cluster.write_job(job), *arguments, exit_code=2).stderr


def test_result_replaces_no_directory_with_other_content(location, cluster):
    submit_and_wait(cluster, cluster.write_job([make_task("qc/S1", "echo bam > out/x")]), location)
    location.write_file("qc/S2/notes", "notes")
    for name in ("S1", "S2"):
        message = submit_refused_job(cluster, location.url, [make_task("qc", f"touch out/{name}", [name])])
        assert f"qc/{name} would replace a directory" in message
    assert location.read_tree() == {"qc/S1/x": "bam\n", "qc/S2/notes": "notes"}


def test_directory_in_place_of_a_file_result_is_not_replaced(location, cluster):
    job = [make_task("qc", "echo report > out/x")]
    submit_and_wait(cluster, cluster.write_job(job), location)
    location.delete_file("qc/x")
    location.write_file("qc/x/notes", "notes")
    assert "qc/x would replace a directory" in submit_refused_job(cluster, location.url, job)
    assert location.read_tree() == {"qc/x/notes": "notes"}
    location.delete_file("qc/x/notes")
    submit_and_wait(cluster, cluster.write_job(job), location, "--resume")
    assert location.read_tree() == {"qc/x": "report\n"}


def test_names_that_differ_in_letter_case_are_refused_if_the_file_system_ignores_it(cluster, results):
    def make_job(*names):
        return [make_task(name, "echo $HANDOFF_JOB_ID > out/x") for name in names]

    cluster.run("run", cluster.write_job(make_job("KRAS", "Kras")), "--results", f"file://{results}/sensitive")
    url, directory = f"file://{results}/insensitive", results / "insensitive"
    # This entry is what a case-insensitive file system shows once the first submit has created manifest-1.
    (directory / ".handoff").mkdir(parents=True)
    (directory / ".handoff/MANIFEST-1").symlink_to("manifest-1")
    assert "letter case" in submit_refused_job(cluster, url, make_job("TP53", "Tp53"))
    assert read_tree(directory) == {}
    cluster.run("run", cluster.write_job(make_job("TP53", "KRAS")), "--results", url)
    shutil.copytree(directory / "TP53", directory / "Tp53")
    assert "letter case" in submit_refused_job(cluster, url, make_job("Tp53"))
    assert read_tree(directory) == {"TP53/x": "2\n", "Tp53/x": "2\n", "KRAS/x": "2\n"}


def test_result_lies_neither_in_another_result_nor_below_a_file(location, cluster):
    job = [make_task("qc", "echo a > out/file; mkdir out/tree; echo b > out/tree/b", ["file", "tree"])]
    submit_and_wait(cluster, cluster.write_job(job), location)
    location.write_file("notes", "notes")
    for name, cause in [("qc/file", "would lie in"), ("qc/tree", "would lie in"), ("notes/S1", "notes is a file")]:
        assert cause in submit_refused_job(cluster, location.url, [make_task(name, "touch out/x")])
    location.delete_file("qc/file")
    submit_and_wait(cluster, cluster.write_job([make_task("qc/file", "echo c > out/x")]), location, "--resume")
    assert location.read_tree() == {"qc/file/x": "c\n", "qc/tree/b": "b\n", "notes": "notes"}


def test_directory_of_an_export_without_a_receipt_is_replaced(location, cluster):
    job = cluster.write_job([make_task("t", "mkdir out/x; echo $HANDOFF_JOB_ID > out/x/a")])
    submit_and_wait(cluster, job, location)
    [marker] = location.list_files(".handoff/pending/")
    [record] = location.list_files(".handoff/exports/")
    # An ExportRecord whose intent has the path t/x, as if the worker had died before its receipt.
    location.write_file(record, "\x08\x01\x12\x07\x0a\x05\x0a\x03t/x")
    if location.bucket:
        location.delete_file(record)  # Spares the next submit the wait for a lease.
    # Another job removes the marker.
    submit_and_wait(cluster, cluster.write_job([make_task("other", "touch out/x")]), location, "--resume")
    assert marker not in location.list_files(".handoff/pending/")
    job = cluster.write_job([make_task("t", "mkdir out/x; echo new > out/x/b")])
    submit_and_wait(cluster, job, location, "--resume")
    assert location.read_tree("t/") == {"x/b": "new\n"}
    assert location.read_backups() == [("t/x/a", "1\n")]


def test_result_replaces_no_import_with_another_spelling(location, cluster, tmp_path):
    location.write_file("trim/x", "reads")
    scheme, path = location.url.split("://")
    (tmp_path / "alias").symlink_to(location.directory)
    alias = f"{location.url}//trim/x" if location.bucket else f"file://{tmp_path}/alias/trim/x"
    uppercase_url = f"{scheme.upper()}://{path}"
    spellings = [(f"{uppercase_url}/trim/x", location.url), (f"{location.url}/trim/x", uppercase_url)]
    for source, url in [*spellings, (alias, location.url)]:
        job = [{"files": {"reads": source}}, make_task("trim", "touch out/x", inputs=["files/reads"])]
        # A server may also refuse a doubled slash.
        assert "trim/x" in submit_refused_job(cluster, url, job)
    assert location.read_tree() == {"trim/x": "reads"}


@pytest.mark.parametrize("has_store", [False, True])
def test_url_whose_keys_are_not_listed_is_refused(bucket, cluster, has_store):
    job = [{"store": False}] * (not has_store) + [make_task("t", "touch out/x")]
    for _ in range(2):
        assert "does not list it" in submit_refused_job(cluster, f"{bucket.url}//run1", job)


def test_parent_of_a_symbolic_link_is_refused(cluster, tmp_path):
    (tmp_path / "volume/project").mkdir(parents=True)
    (tmp_path / "project").symlink_to(tmp_path / "volume/project")
    job = [make_task("t", "touch out/x")]
    assert "after a symbolic link" in submit_refused_job(cluster, f"file://{tmp_path}/project/../out", job)
    cluster.run("run", cluster.write_job(job), "--results", f"file://{tmp_path}/volume/project/../out/")
    assert (tmp_path / "volume/out/t/x").exists()


def test_export_fails_instead_of_replacing_a_key_that_is_not_listed(bucket, cluster):
    """MinIO lists nothing below a delete marker."""
    bucket.server.client.put_bucket_versioning(Bucket=bucket.name, VersioningConfiguration={"Status": "Enabled"})
    bucket.put_object("out/t/x", "file")
    bucket.delete_object("out/t/x")
    for text in ("first", "second"):
        job = cluster.write_job([make_task("t", f"mkdir out/x; echo {text} > out/x/a")])
        job_id = int(cluster.run("submit", job, "--results", f"{bucket.url}/out", "--resume").stdout)
        assert "t/x/a: it exists, but the server does not list it" in cluster.run("wait", job_id, exit_code=1).stderr
        assert bucket.get_object("out/t/x/a") == b"first\n"


def test_link_whose_target_exceeds_the_metadata_limit_fails_the_job(bucket, cluster):
    job = cluster.write_job([make_task("t", f"mkdir -p out/x/a; ln -s {'./' * 1500}a out/x/link")])
    assert "t/x/link: MetadataTooLarge" in cluster.run("run", job, "--results", f"{bucket.url}/out", exit_code=1).stderr
    assert bucket.read_tree("out/") == {}


def test_keys_with_control_characters_are_removed(bucket, cluster):
    for command in (r"""touch "$(printf 'a\033')" "$(printf 'b\033')" c d""", "echo new > e"):
        job = cluster.write_job([make_task("t", f"mkdir out/x; cd out/x; {command}")])
        cluster.run("run", job, "--results", f"{bucket.url}/out", "--resume")
    assert bucket.read_tree("out/") == {"t/x/e": "new\n"}
