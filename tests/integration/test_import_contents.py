"""An import has exactly the bytes and entries of its source, or fails with that source's name."""

import contextlib
import itertools
import os
import subprocess
import threading
import urllib.parse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from faulty_proxy import Fault
from harness import BINARY, make_wait_command, read_tree, run_handoff, wait_until

PART_BYTES = 8 << 20


class WebHandler(BaseHTTPRequestHandler):
    """Every resource has the same ETag, which HTTP allows."""

    protocol_version = "HTTP/1.1"

    def log_message(self, *arguments):
        pass

    def handle(self):
        with contextlib.suppress(OSError):
            super().handle()

    def do_GET(self):
        first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        status, headers, body = self.server.answer_request(self.path, first, last)
        if status == 206:
            headers = {"Content-Range": f"bytes {first}-{min(last, len(body) - 1)}/{len(body)}"}
            body = body[first : last + 1]
        self.send_response_only(status)
        for name, value in {**headers, "ETag": '"1"', "Content-Length": len(body)}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)


@pytest.fixture
def web_server():
    with ThreadingHTTPServer(("127.0.0.1", 0), WebHandler) as server:
        server.url = f"http://127.0.0.1:{server.server_address[1]}"
        threading.Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
        yield server
        server.shutdown()


def make_file_reply(contents):
    return 206, {}, contents


def make_redirect(location):
    return 302, {"Location": location}, b""


def write_import_job(cluster, url, command="cp in/files/source out/x"):
    task = {"name": "read", "command": command, "inputs": ["files/source"], "outputs": ["x"], "results": ["x"]}
    return cluster.write_job([{"files": {"source": url}}, task])


def test_body_of_a_202_is_not_imported(web_server, cluster, results):
    staging_replies = [(202, {}, b"staging")] * 2
    web_server.answer_request = lambda *_: staging_replies.pop() if staging_replies else make_file_reply(b"reads")
    cluster.run("run", write_import_job(cluster, f"{web_server.url}/a"), "--results", results)
    assert read_tree(results) == {"read/x": "reads"}
    web_server.answer_request = lambda *_: (204, {}, b"")
    assert "status 204" in cluster.run("validate", write_import_job(cluster, f"{web_server.url}/a"), exit_code=2).stderr


@pytest.mark.parametrize("is_signature_expired", [False, True])
def test_all_parts_come_from_the_first_target_of_a_redirect(web_server, cluster, results, is_signature_expired):
    contents = {"/old": b"o" * (PART_BYTES + 5), "/new": b"n" * (PART_BYTES + 5)}

    def answer_request(target, first, last):
        if target == "/latest":
            return make_redirect("/old?first" if first == 0 else "/old?second" if is_signature_expired else "/new")
        if is_signature_expired and first > 0 and target == "/old?first":
            return 403, {}, b""
        return make_file_reply(contents[target.partition("?")[0]])

    web_server.answer_request = answer_request
    job = write_import_job(cluster, f"{web_server.url}/latest", "tail -c 6 in/files/source > out/x")
    cluster.run("run", job, "--results", results)
    assert read_tree(results) == {"read/x": "oooooo"}


@pytest.mark.parametrize("later_byte", [b"o", b"n"])
def test_target_with_a_single_use_token_in_its_path_yields_one_file(web_server, cluster, results, later_byte):
    tokens, valid_targets, parts_served = itertools.count(), set(), []

    def answer_request(target, first, last):
        if target == "/latest":
            valid_targets.add(location := f"/{next(tokens)}/reads")
            return make_redirect(location)
        if target not in valid_targets:
            return 403, {}, b""
        valid_targets.remove(target)
        contents = (later_byte if parts_served else b"o") * PART_BYTES + b"tail"
        if last > 0:
            parts_served.append(first)
        return make_file_reply(contents)

    web_server.answer_request = answer_request
    job = write_import_job(
        cluster, f"{web_server.url}/latest", "tr -d o < in/files/source > out/x; wc -c < in/files/source >> out/x"
    )
    run = cluster.run("run", job, "--results", results, exit_code=0 if later_byte == b"o" else 1)
    assert read_tree(results) == ({"read/x": f"tail{PART_BYTES + 4}\n"} if later_byte == b"o" else {})
    assert ("has changed" in run.stderr) == (later_byte == b"n")


def test_source_with_another_size_and_the_same_etag_has_changed(web_server, cluster, results):
    web_server.answer_request = lambda _, first, last: make_file_reply(b"at the submit" if last == 0 else b"later")
    run = cluster.run("run", write_import_job(cluster, f"{web_server.url}/a"), "--results", results, exit_code=1)
    assert "has changed" in run.stderr
    assert read_tree(results) == {}


