"""`--results URL`: the workers write the results, and a resume finds them current from one listing."""

import shutil
import signal
from dataclasses import dataclass
from pathlib import Path

import pytest
from faulty_proxy import Fault
from harness import TIMEOUT_SECONDS, make_wait_command, read_tree, wait_until
from object_store import Bucket
from test_resume_lineage import NONCE, make_copy, make_split, make_task, resume


@dataclass
class Location:
    url: str
    directory: Path
    bucket: Bucket | None

    def read_tree(self, prefix=""):
        return self.bucket.read_tree(f"out/{prefix}") if self.bucket else read_tree(self.directory / prefix)

    def read_backups(self):
        return sorted((path.split("/", 1)[1], text) for path, text in self.read_tree(".handoff/replaced/").items())

    def write_file(self, path, text):
        if self.bucket:
            return self.bucket.put_object(f"out/{path}", text)
        (self.directory / path).parent.mkdir(parents=True, exist_ok=True)
        (self.directory / path).write_text(text)

    def delete_file(self, path):
        self.bucket.delete_object(f"out/{path}") if self.bucket else (self.directory / path).unlink()

    def list_files(self, prefix=""):
        if self.bucket:
            return [key.removeprefix("out/") for key in self.bucket.list_keys(f"out/{prefix}")]
        paths = (str(path.relative_to(self.directory)) for path in self.directory.rglob("*") if path.is_file())
        return sorted(path for path in paths if path.startswith(prefix))


@pytest.fixture(params=["file", "s3"])
def location(request, results):
    """Must precede the cluster among the arguments of a test, so that the workers get the bucket's endpoint."""
    bucket = request.getfixturevalue("bucket") if request.param == "s3" else None
    return Location(f"{bucket.url}/out" if bucket else f"file://{results}", results, bucket)


def write_cohort(cluster, samples, prefix="true"):
    tasks = [make_task(name, f"echo {name}$HANDOFF_JOB_ID > out/x") for name in samples]
    tasks.append(make_task("joint", f"{prefix}; cat in/*/x > out/x", [f"{name}/x" for name in samples]))
    return cluster.write_job(tasks)


def list_remaining_tasks(cluster, job, location, *arguments):
    plan = cluster.get_json("run", job, "--results", location.url, "--resume", "--dry-run", *arguments)
    return [task["name"] for task in plan["tasks"]]


def submit_and_wait(cluster, job, location, *arguments, exit_code=0):
    job_id = int(cluster.run("submit", job, "--results", location.url, *arguments).stdout)
    cluster.run("wait", job_id, exit_code=exit_code)
    return job_id


def test_job_finishes_without_a_client_and_its_results_are_current(location, cluster, tmp_path):
    (cluster.directory / "input").write_text("reads\n")
    command = f"{make_wait_command(tmp_path / 'gate')}; cp in/files/input out/x; mkdir out/tree; echo a > out/tree/a"
    task = make_task("t", command, ["files/input"], outputs=["x", "tree"], results=["x", "tree"])
    job = cluster.write_job([{"files": {"input": "input"}, "external": {}}, task, make_task("check", "true", ["t/x"])])
    cluster.run("submit", job, "--results", location.url + "/")
    (tmp_path / "gate").touch()
    cluster.run("wait", 1)
    assert location.read_tree() == {"t/x": "reads\n", "t/tree/a": "a\n"}
    assert cluster.get_status(1)["store_url"] == f"{location.url}/.handoff/store"
    files = location.list_files()
    assert list_remaining_tasks(cluster, job, location) == []
    assert "pass --resume" in cluster.run("submit", job, "--results", location.url, exit_code=2).stderr
    assert location.list_files() == files
    for _ in range(2):
        assert "0 remain" in resume(cluster, job, location.url)
    assert location.list_files(".handoff/pending/") + location.list_files(".handoff/receipts/") == []


