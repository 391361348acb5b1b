"""Starts the program on the files that each release stored. generate_fixture.py writes releases/VERSION.tar.gz."""

import json
import re
import shutil
import tarfile
import time
from contextlib import closing
from pathlib import Path

import pytest
from group_harness import Group
from harness import REPOSITORY, Cluster, read_tree, wait_until

ARCHIVES = sorted((Path(__file__).parent / "releases").glob("*.tar.gz"))


def replace_addresses(access_file, addresses):
    """A stored port may belong to another process now."""
    remaining = iter(addresses)
    text, replacement_count = re.subn(r"127\.0\.0\.1:\d+", lambda _: next(remaining), access_file.read_text())
    assert replacement_count == len(addresses)
    access_file.write_text(text)


def make_environment(cluster):
    """The stored results were made with PATH and REF as the only variables that --resume compares."""
    pattern = r"HANDOFF_.*|.*SAN_OPTIONS"
    environment = {name: value for name, value in cluster.environment.items() if re.fullmatch(pattern, name)}
    environment["PATH"] = "/usr/bin"
    execution_log = cluster.directory / "executions"
    return environment | {"REF": "hg38", "EXECUTION_LOG": str(execution_log), "GATE_PATH": str(cluster.directory)}


class RestoredCluster(Cluster):
    def __init__(self, directory, archive_path):
        super().__init__(directory)
        self.archive_path = archive_path
        with tarfile.open(archive_path) as archive:
            archive.extractall(directory)
        replace_addresses(self.access_file, [self.address])
        self.expected = json.loads((directory / "expected.json").read_text())
        self.execution_log = directory / "executions"
        self.execution_log.touch()
        self.environment = make_environment(self)

    def list_jobs(self, *kinds):
        return [job for job in self.expected["jobs"] if job["kind"] in kinds]

    def start_stored_workers(self, *additional_names):
        for name in [*self.expected["workers"], *additional_names]:
            self.start_worker(name=name, cpus=self.expected["worker_cpus"], wait=False)
        self.wait_for_workers(self.workers)

    def get_results_directory(self, job):
        return self.directory / f"results-{job['id']}"

    def take_executions(self):
        """Returns the sorted `JOB:TASK` of each attempt since the previous call."""
        executions = sorted(self.execution_log.read_text().split())
        self.execution_log.write_text("")
        return executions

    def resume_job(self, job):
        """Returns the names of the tasks that ran."""
        self.take_executions()
        options = ["--resume", "--ignore-env=EXECUTION_LOG,GATE_PATH,*SAN_OPTIONS"]
        self.run("run", self.directory / job["job_file"], "--results", self.get_results_directory(job), *options)
        assert read_tree(self.get_results_directory(job)) == job["results"]
        return [execution.partition(":")[2] for execution in self.take_executions()]


@pytest.fixture(params=ARCHIVES, ids=lambda path: path.name.removesuffix(".tar.gz"))
def cluster(request, tmp_path):
    cluster = RestoredCluster(tmp_path / "cluster", request.param)
    try:
        yield cluster
        cluster.check_cleanup()
    finally:
        cluster.close()


def select_keys(actual, expected):
    """Returns `actual` without the keys that `expected` lacks, at any depth. A later release may add keys."""
    if isinstance(expected, dict):
        return {key: select_keys(actual[key], value) for key, value in expected.items()}
    if isinstance(expected, list):
        return [select_keys(*pair) for pair in zip(actual, expected, strict=True)]
    return actual


def list_unfinished_tasks(job):
    return [task["name"] for task in job["output"]["tasks"] if task["state"] != "finished"]


def delete_logged_replicas(directory):
    """Deletes the replicas that a replica log has, as a power loss before their own sync does."""
    logs = b"".join(path.read_bytes() for path in (directory / "jobs").glob("*/*.log"))
    paths = [path for path in (directory / "jobs").glob("*/*") if f"{path.parent.name}/{path.name}\n".encode() in logs]
    assert paths
    for path in paths:
        path.unlink()


