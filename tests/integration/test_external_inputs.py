"""Tasks get the inputs of `[external]` as links, and run only on the versions of the submit."""

import functools
import http.server
import os
import subprocess
import threading

import pytest
from external_project import Project
from handoff import Client, InvalidJobError, Job
from harness import BINARY, read_tree, run_handoff


@pytest.fixture
def data(tmp_path):
    directory = tmp_path / "data"
    (directory / "index").mkdir(parents=True)
    (directory / "ref").write_text("ref ")
    (directory / "index/part").write_text("part")
    return directory


@pytest.mark.parametrize("input_bytes", [1, 4 << 20])
@pytest.mark.parametrize("wrapper", ["", 'wrapper = ["env"]'])
def test_links_are_in_the_sandbox_and_not_in_the_input_list(cluster, results, data, input_bytes, wrapper):
    """A large input is staged in another way, and the second task of each step reuses a sandbox."""
    job = cluster.write_job(f"""
        axes.part = 8
        [external]
        ref = "{data}/ref"
        "nested/index" = "file://{data}/index/"
        sites = "{data}/sites"
        [tasks.make]
        outputs = "x"
        command = "head -c {input_bytes} /dev/zero > out/x"
        [tasks.read]
        for = "part"
        inputs = ["external/ref", "make/x", "external/nested/index"]
        optional_inputs = "external/sites"
        outputs = "x"
        results = "x"
        {wrapper}
        command = '(cat in/external/ref in/external/nested/index/part "$HANDOFF_INPUTS"; ls in/external) > out/x'
        [tasks.other]
        for = "part"
        inputs = "read/x"
        outputs = "x"
        results = "x"
        command = "ls in > out/x"
    """)
    cluster.run("run", job, "--results", results)
    assert set(read_tree(results).values()) == {"ref partin/make/x\nnested\nref\n", "read\n"}
    assert read_tree(data) == {"ref": "ref ", "index/part": "part"}


@pytest.mark.parametrize(
    ("first_command", "command", "phase"),
    [
        ("echo new > DATA/ref", "true", "before"),
        ("rm DATA/ref", "true", "before"),
        ("touch DATA/sites", "true", "before"),
        ("true", "echo new > in/external/ref", "after"),
        ("true", "touch in/external/index/new", "after"),
        ("true", "rm DATA/ref; false", "after"),
    ],
)
def test_attempt_fails_without_a_retry_if_a_version_differs(cluster, results, data, first_command, command, phase):
    external = {name: str(data / name) for name in ("ref", "index", "sites")}
    first = {"name": "first", "command": first_command.replace("DATA", str(data)) + "; touch out/x", "outputs": ["x"]}
    task = {
        "name": "call",
        "command": f"touch {data}/started out/x; {command.replace('DATA', str(data))}",
        "inputs": ["first/x", "external/ref", "external/index"],
        "optional_inputs": ["external/sites"],
        "outputs": ["x"],
        "results": ["x"],
    }
    run = cluster.run(
        "run", cluster.write_job([{"external": external}, first, task]), "--results", results, exit_code=1
    )
    assert "has changed since the submit" in run.stderr and f"{phase} the command" in run.stderr
    assert (data / "started").exists() == (phase == "after")
    assert cluster.get_json("logs", 1, "call")["last_report"]["attempt"] == 1
    assert read_tree(results) == {}


def test_missing_required_input_is_refused_before_the_submit(cluster, data):
    job = cluster.write_job(
        [{"external": {"x": f"{data}/x"}}, {"name": "a", "command": "true", "inputs": "external/x"}]
    )
    assert f"external input {data}/x does not exist" in cluster.run("validate", job).stderr
    assert "task a has to run" in cluster.run("submit", job, exit_code=2).stderr
    assert cluster.get_json("jobs") == []


def test_url_is_tracked_by_its_version(cluster, results, data):
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=data)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.02]).start()
        url = f"http://127.0.0.1:{server.server_port}/ref"
        task = {"name": "a", "command": f"cat {data}/ref <(ls in) > out/x", "outputs": "x", "results": "x"}

        def resume_job(external):
            job = cluster.write_job(
                [{"external": external}, task | {"inputs": [f"external/{name}" for name in external]}]
            )
            return cluster.run("run", job, "--results", results, "--resume", "--keep-external=ref").stderr

        try:
            os.utime(data / "ref", (1, 1))
            resume_job({})
            assert " 0 remain" in resume_job({"ref": url})
            (data / "ref").write_text("newer")
            assert " 1 remain" in resume_job({"ref": url})
            assert read_tree(results) == {"a/x": "newer"}
        finally:
            server.shutdown()


@pytest.mark.parametrize("entry", ["ref/part", "ref/"])
def test_object_or_prefix_in_s3_is_tracked_by_its_etags(bucket, cluster, results, entry):
    task = {"name": "a", "command": "touch out/x", "inputs": "external/ref", "outputs": "x", "results": "x"}
    job = cluster.write_job([{"external": {"ref": f"{bucket.url}/{entry}"}}, task])
    for contents, task_count in [(b"old", 1), (b"old", 0), (b"new", 1)]:
        bucket.put_object("ref/part", contents)
        assert f" {task_count} remain" in cluster.run("run", job, "--results", results, "--resume").stderr


def test_python_job_declares_its_inputs(cluster, results, data):
    def resume_job(job, inputs, **options):
        job.add_task("a", f"cp {data}/ref out/x", inputs=inputs, outputs=["x"], results=["x"])
        Client(cluster.access_file, program=BINARY).run_job(job, results, resume=True, **options)
        return read_tree(results)["a/x"]

    with pytest.warns(UserWarning, match="--resume will refuse"):
        assert resume_job(Job("undeclared"), []) == "ref "
    (data / "ref").write_text("new")
    with pytest.raises(InvalidJobError, match='"external":{"ref":'):
        resume_job(Job("undeclared"), [])
    assert resume_job(Job("empty", external={}), []) == "ref "
    job = Job("declared")
    assert resume_job(job, [job.add_external("ref", data / "ref")], rerun_external="ref") == "new"


def test_reproduce_continues_after_a_failure_in_a_job_without_the_table(tmp_path):
    project = Project(tmp_path / "project")
    project.write_job(has_table=False)
    (project.directory / "B").unlink()
    arguments = ["reproduce", project.job_file, "call", "--local", 1, "--directory", tmp_path / "call"]
    run_handoff(*arguments, exit_code=1)
    project.replace_file("B", "b")
    run_handoff(*arguments)
    assert (tmp_path / "call/work/in/sort/B/o").read_text() == "b."


def test_reproduce_links_the_inputs_and_uses_current_results(tmp_path):
    project = Project(tmp_path / "project")
    project.write_job()
    project.resume()
    project.write_job("reads", "ref")
    project.resume("--keep-external=*")
    arguments = ["reproduce", project.job_file, "--results", project.results, "--local", 1, "--directory"]
    assert "recompute" not in run_handoff(*arguments, tmp_path / "call", "call").stderr
    run_handoff(*arguments, tmp_path / "align", "align/B")
    assert (tmp_path / "align/work/in/external/reads").readlink() == project.directory / "B"
    subprocess.run([tmp_path / "align/run"], check=True)
    assert (tmp_path / "align/work/out/o").read_text() == "B."
    project.replace_file("A", "new")
    run_handoff(*arguments, tmp_path / "changed", "call")
    assert (tmp_path / "changed/work/in/sort/A/o").read_text() == "new."