def test_added_sample_reads_the_kept_results_from_the_location(location, cluster):
    submit_and_wait(cluster, write_cohort(cluster, "ab"), location)
    job = write_cohort(cluster, "abc")
    assert list_remaining_tasks(cluster, job, location) == ["c", "joint"]
    submit_and_wait(cluster, job, location, "--resume")
    assert location.read_tree()["joint/x"] == "a1\nb1\nc2\n"
    assert location.read_backups() == [("joint/x", "a1\nb1\n")]
    assert ".handoff/replaced has 6 B" in resume(cluster, job, location.url)


@pytest.mark.parametrize("is_discarded", [False, True])
def test_modified_or_missing_result_is_recomputed(location, cluster, is_discarded):
    job = cluster.write_job([make_task(name, f"echo {name} > out/x") for name in "abc"])
    resume(cluster, job, location.url)
    location.write_file("a/x", "A\n")
    location.delete_file("b/x")
    location.write_file("c/x", "c\n")
    assert list_remaining_tasks(cluster, job, location) == ["a", "b"]
    resume(cluster, job, location.url, *["--discard-replaced"] * is_discarded)
    assert location.read_tree() == {f"{name}/x": f"{name}\n" for name in "abc"}
    assert location.read_backups() == ([] if is_discarded else [("a/x", "A\n")])
    assert list_remaining_tasks(cluster, job, location, "--verify") == []


def test_only_verify_downloads_a_result(bucket, cluster):
    def count_downloads(*arguments):
        bucket.proxy.requests.clear()
        assert "0 remain" in resume(cluster, job, f"{bucket.url}/out", *arguments)
        return sum(request.startswith("GET ") and request.endswith("/x") for request in bucket.proxy.requests)

    job = write_cohort(cluster, "ab")
    cluster.run("wait", cluster.run("submit", job, "--results", f"{bucket.url}/out").stdout.strip())
    assert [count_downloads(), count_downloads(), count_downloads("--verify")] == [0, 0, 3]


def test_dry_run_names_the_change(location, cluster):
    resume(cluster, write_cohort(cluster, "a"), location.url)
    job = write_cohort(cluster, "a", prefix=": edited")
    plan = cluster.run("run", job, "--results", location.url, "--resume", "--dry-run").stdout
    assert plan == "joint: result joint/x is outdated: the command or wrapper has changed\n"


def test_live_job_is_attached_to_or_refuses_another(location, cluster, tmp_path):
    tasks = [{"external": {}}, make_task("t", f"{make_wait_command(tmp_path / 'gate')}; echo t > out/x")]
    job = cluster.write_job(tasks)
    cluster.run("submit", job, "--results", location.url)
    assert "--resume attaches" in cluster.run("submit", job, "--results", location.url, exit_code=2).stderr
    assert "belongs to job 1" in resume(cluster, write_cohort(cluster, "a"), location.url, exit_code=2)
    assert cluster.run("submit", job, "--results", location.url, "--resume").stdout == "1\n"
    clients = [cluster.spawn(name, "run", job, "--results", location.url, "--resume") for name in "abc"]
    wait_until(lambda: all("attaching" in cluster.read_log(name) for name in "abc"))
    (tmp_path / "gate").touch()
    assert [client.wait(TIMEOUT_SECONDS) for client in clients] == [0, 0, 0]
    assert len(cluster.get_json("jobs")) == 1
    assert list_remaining_tasks(cluster, job, location) == []


def test_interrupted_run_leaves_the_job_running(location, cluster, tmp_path):
    job = cluster.write_job([make_task("t", f"{make_wait_command(tmp_path / 'gate')}; echo t > out/x")])
    client = cluster.spawn("run", "run", job, "--results", location.url)
    wait_until(lambda: "submitted job" in cluster.read_log("run"))
    client.send_signal(signal.SIGINT)
    assert client.wait(TIMEOUT_SECONDS) == 130
    (tmp_path / "gate").touch()
    cluster.run("wait", 1)
    assert location.read_tree() == {"t/x": "t\n"}