def test_every_documented_release_has_an_archive():
    releases = re.findall(r"^\| (\d+\.\d+\.\d+) \|", (REPOSITORY / "docs/formats.md").read_text(), re.MULTILINE)
    assert releases and {f"{release}.tar.gz" for release in releases} == {path.name for path in ARCHIVES}


def test_ended_jobs_keep_status_tasks_events_and_reports(cluster):
    cluster.start_scheduler()
    assert {job["id"] for job in cluster.get_json("jobs")} == {job["id"] for job in cluster.expected["jobs"]}
    for job in cluster.list_jobs("ended"):
        for command, expected in job["output"].items():
            assert select_keys(cluster.get_json(command, job["id"]), expected) == expected
        for name, expected in job["logs"].items():
            assert select_keys(cluster.get_json("logs", job["id"], name)["last_report"], expected) == expected


@pytest.mark.parametrize("variant", ["unchanged", "rewritten-snapshot", "replicas-only-in-log", "group"])
def test_unfinished_jobs_finish_without_reruns(cluster, variant):
    if variant == "rewritten-snapshot":
        stored_snapshots = set(cluster.state_directory.glob("journal/snapshot-*"))
        cluster.start_scheduler("--snapshot-interval=1")
        wait_until(
            lambda: not any(path.exists() for path in stored_snapshots), "a new snapshot replaces the stored one"
        )
        cluster.kill_scheduler()
    elif variant == "replicas-only-in-log":
        for name in cluster.expected["workers"]:
            delete_logged_replicas(cluster.directory / name)
    if variant == "group":
        group = Group(cluster, "--missing-input-timeout=1h")
        group.start_members()
        group.wait_for_all_members()
        group.kill_members(0)  # The member with the stored directory.
    else:
        cluster.start_scheduler("--missing-input-timeout=1h")
    cluster.start_stored_workers("holder")
    jobs = cluster.list_jobs("running", "missing-input")
    for job in jobs:
        cluster.run("collect", job["id"], "--results", cluster.get_results_directory(job))
        assert read_tree(cluster.get_results_directory(job)) == job["results"]
        assert cluster.get_status(job["id"])["rerun_count"] == 0
    expected_executions = [f"{job['id']}:{name}" for job in jobs for name in list_unfinished_tasks(job)]
    assert cluster.take_executions() == sorted(expected_executions)
    # These manifests have lines of both releases.
    assert [cluster.resume_job(job) for job in jobs] == [[]] * len(jobs)


def test_job_fails_with_name_of_missing_input_if_holder_stays_lost(cluster):
    cluster.start_scheduler("--missing-input-timeout=1s")
    cluster.start_stored_workers()
    [job] = cluster.list_jobs("missing-input")
    result = cluster.run("collect", job["id"], "--results", cluster.get_results_directory(job), exit_code=1)
    assert "producer/x" in result.stderr


@pytest.mark.parametrize("archive_path", ARCHIVES[2:], ids=lambda path: path.name)  # Groups exist since 0.3.0.
def test_stored_group_continues_its_job(archive_path, tmp_path):
    with closing(Cluster(tmp_path / "group")) as cluster, tarfile.open(archive_path) as archive:
        group = Group(cluster)
        archive.extractall(tmp_path)
        replace_addresses(cluster.access_file, group.addresses)
        group.start_members()
        group.wait_for_all_members()
        cluster.start_worker()
        cluster.run("collect", 1, "--results", tmp_path / "results")
        assert read_tree(tmp_path / "results") == {"queued/x": "queued\n"}


