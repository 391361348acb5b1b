"""A result path belongs to one live job, and exit code 0 means that the directory has every result of the job."""

import shutil
import signal

import pytest
from harness import TIMEOUT_SECONDS, make_wait_command, read_tree, wait_until


@pytest.fixture
def gate(tmp_path):
    return tmp_path / "gate"


def make_task(name, text, gate=None, **keys):
    command = f"{make_wait_command(gate) if gate else 'true'}; echo {text} > out/x"
    return {"name": name, "command": command, "outputs": ["x"], "results": ["x"], **keys}


def make_job(text, gate):
    return [make_task("early", text), make_task("late", text, gate)]


def list_states(cluster):
    return [job["state"] for job in cluster.get_json("jobs")]


def start_and_kill_client(cluster, results, job, *options):
    """Kills `run` once the result of `early` is delivered."""
    client = cluster.spawn("killed", "run", cluster.write_job(job), "--results", results, *options)
    wait_until(
        lambda: any(job["state"] == "running" and job["delivered_result_count"] for job in cluster.get_json("jobs"))
    )
    client.kill()
    client.wait()


@pytest.mark.parametrize("options", [[], ["--resume"]], ids=["fresh", "resume"])
@pytest.mark.parametrize("name", ["t", "t/x"], ids=["same-path", "nested-path"])
def test_job_with_result_path_of_live_job_is_refused(cluster, results, gate, options, name):
    cluster.submit([make_task("t", "old", gate)], "--results", results, "--resume")
    job = cluster.write_job([make_task(name, "new")])
    assert "belongs to job 1 " in cluster.run("run", job, "--results", results, *options, exit_code=2).stderr
    assert list_states(cluster) == ["running"]
    cluster.run("cancel", 1)
    cluster.run("run", job, "--results", results, *options)
    assert read_tree(results) == {f"{name}/x": "new\n"}


@pytest.mark.parametrize("is_outer_first", [False, True])
def test_result_path_has_one_owner_across_nested_directories(cluster, results, gate, is_outer_first):
    outer, inner = ("qc/t", results), ("t", results / "qc")
    (old_name, old_directory), (name, directory) = (outer, inner) if is_outer_first else (inner, outer)
    cluster.submit([make_task(old_name, "old", gate)], "--results", old_directory, "--resume")
    job = cluster.write_job([make_task(name, "new")])
    assert "belongs to job 1 " in cluster.run("run", job, "--results", directory, exit_code=2).stderr
    cluster.run("run", cluster.write_job([make_task("other", "new")]), "--results", directory)
    cluster.run("cancel", 1)
    cluster.run("run", job, "--results", directory)
    assert (results / "qc/t/x").read_text() == "new\n"


def make_link(path, target):
    path.parent.mkdir(parents=True, exist_ok=True)
    target.mkdir(parents=True, exist_ok=True)
    path.symlink_to(target)


@pytest.mark.parametrize(
    "links",
    [{"old/a": "shared", "new/a": "shared"}, {"old/a/t": "new/a/t"}, {"new/a/t": "old/a/t"}],
    ids=["both", "old", "new"],
)
def test_result_path_has_one_owner_across_symbolic_links(cluster, results, gate, links):
    for path, target in links.items():
        make_link(results / path, results / target)
    cluster.submit([make_task("a/t", "old", gate)], "--results", results / "old", "--resume")
    job = cluster.write_job([make_task("a/t", "new")])
    assert "belongs to job 1 " in cluster.run("run", job, "--results", results / "new", exit_code=2).stderr
    cluster.run("run", cluster.write_job([make_task("a/t/other", "new")]), "--results", results / "new")
    cluster.run("cancel", 1)
    cluster.run("run", job, "--results", results / "new")
    assert (results / "old/a/t/x").read_text() == "new\n"


def test_symbolic_link_that_merges_two_results_is_refused(cluster, results):
    make_link(results / "a", results / "b")
    job = cluster.write_job([make_task("a", "a"), make_task("b", "b")])
    assert "two results of this job" in cluster.run("run", job, "--results", results, exit_code=2).stderr


def test_detached_job_cannot_replace_later_results_of_nested_directory(cluster, results, gate):
    start_and_kill_client(cluster, results, [make_task("early", "old"), make_task("qc/t", "old", gate)], "--resume")
    cluster.run("run", cluster.write_job([make_task("t", "new")]), "--results", results / "qc", "--local", 1)
    gate.touch()
    assert "a later job has taken over" in cluster.run("collect", 1, "--results", results, exit_code=1).stderr
    assert (results / "qc/t/x").read_text() == "new\n"