def test_job_of_another_cluster_cannot_replace_a_later_result(location, start_cluster, tmp_path):
    first, second = start_cluster(worker_count=1), start_cluster(worker_count=1)
    old_job = first.write_job([make_task("t", f"{make_wait_command(tmp_path / 'gate')}; echo old > out/x")])
    first.run("submit", old_job, "--results", location.url)
    job = second.write_job([make_task("t", "echo new > out/x")])
    resume(second, job, location.url)
    (tmp_path / "gate").touch()
    first.run("wait", 1, exit_code=1)
    assert location.read_tree() == {"t/x": "new\n"}
    assert list_remaining_tasks(second, job, location) == []


def test_collector_of_another_cluster_cannot_replace_an_exported_result(start_cluster, results, tmp_path):
    first, second = start_cluster(worker_count=1), start_cluster(worker_count=1)
    old_job = first.write_job([make_task("t", f"{make_wait_command(tmp_path / 'gate')}; echo old > out/x")])
    collector = first.spawn("run", "run", old_job, "--results", results, "--resume")
    wait_until(lambda: list(results.glob(".handoff/partial-*")))
    resume(second, second.write_job([make_task("t", "echo new > out/x")]), f"file://{results}")
    (tmp_path / "gate").touch()
    assert collector.wait(TIMEOUT_SECONDS) != 0
    assert read_tree(results) == {"t/x": "new\n"}
    assert "a collector cannot continue there" in first.read_log("run")
    first.run("cancel", 1)


def test_concurrent_submits_leave_the_results_of_one_job(location, cluster):
    jobs = [cluster.write_job([make_task(name, f"echo {index} > out/x") for name in "ab"]) for index in range(4)]
    clients = [cluster.spawn(job.stem, "run", job, "--results", location.url, "--resume") for job in jobs]
    exit_codes = [client.wait(TIMEOUT_SECONDS) for client in clients]
    assert 0 in exit_codes, [cluster.read_log(job.stem) for job in jobs]
    tree = location.read_tree()
    assert tree["a/x"] == tree["b/x"]
    assert list_remaining_tasks(cluster, jobs[int(tree["a/x"])], location) == []


@pytest.mark.parametrize("is_detached", [False, True])
def test_random_ancestor_never_gives_results_of_two_runs(location, cluster, is_detached):
    def run_job(exit_code):
        if is_detached:
            return submit_and_wait(cluster, job, location, "--resume", exit_code=exit_code)
        resume(cluster, job, location.url, "--local", 1, "--ignore-env", "*", exit_code=exit_code)

    split = make_task("split", f"echo {NONCE}.$RANDOM.$RANDOM > out/x", is_result=False)
    job = cluster.write_job([split, make_copy("train"), make_copy("test")])
    run_job(exit_code=0)
    location.delete_file("test/x")
    run_job(exit_code=1)
    assert list(location.read_tree()) == ["train/x"]
    run_job(exit_code=0)
    tree = location.read_tree()
    assert tree["train/x"] == tree["test/x"]
    assert list_remaining_tasks(cluster, job, location, "--ignore-env", "*") == []


def test_results_are_current_after_a_rollback(location, start_cluster, tmp_path):
    cluster = start_cluster(worker_count=1, scheduler_arguments=["--lease", "2s"])
    late = make_copy("late", prefix=make_wait_command(tmp_path / "gate"))
    constant = make_task("constant", "echo same > out/x", ["split/x"])
    job = cluster.write_job([{"external": {}}, make_split(is_result=False), make_copy("early"), constant, late])
    cluster.run("submit", job, "--results", location.url)
    wait_until(lambda: cluster.get_status(1)["delivered_result_count"] == 2)
    first_text = location.read_tree()["early/x"]
    (name,) = cluster.workers
    cluster.workers.pop(name).kill()
    (tmp_path / "gate").touch()
    cluster.start_worker(name="replacement")
    cluster.run("wait", 1)
    tree = location.read_tree()
    assert tree["early/x"] == tree["late/x"] != first_text
    assert location.read_backups() == []
    assert list_remaining_tasks(cluster, job, location) == []