@pytest.mark.parametrize("archive_path", ARCHIVES[2:], ids=lambda path: path.name)
def test_stored_resources_cache_copies_and_usage_totals(archive_path, tmp_path):
    with closing(Cluster(tmp_path / "resources")) as cluster, tarfile.open(archive_path) as archive:
        archive.extractall(tmp_path)
        replace_addresses(cluster.access_file, [cluster.address])
        cluster.environment |= {"EXECUTION_LOG": str(tmp_path / "executions"), "GATE_PATH": str(tmp_path)}
        copies = cluster.directory.glob("reader/jobs/4/*.cache")
        [unsynced_copy] = [path for path in copies if not Path(f"{path}.synced").exists()]
        unsynced_copy.chmod(0o600)
        unsynced_copy.write_bytes(bytes(unsynced_copy.stat().st_size))  # As after a power loss.
        cluster.start_scheduler()
        expected_usage = json.loads((cluster.directory / "usage.json").read_text())
        assert expected_usage and select_keys(cluster.get_json("usage", 1), expected_usage) == expected_usage
        # No worker has the resource of the task whose only output is the synced cache copy.
        cluster.start_worker("--resource=second=1", name="source")
        cluster.start_worker("--resource=gpu=2", name="reader")
        cluster.run("collect", 4, "--results", tmp_path / "results")
        assert read_tree(tmp_path / "results") == {"reader/x": f"a b 0,1 {256 << 20}\n"}
        assert (tmp_path / "executions").read_text() == "4:reader\n"
        cluster.check_cleanup()


@pytest.mark.parametrize("cluster", ARCHIVES[:2], ids=lambda path: path.name, indirect=True)  # Without claims.
def test_resume_runs_no_task_of_an_unfinished_job_twice(cluster):
    cluster.start_scheduler("--missing-input-timeout=1h")
    for job in cluster.list_jobs("running"):
        options = ["--results", cluster.get_results_directory(job), "--resume"]
        result = cluster.run("submit", cluster.directory / job["job_file"], *options, exit_code=2)
        assert re.search(r"job \d+ .* has not ended", result.stderr)
    assert len(cluster.get_json("jobs")) == len(cluster.expected["jobs"])


def test_resume_accepts_stored_results(cluster):
    """The cluster is new, so the manifest is the only record of the results."""
    shutil.rmtree(cluster.state_directory)
    cluster.start_scheduler()
    if cluster.archive_path in ARCHIVES[:3]:
        cluster.environment |= {"PYTHONPATH": "/opt/lib", "STY": "1.pts-0", "WINDOW": "3"}  # Exempt in 0.3.0.
    cluster.start_worker(name="new")
    finished_jobs = [job for job in cluster.list_jobs("ended") if job["state"] == "finished"]
    assert finished_jobs
    for job in finished_jobs:
        assert cluster.resume_job(job) == []
        (cluster.get_results_directory(job) / "call/calls").unlink()
        # `align` must reproduce its stored digest, and the results of `index` are uploaded.
        assert cluster.resume_job(job) == ["align/007", "align/S2", "call"]


@pytest.fixture(params=ARCHIVES[3:], ids=lambda path: path.name)  # Held jobs exist since 0.4.0.
def holds_cluster(request, tmp_path, monkeypatch):
    with closing(Cluster(tmp_path / "holds")) as cluster, tarfile.open(request.param) as archive:
        archive.extractall(tmp_path)
        replace_addresses(cluster.access_file, [cluster.address])
        cluster.environment = make_environment(cluster)
        monkeypatch.chdir(cluster.directory)  # The stored sheet has a path in /proc/self/cwd.
        cluster.start_scheduler()
        cluster.start_worker(name="holder")
        yield cluster
        cluster.check_cleanup()


def resume_corrected_job(cluster, results_name, *options):
    arguments = ["corrected.toml", "--results", results_name, "--resume", "--ignore-env=*SAN_OPTIONS", *options]
    # Releases up to 0.5.0 found the path in the sheet by themselves.
    declaration = ['--set=external={reads="{reads}"}', '--set=tasks.align.inputs="external/reads"']
    return cluster.run("run", *arguments, *declaration, "--keep-external=reads", cwd=cluster.directory)