def write_external_job(cluster, url, command):
    task = {"name": "read", "command": command, "inputs": ["external/source"], "outputs": ["x"], "results": ["x"]}
    return cluster.write_job([{"external": {"source": url}}, task])


def test_external_url_with_another_size_and_the_same_etag_outdates_results(web_server, cluster, results):
    job = write_external_job(cluster, f"{web_server.url}/a", "echo $HANDOFF_JOB_ID > out/x")

    def resume_job(reply):
        web_server.answer_request = lambda *_: reply
        cluster.run("run", job, "--results", results, "--resume")
        return read_tree(results)["read/x"]

    first_output = resume_job(make_file_reply(b"first"))
    # Release 0.6.0 recorded only the first pair of the last `sources` line.
    manifest = results / ".handoff/manifest"
    lines = manifest.read_text().splitlines(keepends=True)
    *_, pairs = (line.split("\t")[1] for line in lines if line.startswith("sources\t"))
    lines = [line for line in lines if not line.startswith("sources\t")]
    manifest.write_text("".join(lines) + f"sources\t{pairs.split(',')[0]}\tend\n")
    assert resume_job(make_file_reply(b"first")) == first_output
    second_output = resume_job(make_file_reply(b"the second"))
    assert second_output != first_output
    assert resume_job(make_file_reply(b"the second")) == second_output
    assert resume_job((404, {}, b"")) == second_output
    assert resume_job(make_file_reply(b"first")) != second_output


def test_external_url_whose_size_changes_during_the_job_fails_its_task(web_server, cluster, results, tmp_path):
    web_server.answer_request = lambda *_: make_file_reply(b"first")
    command = f"touch {tmp_path}/started; {make_wait_command(tmp_path / 'gate')}; touch out/x"
    job = write_external_job(cluster, f"{web_server.url}/a", command)
    cluster.run("submit", job, "--results", results)
    wait_until((tmp_path / "started").exists)
    web_server.answer_request = lambda *_: make_file_reply(b"the second")
    assert "has changed" in cluster.run("submit", job, "--results", results, "--resume", exit_code=2).stderr
    (tmp_path / "gate").touch()
    assert "has changed since the submit" in cluster.run("wait", 1, exit_code=1).stderr
    assert read_tree(results) == {}


def test_relative_redirect_keeps_empty_segments(web_server, cluster, results):
    web_server.answer_request = lambda target, *_: (
        make_redirect("../a//./b") if target == "/c/d" else make_file_reply(target.encode())
    )
    cluster.run("run", write_import_job(cluster, f"{web_server.url}/c/d"), "--results", results)
    assert read_tree(results) == {"read/x": "/a//b"}


@pytest.mark.parametrize("is_prefix_in_cell", [False, True])
def test_placeholders_are_encoded_wherever_the_scheme_comes_from(web_server, cluster, results, is_prefix_in_cell):
    web_server.answer_request = lambda target, *_: make_file_reply(urllib.parse.unquote(target).encode())
    prefix = f"{web_server.url.upper()}/run%207"
    job = f"""
        axes = {{ server = ["{prefix}"], lane = ["a#1", "b%41"] }}
        files.reads = "{"{server}" if is_prefix_in_cell else prefix}/{{lane}}.fq"
        [tasks.copy]
        for = ["lane"]
        inputs = ["files/reads"]
        outputs = ["x"]
        results = ["x"]
        command = 'cat $(find in -type f) > out/x'
    """
    cluster.run("run", cluster.write_job(job), "--results", results)
    assert read_tree(results) == {f"copy/{lane}/x": f"/run 7/{lane}.fq" for lane in ("a#1", "b%41")}


def test_link_to_a_directory_in_an_s3_result_is_restored_or_fails_the_import(bucket, cluster, tmp_path):
    command = (
        "mkdir -p out/x/v2 out/x/links; cd out/x; echo chr1 > v2/a; touch v2/empty; "
        "ln -s ../v2 links/current; ln -s v2/a copy; ln -s v2/empty empty"
    )
    job = cluster.write_job([{"name": "build", "command": command, "outputs": ["x"], "results": ["x"]}])
    cluster.run("run", job, "--results", f"{bucket.url}/run")
    url = f"{bucket.url}/run/build/x/"
    job = write_import_job(cluster, url, "(cd in/files/source; cat links/current/a copy empty; find . -type l) > out/x")
    cluster.run("run", job, "--results", tmp_path / "whole")
    assert read_tree(tmp_path / "whole") == {"read/x": "chr1\nchr1\n./links/current\n"}
    for part in ("links/", "links/current"):
        job = write_import_job(cluster, url + part, "touch out/x")
        run = cluster.run("run", job, "--results", tmp_path / "part", exit_code=1)
        assert "links/current: it is a symbolic link to ../v2" in run.stderr