def test_corrected_job_takes_over_the_held_one(location, cluster):
    def write_job(prefix):
        tasks = [make_split(is_result=False), make_copy("qc"), make_copy("call", prefix=prefix)]
        return cluster.write_job([{"name": "job", "hold_on_failure": "1h"}, *tasks])

    submit_and_wait(cluster, write_job("exit 1"), location, exit_code=1)
    assert "took over" in resume(cluster, write_job("true"), location.url)
    assert location.read_tree() == {"qc/x": "1.1\n", "call/x": "1.1\n"}
    assert list_remaining_tasks(cluster, write_job("true"), location) == []


def test_only_uses_the_current_results_upstream(location, cluster):
    job = write_cohort(cluster, "ab")
    cluster.run("run", job, "--results", location.url, "--only", "a")
    assert location.read_tree() == {"a/x": "a1\n"}
    cluster.run("run", job, "--results", location.url, "--only", "joint")
    assert location.read_tree() == {"a/x": "a1\n", "joint/x": "a1\nb2\n"}


def test_replaced_import_reruns_only_its_descendants(location, cluster):
    for name in "ab":
        location.write_file(f"reads/{name}", f"{name}\n")
    files = {name: f"{location.url}/reads/{name}" for name in "ab"}
    job = cluster.write_job([{"files": files}, *(make_copy(f"align-{name}", f"files/{name}") for name in "ab")])
    submit_and_wait(cluster, job, location)
    location.write_file("reads/b", "resequenced\n")
    assert [name for name in list_remaining_tasks(cluster, job, location) if "align" in name] == ["align-b"]
    resume(cluster, job, location.url)
    assert location.read_tree()["align-b/x"] == "resequenced\n"


@pytest.mark.parametrize("source", ["t/x", "t/", "t/x/part"])
def test_result_may_not_replace_an_import(location, cluster, source):
    path = "t/other" if source == "t/" else source
    location.write_file(path, "reads")
    files = {"input": f"{location.url}/{source}"}
    job = cluster.write_job([{"files": files}, make_task("t", "echo new > out/x", ["files/input"])])
    assert "which the job reads" in resume(cluster, job, location.url, exit_code=2)
    assert location.list_files() == [path]


def test_changed_environment_needs_a_choice_that_is_remembered(location, stopped_cluster):
    cluster = stopped_cluster
    job = write_cohort(cluster, "a")
    for value, arguments, exit_code in [("1", [], 0), ("2", [], 2), ("2", ["--ignore-env", "REF"], 0), ("3", [], 0)]:
        cluster.environment["REF"] = value
        message = resume(cluster, job, location.url, "--local", 1, *arguments, exit_code=exit_code)
        assert ("0 remain" in message) == (value != "1" and exit_code == 0)


def test_results_directory_can_move_to_a_url(location, cluster, tmp_path):
    directory = tmp_path / "directory"
    resume(cluster, write_cohort(cluster, "ab"), directory)
    for path in filter(Path.is_file, directory.rglob("*")):
        location.write_file(str(path.relative_to(directory)), path.read_text())
    resume(cluster, write_cohort(cluster, "abc"), location.url)
    assert location.read_tree()["joint/x"] == "a1\nb1\nc2\n"
    assert list_remaining_tasks(cluster, write_cohort(cluster, "abc"), location) == []


def test_copy_of_a_location_is_current_but_no_results_directory(cluster, results, tmp_path):
    job = write_cohort(cluster, "ab")
    cluster.run("wait", cluster.run("submit", job, "--results", f"file://{results}").stdout.strip())
    copy = shutil.copytree(results, tmp_path / "copy")
    assert f"--results file://{copy}" in resume(cluster, job, copy, exit_code=2)
    assert "0 remain" in resume(cluster, job, f"file://{copy}")