def test_collect_is_refused_for_result_path_of_live_job(cluster, results, gate):
    cluster.submit([make_task("t", "old", gate)], "--results", results)
    cluster.submit([make_task("t", "new")])
    assert "belongs to job 1 " in cluster.run("collect", 2, "--results", results, "--overwrite", exit_code=2).stderr
    gate.touch()
    cluster.run("collect", 1, "--results", results)
    assert read_tree(results) == {"t/x": "old\n"}


def test_collector_claims_paths_of_job_submitted_without_directory(cluster, results, gate):
    cluster.spawn("collect", "collect", cluster.submit(make_job("old", gate)), "--results", results)
    wait_until((results / "early/x").exists)
    cluster.run("run", cluster.write_job([make_task("late", "new")]), "--results", results, exit_code=2)


@pytest.mark.parametrize("options", [[], ["--local", 1]], ids=["one-cluster", "two-clusters"])
def test_one_of_two_simultaneous_runs_is_refused(cluster, results, gate, options):
    jobs = {text: cluster.write_job(make_job(text, gate)) for text in "ab"}
    runs = {text: cluster.spawn(text, "run", job, "--results", results, *options) for text, job in jobs.items()}
    [refused] = wait_until(lambda: [text for text, run in runs.items() if run.poll() is not None])
    assert runs.pop(refused).returncode == 2 and "belongs to job 1 " in cluster.read_log(refused)
    gate.touch()
    [(text, run)] = runs.items()
    assert run.wait(TIMEOUT_SECONDS) == 0
    assert read_tree(results) == {"early/x": f"{text}\n", "late/x": f"{text}\n"}
    assert list_states(cluster) == ([] if options else ["finished"])


def test_simultaneous_resumes_share_one_job(cluster, results, gate):
    job = cluster.write_job(make_job("a", gate))
    runs = [cluster.spawn("run", "run", job, "--results", results, "--resume") for _ in range(3)]
    wait_until(lambda: cluster.read_log("run").count("attaching") == 2)
    gate.touch()
    assert [run.wait(TIMEOUT_SECONDS) for run in runs] == [0, 0, 0]
    assert list_states(cluster) == ["finished"]


def test_resumes_with_disjoint_paths_share_a_directory(cluster, results, gate):
    cluster.run("run", cluster.write_job([make_task("a", "old"), make_task("b", "old")]), "--results", results)
    first_id = cluster.submit([make_task("a", "new", gate)], "--results", results, "--resume")
    cluster.run("run", cluster.write_job([make_task("b", "new")]), "--results", results, "--resume")
    gate.touch()
    cluster.run("collect", first_id, "--results", results)
    assert read_tree(results) == {"a/x": "new\n", "b/x": "new\n"}


def test_resume_attaches_to_job_of_killed_client(cluster, results, gate):
    job = make_job("a", gate)
    start_and_kill_client(cluster, results, job)
    assert "--resume attaches" in cluster.run("run", cluster.write_job(job), "--results", results, exit_code=2).stderr
    changed_job = cluster.write_job([job[0], {**job[1], "memory": "1G"}])
    assert "differs" in cluster.run("run", changed_job, "--results", results, "--resume", exit_code=2).stderr
    assert cluster.submit(job, "--results", results, "--resume") == 1
    run = cluster.spawn("run", "run", cluster.write_job(job), "--results", results, "--resume")
    wait_until(lambda: "attaching" in cluster.read_log("run"))
    gate.touch()
    assert run.wait(TIMEOUT_SECONDS) == 0
    assert [job["attempt_count"] for job in cluster.get_json("jobs")] == [2]
    assert read_tree(results) == {"early/x": "a\n", "late/x": "a\n"}


def test_attached_resume_continues_upload_of_killed_client(start_cluster, results):
    cluster = start_cluster(worker_count=0)
    (cluster.directory / "input").write_text("reads")
    task = {"name": "t", "command": "cp in/files/input out/x", "inputs": ["files/input"]}
    job = cluster.write_job([{"files": {"input": "input"}}, {**task, "outputs": ["x"], "results": ["x"]}])
    client = cluster.spawn("killed", "run", job, "--results", results)
    wait_until(lambda: cluster.get_json("jobs"))
    client.kill()
    cluster.start_worker()
    cluster.run("run", job, "--results", results, "--resume")
    assert list_states(cluster) == ["finished"]
    assert read_tree(results) == {"t/x": "reads"}


def test_detached_job_of_another_cluster_cannot_replace_later_results(cluster, results, gate):
    start_and_kill_client(cluster, results, make_job("old", gate), "--resume")
    cluster.run("run", cluster.write_job([make_task("late", "new")]), "--results", results, "--local", 1)
    gate.touch()
    assert "a later job has taken over" in cluster.run("collect", 1, "--results", results, exit_code=1).stderr
    assert read_tree(results) == {"early/x": "old\n", "late/x": "new\n"}