def test_link_to_an_empty_file_outside_the_import_is_an_empty_file(bucket, cluster, tmp_path):
    command = "mkdir -p out/x/v2 out/x/links; cd out/x; touch v2/a; ln -s v2 current; ln -s ../current/a links/final"
    job = cluster.write_job([{"name": "build", "command": command, "outputs": ["x"], "results": ["x"]}])
    cluster.run("run", job, "--results", f"{bucket.url}/run")
    for index, (part, path) in enumerate([("links/final", "source"), ("links/", "source/final")]):
        job = write_import_job(cluster, f"{bucket.url}/run/build/x/{part}", f"wc -c < in/files/{path} > out/x")
        cluster.run("run", job, "--results", tmp_path / f"part-{index}")
        assert read_tree(tmp_path / f"part-{index}") == {"read/x": "0\n"}


@pytest.mark.parametrize("scheme", ["file", "s3"])
def test_file_with_the_name_of_the_empty_directory_marker_stays_a_file(bucket, cluster, tmp_path, scheme):
    url = f"{bucket.url}/run" if scheme == "s3" else f"file://{tmp_path}/run"
    command = "mkdir -p out/x/empty out/x/full; touch out/x/full/.handoff-empty-directory"
    job = cluster.write_job([{"name": "build", "command": command, "outputs": ["x"], "results": ["x"]}])
    cluster.run("run", job, "--results", url)
    assert cluster.get_json("run", job, "--results", url, "--resume", "--verify", "--dry-run")["tasks"] == []
    job = write_import_job(cluster, f"{url}/build/x/", "(cd in/files/source; find . | LC_ALL=C sort) > out/x")
    cluster.run("run", job, "--results", tmp_path / "listing")
    assert read_tree(tmp_path / "listing") == {"read/x": ".\n./empty\n./full\n./full/.handoff-empty-directory\n"}


def test_link_in_the_metadata_of_an_object_imports_no_file_of_the_worker(bucket, cluster, results, tmp_path):
    (tmp_path / "private").write_text("secret")
    metadata = {"handoff-link": str(tmp_path / "private")}
    bucket.server.client.put_object(Bucket=bucket.name, Key="source/link", Body=b"", Metadata=metadata)
    job = write_import_job(cluster, f"{bucket.url}/source/", "cat in/files/source/link > out/x")
    assert "source/link: it is a symbolic link" in cluster.run("run", job, "--results", results, exit_code=1).stderr


@pytest.mark.parametrize("create_entry", [lambda path: path.symlink_to("purged"), os.mkfifo], ids=["link", "fifo"])
def test_directory_with_an_entry_that_cannot_be_imported_is_refused(cluster, tmp_path, create_entry):
    (tmp_path / "cohort").mkdir()
    (tmp_path / "cohort/S1.vcf").write_text("S1")
    create_entry(tmp_path / "cohort/S2.vcf")
    job = write_import_job(cluster, f"file://{tmp_path}/cohort")
    assert "cohort/S2.vcf" in cluster.run("validate", job, exit_code=2).stderr
    task = {"name": "read", "command": "true", "inputs": ["external/cohort"]}
    cluster.run("validate", cluster.write_job([{"external": {"cohort": f"{tmp_path}/cohort"}}, task]))


def test_many_objects_that_may_only_be_listed_are_refused(bucket, tmp_path):
    for index in range(256):
        bucket.put_object(f"reads/{index}", "ACGT")
    bucket.proxy.faults = [Fault("error", r"^(GET|HEAD) /[^/]+/reads/", status=403, code="AccessDenied")]
    (tmp_path / "job.toml").write_text(f"""
        axes.sample = {[str(index) for index in range(256)]}
        files.reads = "{bucket.url}/reads/{{sample}}"
        tasks.read = {{ for = ["sample"], inputs = ["files/reads"], command = "true" }}
    """)
    assert "AccessDenied" in run_handoff("validate", tmp_path / "job.toml", exit_code=2).stderr


def test_unreadable_file_is_refused(cluster, tmp_path):
    (tmp_path / "reads.fq").touch(0o200)
    job = write_import_job(cluster, f"file://{tmp_path}/reads.fq")
    # Root reads every file unless it lacks these capabilities.
    prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search", "--inh-caps=-all"] * (os.geteuid() == 0)
    validation = subprocess.run([*prefix, BINARY, "validate", job], capture_output=True, text=True)
    assert validation.returncode == 2
    assert "reads.fq: Permission denied" in validation.stderr