def test_stored_takeover_and_held_job_keep_their_outputs(holds_cluster):
    cluster = holds_cluster
    cluster.run("collect", 5, "--results", cluster.directory / "results-takeover")
    # A hold lasts at most a year, after which the stored one must have ended.
    is_held = time.time() * 1000 < cluster.get_status(2)["held_until_unix_ms"]
    assert cluster.get_status(2)["held_until_unix_ms"] - cluster.get_status(2)["submitted_at_unix_ms"] >= 365 * 86400e3
    wait_until(lambda: cluster.get_status(2)["state"] == ("held" if is_held else "failed"))
    resume_corrected_job(cluster, "results-held", "--ignore-env=EXECUTION_LOG,GATE_PATH")
    for name in ("results-takeover", "results-held"):
        assert read_tree(cluster.directory / name) == {"merge/x": "aligned\n"}
    expected_executions = ["5:merge", "6:merge"] if is_held else ["5:merge", "6:align/S1", "6:merge"]
    assert (cluster.directory / "executions").read_text().split() == expected_executions


def test_stored_graph_keeps_background_keys_and_output_patterns(holds_cluster):
    holds_cluster.run("wait", 4, exit_code=1)
    assert holds_cluster.get_tasks(4)["killed"]["state"] == "finished"
    assert "background_timeout=100ms" in holds_cluster.run("logs", 4, "expired").stdout
    assert "out/1.fq" in holds_cluster.run("logs", 4, "split").stdout


@pytest.mark.parametrize("is_resumed_first", [False, True])
def test_stored_result_that_its_edited_step_names_is_replaced_and_kept(holds_cluster, is_resumed_first):
    results = holds_cluster.directory / "results-finished"
    if is_resumed_first:
        resume_corrected_job(holds_cluster, results.name)
    resume_corrected_job(holds_cluster, results.name, "--set", f'tasks.merge.command="echo {results}/merge/x > out/x"')
    assert read_tree(results) == {"merge/x": f"{results}/merge/x\n"}
    assert [path.read_text() for path in results.glob(".handoff/replaced/*/merge/x")] == ["aligned\n"]


def test_stored_results_keep_choices_definitions_and_external_files(holds_cluster):
    was_declared = "external.reads" in (holds_cluster.directory / "corrected.toml").read_text()

    def plan_resume(*options):
        return resume_corrected_job(holds_cluster, "results-finished", "--dry-run", *options).stdout

    assert plan_resume() == ""  # The worker has other values of the two variables that the manifest ignores.
    assert "env.MODE has changed" in plan_resume("--set", 'env.MODE="second"')
    (holds_cluster.directory / "reads.fq").write_text("GT\n")
    assert plan_resume().startswith(f"align/S1: input external/reads {'has changed' if was_declared else 'is new'}")


@pytest.mark.parametrize("archive_path", ARCHIVES[4:], ids=lambda path: path.name)
def test_stored_submit_error_check_and_drain(archive_path, tmp_path):
    with closing(Cluster(tmp_path / "stops")) as cluster, tarfile.open(archive_path) as archive:
        archive.extractall(tmp_path)
        replace_addresses(cluster.access_file, [cluster.address])
        cluster.environment = make_environment(cluster)
        cluster.start_scheduler()
        assert cluster.get_status(1)["errors"] == ["the submit failed: the submitter was interrupted"]
        cluster.start_worker(name="draining")  # A new process is not drained.
        cluster.run("collect", 3, "--results", tmp_path / "results")
        assert read_tree(tmp_path / "results") == {"blocked/x": "moved\n"}

        def resume_check_job():
            options = ["--results=results-check", "--resume", "--ignore-env=EXECUTION_LOG,GATE_PATH,*SAN_OPTIONS"]
            cluster.run("run", "check.toml", *options, cwd=cluster.directory)
            return [line.partition(":")[2] for line in (cluster.directory / "executions").read_text().split()]

        assert resume_check_job() == ["blocked"]
        (cluster.directory / "007.txt").write_text("GT\n")
        assert resume_check_job() == ["blocked", "align", "check"]
        assert read_tree(cluster.directory / "results-check") == {"report/x": "wrapped\n"}


