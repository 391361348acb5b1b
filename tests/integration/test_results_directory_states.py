"""Results directories that were restored, are of another release, or lie where they cannot work."""

import os
import re
import shutil
import signal

import pytest
from harness import TIMEOUT_SECONDS, make_wait_command, read_tree, run_handoff, wait_until

TASK = '{ outputs = "o", results = "o", command = "echo 1 > out/o" }'


def read_metadata(results):
    return {path.name: path.read_text() for path in (results / ".handoff").iterdir()}


def test_directory_of_unknown_version_stays_unchanged(stopped_cluster, results):
    (results / ".handoff").mkdir(parents=True)
    (results / ".handoff/manifest").write_text("handoff-results\t77\n")
    job = stopped_cluster.write_job(f"tasks.t = {TASK}")
    message = run_handoff("run", job, "--results", results, "--local", 1, exit_code=2).stderr
    assert "version 1" in message and "77" in message
    assert read_metadata(results) == {"manifest": "handoff-results\t77\n"}


def test_results_of_one_attempt_are_current_if_one_line_lacks_the_token(stopped_cluster, results):
    job = stopped_cluster.write_job('tasks.t = { outputs = ["a", "b"], results = "*", command = "touch out/{a,b}" }')
    arguments = ["run", job, "--results", results, "--local", 1, "--resume"]
    run_handoff(*arguments)
    manifest = results / ".handoff/manifest"
    header, text = manifest.read_text().split("\n", 1)
    # Release 0.2.0 wrote no `job` line before a result.
    line = re.findall(r"^file\t.*\tt/a\t.*\n", text, re.MULTILINE)[0]
    manifest.write_text(f"{header}\n{line}{text.replace(line, '')}")
    assert " 0 remain" in run_handoff(*arguments).stderr


def test_restored_scheduler_refuses_second_job_with_a_path_of_a_live_one(start_cluster, results, tmp_path):
    cluster = start_cluster(worker_count=0)
    job = cluster.write_job(f"tasks.t = {TASK}")
    client = cluster.spawn("run", "run", job, "--results", results)
    wait_until(lambda: list(results.glob(".handoff/partial-*")))
    cluster.kill_scheduler()
    shutil.copytree(cluster.directory / "scheduler", tmp_path / "backup")
    cluster.start_scheduler()
    cluster.run("cancel", 1)
    client.wait(TIMEOUT_SECONDS)
    cluster.kill_scheduler()
    shutil.rmtree(cluster.directory / "scheduler")
    shutil.copytree(tmp_path / "backup", cluster.directory / "scheduler")
    cluster.start_scheduler()
    assert "job 1 " in cluster.run("submit", job, "--results", results, "--resume", exit_code=2).stderr
    cluster.start_worker()
    cluster.run("collect", 1, "--results", results, "--overwrite")
    assert read_tree(results) == {"t/o": "1\n"}


def test_restored_directory_refuses_second_job_with_a_path_of_a_live_one(cluster, results, tmp_path):
    cluster.run("run", cluster.write_job(f"tasks.first = {TASK}"), "--results", results)
    shutil.copytree(results, tmp_path / "backup")
    job = cluster.write_job(f"tasks.t = {TASK}".replace("echo", make_wait_command(tmp_path / "gate") + "; echo"))
    client = cluster.spawn("run", "run", job, "--results", results)
    wait_until(lambda: list(results.glob(".handoff/partial-*")))
    client.kill()
    client.wait()
    shutil.rmtree(results)
    shutil.copytree(tmp_path / "backup", results)
    for options in [], ["--resume"]:
        assert "job 2 " in cluster.run("submit", job, "--results", results, *options, exit_code=2).stderr
    cluster.run("run", cluster.write_job(f"tasks.unrelated = {TASK}"), "--results", results)
    (tmp_path / "gate").touch()
    cluster.run("run", job, "--results", tmp_path / "backup")
    cluster.run("collect", 2, "--results", results, "--overwrite")
    assert sorted(read_tree(results)) == ["first/o", "t/o", "unrelated/o"]


def test_collect_uploads_kept_results_without_the_claim_of_the_submitter(start_cluster, results):
    cluster = start_cluster(worker_count=0)
    text = f"tasks.first = {TASK}\n"
    run_handoff("run", cluster.write_job(text), "--results", results, "--local", 1)
    text += 'tasks.t = { inputs = "first/o", outputs = "o", results = "o", command = "cp in/first/o out" }'
    client = cluster.spawn("run", "run", cluster.write_job(text), "--results", results, "--resume")
    wait_until(lambda: "submitted job" in cluster.read_log("run"))
    client.send_signal(signal.SIGINT)
    client.wait()
    shutil.rmtree(next(results.glob(".handoff/claim-*")))
    cluster.start_worker()
    cluster.run("collect", 1, "--results", results, "--overwrite")
    assert read_tree(results)["t/o"] == "1\n"