def test_missing_manifest_is_named(location, cluster):
    job = write_cohort(cluster, "a")
    resume(cluster, job, location.url)
    location.delete_file(".handoff/manifest-2")
    assert f"{location.url}/.handoff/manifest-2 is missing" in resume(cluster, job, location.url, exit_code=2)


@pytest.mark.parametrize("url", ["{endpoint}/out", "gs://bucket/out", "s3:/bucket/out", "file://out", "file:///"])
def test_url_that_cannot_hold_results_is_refused(bucket, cluster, url):
    url = url.format(endpoint=bucket.proxy.endpoint)
    assert url.split(":")[0] in resume(cluster, write_cohort(cluster, "a"), url, exit_code=2)
    assert cluster.get_json("jobs") == []


def test_missing_bucket_and_wrong_credential_are_named(bucket, cluster):
    job = write_cohort(cluster, "a")
    assert "s3://missing/out" in resume(cluster, job, "s3://missing/out", exit_code=2)
    cluster.environment["AWS_SECRET_ACCESS_KEY"] = "wrongdummy"
    assert "SignatureDoesNotMatch" in resume(cluster, job, f"{bucket.url}/out", exit_code=2)
    assert cluster.get_json("jobs") == []


def test_resume_uploads_the_files_of_a_killed_submitter(location, start_cluster):
    cluster = start_cluster(worker_count=0)
    (cluster.directory / "input").write_text("reads\n")
    job = cluster.write_job([{"files": {"input": "input"}}, make_copy("t", "files/input")])
    submitter = cluster.spawn("submit", "submit", job, "--results", location.url)
    wait_until(lambda: cluster.get_json("jobs"))
    submitter.kill()
    submitter.wait()
    cluster.start_worker()
    submit_and_wait(cluster, job, location, "--resume")
    assert location.read_tree() == {"t/x": "reads\n"}


def test_run_fails_if_a_result_changes_before_the_job_ends(location, cluster, tmp_path):
    late = make_task("late", f"{make_wait_command(tmp_path / 'gate')}; echo late > out/x")
    job = cluster.write_job([make_task("early", "echo early > out/x"), late])
    client = cluster.spawn("run", "run", job, "--results", location.url)
    wait_until(lambda: any(status["delivered_result_count"] for status in cluster.get_json("jobs")))
    location.write_file("early/x", "EARLY\n")
    (tmp_path / "gate").touch()
    assert client.wait(TIMEOUT_SECONDS) == 1
    assert f"{location.url}/early/x, were deleted or modified" in cluster.read_log("run")
    assert list_remaining_tasks(cluster, job, location) == ["early"]


def test_failed_check_fails_every_resume(location, cluster):
    job = cluster.write_job(
        [make_split(), make_task("good", "true", ["split/x"]), make_task("bad", "false", ["split/x"])]
    )
    for _ in range(2):
        submit_and_wait(cluster, job, location, "--resume", exit_code=1)
        assert list_remaining_tasks(cluster, job, location) == ["bad"]


def test_refusal_or_throttling_outdates_no_result(bucket, cluster):
    job = write_cohort(cluster, "a")
    resume(cluster, job, f"{bucket.url}/out")
    bucket.proxy.faults.append(Fault("error", pattern="^GET .*/a/x$", status=403, code="AccessDenied"))
    assert f"{bucket.url}/out/a/x" in resume(cluster, job, f"{bucket.url}/out", "--verify", exit_code=2)
    bucket.proxy.faults[:] = [Fault("error", count=3), Fault("lose_reply", pattern="^PUT .*manifest-", count=2)]
    assert "0 remain" in resume(cluster, job, f"{bucket.url}/out", "--verify")