STORAGE_URL = "file:///proc/self/cwd"
STORAGE_RESULTS = {"gate/007/pass": "AC\n", "merge/x": "CA\nAC\nAC\nGT\n"}


@pytest.fixture(params=ARCHIVES[5:], ids=lambda path: path.name)  # Storage exists since 0.6.0.
def storage_cluster(request, tmp_path, monkeypatch):
    with closing(Cluster(tmp_path / "storage")) as cluster, tarfile.open(request.param) as archive:
        archive.extractall(tmp_path)
        replace_addresses(cluster.access_file, [cluster.address])
        cluster.environment = make_environment(cluster)
        monkeypatch.chdir(cluster.directory)  # The stored URLs are in /proc/self/cwd.
        cluster.start_scheduler("--protect=machine")
        yield cluster
        cluster.check_cleanup()


def start_storage_workers(cluster):
    cluster.start_worker(name="persistent", wait=False)
    cluster.start_worker("--ephemeral", name="ephemeral", wait=False)
    cluster.wait_for_workers(cluster.workers)


def list_executions(cluster, *job_ids):
    executions = (cluster.directory / "executions").read_text().split()
    return sorted(execution for execution in executions if int(execution.partition(":")[0]) in job_ids)


@pytest.mark.parametrize("has_replicas", [True, False])
def test_stored_copies_exports_and_backup_attempt_continue(storage_cluster, has_replicas):
    cluster = storage_cluster
    assert len(list(Path("store").glob("*/*"))) == 3
    if not has_replicas:
        for path in Path().glob("*/jobs/[34]"):
            shutil.rmtree(path)
    start_storage_workers(cluster)
    for job_id in (3, 4):
        cluster.run("wait", job_id)
        assert read_tree(Path(f"results-{job_id}")) == STORAGE_RESULTS
        assert cluster.get_status(job_id)["task_counts"]["skipped"] == 3
    cluster.run("wait", 5)
    assert read_tree(Path("results-5")) == {f"work/{part}/x": f"{part}\n" for part in range(4)}
    assert list_executions(cluster, 3, 4) == ["3:merge", "4:merge"]
    assert set(list_executions(cluster, 5)) == {"5:work/3"}  # On a busy machine, it gets a backup attempt again.
    # That includes the prefix of job 6, which no worker had deleted.
    wait_until(lambda: list(Path("store").iterdir()) == [Path("store/.handoff-store")], "the store has only its marker")


@pytest.mark.parametrize("name", ["results-url", "results-directory"])
def test_stored_results_keep_receipts_absences_and_versions(storage_cluster, name):
    cluster = storage_cluster
    start_storage_workers(cluster)
    location = f"{STORAGE_URL}/{name}" if name == "results-url" else name
    arguments = ["run", "finished.toml", "--results", location, "--resume"]
    arguments.append("--ignore-env=EXECUTION_LOG,GATE_PATH,*SAN_OPTIONS")
    assert cluster.run(*arguments, "--dry-run").stdout == ""
    Path("S2.txt").write_text("ACGT\n")
    cluster.run(*arguments)
    assert read_tree(Path(name)) == {
        "gate/007/pass": "AC\n",
        "gate/S2/pass": "ACGT\n",
        "merge/x": "CA\nTGCA\nAC\nACGT\nAC\nACGT\n",
    }
    assert list_executions(cluster, 7) == ["7:gate/S2", "7:merge", "7:sequence/007", "7:sequence/S2"]