def test_names_that_differ_in_letter_case_are_refused_if_the_file_system_ignores_it(stopped_cluster, results, tmp_path):
    def run_job(directory, names, exit_code=0):
        job = stopped_cluster.write_job("\n".join(f"tasks.{name} = {TASK}" for name in names))
        return run_handoff("run", job, "--results", directory, "--local", 1, "--resume", exit_code=exit_code)

    run_job(tmp_path / "sensitive", ["TP53", "Tp53"])
    run_job(results, ["TP53"])
    # These two entries are what a case-insensitive file system would show.
    (results / ".handoff/LOCK").symlink_to("lock")
    assert "letter case" in run_job(results, ["TP53", "Tp53"], exit_code=2).stderr
    shutil.copytree(results / "TP53", results / "Tp53")
    assert "letter case" in run_job(results, ["Tp53"], exit_code=2).stderr
    run_job(results, ["TP53", "KRAS"])


def test_results_directory_in_an_uploaded_directory_is_refused(stopped_cluster, tmp_path):
    (tmp_path / "code").mkdir()
    job = stopped_cluster.write_job(
        f'files.code = "{tmp_path}/code"\ntasks.t = {TASK}'.replace("{ ", '{ inputs = "files/code", ')
    )
    result = run_handoff("run", job, "--results", tmp_path / "code/a/out", "--local", 1, exit_code=2)
    assert "files/code" in result.stderr and not list((tmp_path / "code").iterdir())
    run_handoff("run", job, "--results", tmp_path / "code-out", "--local", 1)


def test_submit_refuses_a_pipe_that_its_collector_could_not_read(cluster, results):
    job = cluster.write_job(f"tasks.t = {TASK}")
    text = cluster.access_file.read_text()
    cluster.run("submit", job, "--results", results, "--access", "/dev/stdin", input=text, exit_code=2)
    assert cluster.get_json("jobs") == []


def test_submit_fails_if_its_collector_does_not_start(cluster, results):
    job = cluster.write_job(f"tasks.t = {TASK}")
    with cluster.access_file.open() as file:
        options = ["--results", results, "--access", f"/dev/fd/{file.fileno()}"]
        result = cluster.run("submit", job, *options, pass_fds=[file.fileno()], exit_code=1)
    assert "collect-1.log" in result.stderr
    cluster.run("collect", int(result.stdout), "--results", results)


@pytest.mark.parametrize("command", ["true", "false"])
def test_access_file_can_be_deleted_after_submit(cluster, results, command):
    job = cluster.write_job(f"tasks.t = {TASK}".replace("echo", f"{command}; echo").replace("{ ", "{ retries = 0, "))
    # Cluster.close recognizes a detached collector by the directory of its access file.
    access_file = shutil.copy(cluster.access_file, cluster.directory / "access-copy")
    cluster.run("submit", job, "--results", results, "--access", access_file)
    os.unlink(access_file)
    cluster.run("wait", 1, exit_code=int(command == "false"))


def test_resume_attaches_to_job_that_only_a_collector_has_claimed(cluster, results, tmp_path):
    (cluster.directory / "data").touch()
    text = f'files.data = "data"\ntasks.t = {TASK}'.replace("{ ", '{ inputs = "files/data", ')
    job = cluster.write_job(text.replace("echo", make_wait_command(tmp_path / "gate") + "; echo"))
    cluster.run("submit", job)
    collector = cluster.spawn("collect", "collect", 1, "--results", results)
    wait_until(lambda: list(results.glob(".handoff/partial-*")))
    collector.kill()
    collector.wait()
    assert (
        "differs" in cluster.run("run", cluster.write_job(text), "--results", results, "--resume", exit_code=2).stderr
    )
    client = cluster.spawn("run", "run", job, "--results", results, "--resume")
    wait_until(lambda: client.poll() is not None or "attaching" in cluster.read_log("run"))
    (tmp_path / "gate").touch()
    assert cluster.wait_for_command(client) == 0
    assert read_tree(results) == {"t/o": "1\n"} and len(cluster.get_json("jobs")) == 1