def test_second_directory_takes_no_result_from_the_first(cluster, results, gate, tmp_path):
    start_and_kill_client(cluster, results, make_job("a", gate))
    gate.touch()
    assert str(results) in cluster.run("collect", 1, "--results", tmp_path / "other", exit_code=1).stderr
    moved = results.rename(tmp_path / "moved")
    cluster.run("collect", 1, "--results", moved)
    assert read_tree(moved) == {"early/x": "a\n", "late/x": "a\n"}
    assert "only 0 of its 2" in cluster.run("collect", 1, "--results", tmp_path / "other", exit_code=1).stderr


def test_overwrite_fetches_remaining_results_of_lost_directory_and_fails(cluster, results, gate):
    start_and_kill_client(cluster, results, make_job("a", gate))
    shutil.rmtree(results)
    gate.touch()
    assert "only 1 of its 2" in cluster.run("collect", 1, "--results", results, "--overwrite", exit_code=1).stderr
    assert read_tree(results) == {"late/x": "a\n"}


def test_job_without_deliveries_moves_to_another_directory(cluster, results, tmp_path):
    results.mkdir()
    (results / "t").write_text("a file where the task's directory belongs")
    cluster.run("collect", cluster.submit([make_task("t", "a")]), "--results", results, exit_code=1)
    cluster.run("collect", 1, "--results", tmp_path / "other")
    assert read_tree(tmp_path / "other") == {"t/x": "a\n"}


def test_kept_results_count_as_results_of_a_resumed_job(cluster, results, tmp_path):
    job = cluster.write_job([make_task("t", "a")])
    for _ in range(3):
        cluster.run("run", job, "--results", results, "--resume")
    cluster.run("collect", 2, "--results", results)
    assert "only 0 of its 1" in cluster.run("collect", 2, "--results", tmp_path / "other", exit_code=1).stderr
    cluster.run("run", cluster.write_job([make_task("t", "b")]), "--results", results, "--resume")
    for job_id in (1, 2):
        assert "only 0 of its 1" in cluster.run("collect", job_id, "--results", results, exit_code=1).stderr


@pytest.mark.parametrize(
    "damage", [lambda path: path.unlink(), lambda path: path.write_text("b\n")], ids=["deleted", "modified"]
)
def test_result_that_is_damaged_after_delivery_fails_the_collector(cluster, results, gate, damage):
    start_and_kill_client(cluster, results, make_job("a", gate))
    damage(results / "early/x")
    gate.touch()
    assert str(results / "early/x") in cluster.run("collect", 1, "--results", results, exit_code=1).stderr


@pytest.mark.parametrize("is_kept", [False, True], ids=["delivered", "kept"])
@pytest.mark.parametrize("path", ["x", "x/file"], ids=["file", "directory"])
def test_result_that_is_modified_while_its_collector_runs_fails_the_collector(cluster, results, gate, is_kept, path):
    early = {**make_task("early", "a"), "command": f"mkdir -p $(dirname out/{path}); echo a > out/{path}"}
    if is_kept:
        cluster.run("run", cluster.write_job([early]), "--results", results)
    job = cluster.write_job([early, make_task("late", "a", gate)])
    run = cluster.spawn("run", "run", job, "--results", results, "--resume")
    wait_until(lambda: "submitted job" in cluster.read_log("run") and cluster.get_status(1)["delivered_result_count"])
    (results / "early" / path).write_text("b\n")
    gate.touch()
    assert run.wait(TIMEOUT_SECONDS) == 1 and str(results / "early/x") in cluster.read_log("run")


def test_clients_refuse_another_job_with_the_same_number(start_cluster, results, tmp_path):
    """No worker knows of the first job, so the scheduler cannot tell that its journal is outdated."""
    cluster = start_cluster(worker_count=0)
    cluster.kill_scheduler()
    backup = shutil.copytree(cluster.state_directory, tmp_path / "backup")
    cluster.start_scheduler()
    run = cluster.spawn("run", "run", cluster.write_job([make_task("t", "first")]), "--results", results)
    wait_until(lambda: "submitted job 1" in cluster.read_log("run"))
    run.send_signal(signal.SIGSTOP)
    cluster.kill_scheduler()
    shutil.rmtree(cluster.state_directory)
    backup.rename(cluster.state_directory)
    cluster.start_scheduler()
    assert cluster.submit([make_task("t", "second")]) == 1
    cluster.start_worker()
    run.send_signal(signal.SIGCONT)
    assert run.wait(TIMEOUT_SECONDS) == 1 and "job 1 is now another job" in cluster.read_log("run")
    assert "another job 1" in cluster.run("collect", 1, "--results", results, exit_code=1).stderr
    assert read_tree(results) == {}
