"""`hold_on_failure`: a failed job keeps its outputs, and `--resume` takes them over."""

import json
import time
from pathlib import Path

import pytest
from handoff import Client, Job, JobFailedError
from harness import BINARY, TIMEOUT_SECONDS, make_wait_command, read_tree, run_handoff, wait_until

# `align` is nondeterministic, and has a result beside the output that `mark` reads.
JOB = """
name = "cohort"
hold_on_failure = "HOLD"
axes.sample = 4

[tasks.align]
for = "sample"
outputs = ["bam", "stats"]
results = "stats"
command = '''
echo "align/$sample" >> "RUNS"
head -c BYTES /dev/urandom > out/bam
cksum < out/bam > out/stats
'''

[tasks.mark]
for = "sample"
inputs = "align/bam"
outputs = "sum"
results = "sum"
retries = 0
command = 'TOOL < in/align/bam > out/sum'
"""


class Pipeline:
    def __init__(self, cluster, results):
        self.cluster, self.results = cluster, results
        self.runs_path = cluster.directory / "runs"

    def write_job(self, tool="cksum", hold="1h", size_bytes=100_000, text=JOB):
        for key, value in {"TOOL": tool, "HOLD": hold, "RUNS": self.runs_path, "BYTES": size_bytes}.items():
            text = text.replace(key, str(value))
        return self.cluster.write_job(text)

    def hold(self, **keys):
        """Runs the job with a typo."""
        job = self.write_job("cksun", **keys)
        return self.cluster.run("run", job, "--results", self.results, "--resume", exit_code=1)

    def resume(self, *options, exit_code=0, **keys):
        job = self.write_job(**keys)
        result = self.cluster.run("run", job, "--results", self.results, "--resume", *options, exit_code=exit_code)
        if exit_code == 0 and "--dry-run" not in options:
            tree = read_tree(self.results)
            assert len(tree) == 8 and all(tree[f"align/{n}/stats"] == tree[f"mark/{n}/sum"] for n in range(4))
        return result

    def count_alignments(self):
        return len(self.runs_path.read_text().split())

    def list_inodes(self, job_id):
        paths = (path for worker in self.cluster.workers.values() for path in worker.list_job_entries())
        return {path.stat().st_ino for path in paths if path.parent.name == str(job_id) and ".100000." in path.name}

    def wait_for_empty_workers(self):
        workers = self.cluster.workers.values()
        wait_until(lambda: not any(worker.list_job_entries() for worker in workers), "jobs/ is empty", timeout=30)


@pytest.fixture
def pipeline(cluster, results):
    return Pipeline(cluster, results)


def test_resume_takes_over_the_outputs_where_they_lie(pipeline, cluster, tmp_path):
    assert "job 1 held" in pipeline.hold().stderr
    status = cluster.get_status(1)
    assert status["state"] == "held" and status["bytes_stored"] >= 400_000
    assert status["held_until_unix_ms"] / 1000 == pytest.approx(time.time() + 3600, abs=TIMEOUT_SECONDS)
    assert "of outputs until" in cluster.run("status", 1).stdout
    assert [job["id"] for job in cluster.get_json("jobs", "--state", "held")] == [1]
    assert "would be taken over" in pipeline.resume("--dry-run").stderr
    inodes = pipeline.list_inodes(1)

    gate = tmp_path / "gate"
    job = pipeline.write_job(f"{make_wait_command(gate).replace(chr(39), '')}; cksum")
    runner = cluster.spawn("run", "run", job, "--results", pipeline.results, "--resume")
    wait_until(lambda: pipeline.list_inodes(2) >= inodes, "the replicas are renamed")
    wait_until(lambda: not any((worker.directory / "jobs/1").exists() for worker in cluster.workers.values()))
    gate.touch()
    assert runner.wait(TIMEOUT_SECONDS) == 0
    assert "took over 4 finished tasks" in cluster.read_log("run")
    status = cluster.get_status(2)
    assert (status["adopted_task_count"], status["attempt_count"], pipeline.count_alignments()) == (4, 4, 4)
    assert cluster.get_status(1)["state"] == "failed"
    pipeline.wait_for_empty_workers()


def hold_never_outputs(start_cluster, results):
    """Returns the pipeline and the corrected job file. No scan of the disks finds the faults that a test plants."""
    pipeline = Pipeline(start_cluster(scheduler_arguments=["--digest-interval", "1h"]), results)
    text = JOB.replace("[tasks.align]", '[tasks.align]\nrerun = "never"')
    pipeline.hold(text=text)
    return pipeline, pipeline.write_job(text=text)


def test_takeover_outlasts_failing_renames(start_cluster, results):
    pipeline, job = hold_never_outputs(start_cluster, results)
    cluster = pipeline.cluster
    # The directory of job 2 cannot be created while a file has its name.
    blocking_files = [worker.directory / "jobs/2" for worker in cluster.workers.values()]
    for path in blocking_files:
        path.touch()
    runner = cluster.spawn("run", "run", job, "--results", results, "--resume")
    wait_until(lambda: all("cannot take over a replica" in cluster.read_log(name) for name in cluster.workers))
    for path in blocking_files:
        path.unlink()
    assert runner.wait(TIMEOUT_SECONDS) == 0
    assert pipeline.count_alignments() == 4


def test_takeover_outlasts_failing_syncs(start_cluster, results, tmp_path):
    pipeline, job = hold_never_outputs(start_cluster, results)
    cluster = pipeline.cluster
    contents = {}
    for worker in cluster.workers.values():
        for replica in worker.list_replicas(100_000):
            contents[replica.name.partition(".100000.")[2]] = replica.read_bytes()
            (tmp_path / "link").symlink_to("/proc/self/mem")  # It can be neither synced nor read.
            (tmp_path / "link").replace(replica)
    runner = cluster.spawn("run", "run", job, "--results", results, "--resume")
    wait_until(lambda: not any((worker.directory / "jobs/1").exists() for worker in cluster.workers.values()))
    wait_until(lambda: "cannot be recomputed" in str(cluster.get_status(2)["notes"]), "an output is missing")
    for worker in cluster.workers.values():
        for replica in [path for path in (worker.directory / "jobs/2").iterdir() if path.is_symlink()]:
            (tmp_path / "file").write_bytes(contents[replica.name.partition(".100000.")[2]])
            (tmp_path / "file").replace(replica)
    assert runner.wait(TIMEOUT_SECONDS) == 0
    assert pipeline.count_alignments() == 4


def test_second_typo_keeps_the_outputs_and_a_later_resume_runs_nothing(pipeline, cluster):
    pipeline.hold()
    pipeline.resume(tool="cksun -", exit_code=1)
    pipeline.resume()
    pipeline.resume()
    assert [job["state"] for job in cluster.get_json("jobs")] == ["failed", "failed", "finished", "finished"]
    assert (pipeline.count_alignments(), cluster.get_status(4)["attempt_count"]) == (4, 0)


def test_changed_producer_runs_again(pipeline):
    pipeline.hold()
    pipeline.resume(size_bytes=50_000)
    assert pipeline.count_alignments() == 8


def test_deleted_result_is_made_again_with_its_siblings(pipeline):
    pipeline.hold()
    (pipeline.results / "align/2/stats").unlink()
    pipeline.resume()
    assert pipeline.count_alignments() == 5


def test_lost_output_is_recomputed_only_after_the_takeover(pipeline, cluster):
    pipeline.hold()
    holders = [item["holders"] for item in cluster.get_json("objects", 1) if item["name"].endswith("/bam")]
    name = holders[0][0]
    cluster.workers[name].kill()
    cluster.wait_for_workers([name], "lost")
    assert (cluster.get_status(1)["state"], pipeline.count_alignments()) == ("held", 4)
    pipeline.resume()
    assert pipeline.count_alignments() == 4 + holders.count([name])


def test_drain_moves_the_held_outputs(pipeline, cluster):
    pipeline.hold()
    cluster.start_worker(name="new")
    for name in ("worker-0", "worker-1"):
        cluster.workers[name].process.terminate()
        assert cluster.workers[name].process.wait(TIMEOUT_SECONDS) == 0
    pipeline.resume()
    assert pipeline.count_alignments() == 4


def test_hold_survives_a_restart_of_every_process(start_cluster, results):
    cluster = start_cluster(worker_count=1)
    pipeline = Pipeline(cluster, results)
    pipeline.hold()
    deadline_ms = cluster.get_status(1)["held_until_unix_ms"]
    cluster.kill_scheduler()
    cluster.workers["worker-0"].kill()
    cluster.start_scheduler()
    assert cluster.get_status(1)["held_until_unix_ms"] == deadline_ms
    assert "no worker is connected" in pipeline.resume(exit_code=2).stderr
    cluster.start_worker(name="worker-0")
    pipeline.resume()
    assert (pipeline.count_alignments(), cluster.get_status(2)["bytes_transferred"]) == (4, 0)


def test_hold_survives_a_failover(stopped_cluster, group, results):
    stopped_cluster.start_worker()
    pipeline = Pipeline(stopped_cluster, results)
    pipeline.hold()
    leader = group.wait_for_leader()
    group.kill_members(leader)
    group.wait_for_leader(excluded=leader)
    stopped_cluster.wait_for_workers(stopped_cluster.workers)
    assert stopped_cluster.get_status(1)["state"] == "held"
    pipeline.resume()
    assert pipeline.count_alignments() == 4


@pytest.mark.parametrize("option, alignment_count", [("--ignore-env", 4), ("--rerun-env", 8)])
def test_takeover_compares_the_workers_environment(start_cluster, results, option, alignment_count):
    cluster = start_cluster(worker_count=1)
    pipeline = Pipeline(cluster, results)
    pipeline.hold()
    cluster.workers["worker-0"].kill()
    cluster.wait_for_workers(["worker-0"], "lost")
    cluster.launchers["worker-0"] = ["env", "GENOME=hg38"]
    cluster.start_worker(name="worker-0")
    assert "GENOME" in pipeline.resume(exit_code=2).stderr
    assert cluster.get_status(1)["state"] == "held"
    pipeline.resume(option, "GENOME")
    assert pipeline.count_alignments() == alignment_count


def test_takeover_compares_the_files_that_the_sheet_names(pipeline, cluster, tmp_path):
    paths = [tmp_path / f"{sample}.fq" for sample in range(4)]
    for path in paths:
        path.write_text("reads")
    rows = "".join(f"{sample},{path}\n" for sample, path in enumerate(paths))
    (cluster.directory / "samples.csv").write_text("sample,fastq\n" + rows)
    text = JOB.replace("axes.sample = 4", 'tables = ["samples.csv"]\nexternal.reads = "{fastq}"')
    text = text.replace("[tasks.align]", '[tasks.align]\ninputs = "external/reads"')
    pipeline.hold(text=text)
    paths[1].write_text("other reads")
    pipeline.resume(text=text)
    assert sorted(pipeline.runs_path.read_text().split()) == ["align/0", "align/1", "align/1", "align/2", "align/3"]


def test_unrelated_job_in_the_same_directory_leaves_the_hold(pipeline, cluster):
    pipeline.hold()
    other = cluster.write_job([{"name": "other", "command": "true"}])
    cluster.run("run", other, "--results", pipeline.results, "--resume")
    assert cluster.get_status(1)["state"] == "held"


def test_held_outputs_give_way_to_another_job(start_cluster, results):
    cluster = start_cluster(worker_count=1, worker_arguments=["--disk-limit", "100MB"])
    pipeline = Pipeline(cluster, results)
    pipeline.hold(size_bytes=10_000_000)
    assert cluster.get_status(1)["bytes_stored"] == 40_000_000
    task = {"name": "large", "command": "head -c 70000000 /dev/urandom > out/x", "outputs": ["x"], "disk": "75MB"}
    cluster.run("run", cluster.write_job([task]))
    status = cluster.get_status(1)
    assert (status["state"], status["bytes_stored"]) == ("held", 20_000_000)
    pipeline.resume(size_bytes=10_000_000)
    assert pipeline.count_alignments() == 6


def test_wait_and_collect_fail_at_once_and_cancel_ends_the_hold(pipeline, cluster):
    pipeline.hold()
    assert "job 1 held" in cluster.run("wait", 1, exit_code=1).stderr
    assert "job 1 held" in cluster.run("collect", 1, "--results", pipeline.results, exit_code=1).stderr
    assert cluster.get_json("cancel", 1)["state"] == "cancelled"
    pipeline.wait_for_empty_workers()
    pipeline.resume()
    assert pipeline.count_alignments() == 8


def test_timeout_ends_the_hold(pipeline, cluster):
    pipeline.hold(hold="1s")
    wait_until(lambda: cluster.get_status(1)["state"] == "failed", "the hold ends")
    pipeline.wait_for_empty_workers()
    assert cluster.get_status(1)["notes"] == []


def test_failed_task_limit_kills_the_running_tasks_and_holds_their_inputs(cluster, results, tmp_path):
    def write_job(command):
        slow_command = f"echo $$ > {tmp_path}/started; {make_wait_command(tmp_path / 'gate')}; cp in/first/x out/x"
        job = [
            {"name": "limited", "max_failed_tasks": 1, "hold_on_failure": 3600},
            {"name": "first", "command": "echo $HANDOFF_JOB_ID > out/x", "outputs": ["x"]},
            {"name": "slow", "command": slow_command, "inputs": ["first/x"], "outputs": ["x"], "results": ["x"]},
            {"name": "bad", "command": f"{make_wait_command(tmp_path / 'started')}; {command}", "retries": 0},
        ]
        return cluster.write_job(job)

    status = json.loads(cluster.run("run", write_job("false"), "--results", results, "--json", exit_code=1).stdout)
    assert (status["state"], status["task_counts"]["failed"], status["task_counts"]["cancelled"]) == ("held", 1, 1)
    assert cluster.get_tasks(1)["slow"]["state"] == "cancelled"
    process_id = (tmp_path / "started").read_text().strip()
    wait_until(lambda: not Path("/proc", process_id).exists(), "the task is killed")
    (tmp_path / "gate").touch()
    cluster.run("run", write_job("true"), "--results", results, "--resume")
    assert read_tree(results) == {"slow/x": "1\n"}


def test_failure_without_the_key_mentions_it(pipeline):
    assert "hold_on_failure" in pipeline.hold(text=JOB.replace('hold_on_failure = "HOLD"', "")).stderr
    pipeline.wait_for_empty_workers()


def test_local_cluster_cannot_hold(stopped_cluster, results, tmp_path):
    job = Pipeline(stopped_cluster, results).write_job("cksun")
    (tmp_path / "tmp").mkdir()
    environment = stopped_cluster.environment | {"TMPDIR": str(tmp_path / "tmp")}
    result = run_handoff("run", job, "--results", results, "--local", 1, "--json", env=environment, exit_code=1)
    assert "--local cannot hold" in result.stderr and json.loads(result.stdout)["state"] == "failed"
    assert not list((tmp_path / "tmp").iterdir())


def test_python_client_raises_for_a_held_job(cluster, results):
    def make_job(command):
        job = Job("python", hold_on_failure="1h")
        first = job.add_task("first", "echo $HANDOFF_JOB_ID > out/x", outputs=["x"])
        job.add_task("last", command, inputs=[first.get_output("x")], outputs=["x"], results=["x"], retries=0)
        return job

    client = Client(cluster.access_file, program=BINARY)
    with pytest.raises(JobFailedError, match="state=held"):
        client.run_job(make_job("false"), results_directory=results)
    with pytest.raises(JobFailedError, match="state=held"):
        client.wait_for_job(1)
    client.run_job(make_job("cp in/first/x out/x"), results_directory=results, resume=True)
    assert read_tree(results) == {"last/x": "1\n"}


@pytest.mark.parametrize("value, message", [('"soon"', "hold_on_failure"), ('"400d"', "at most 365 days")])
def test_invalid_duration_is_refused(stopped_cluster, value, message):
    job = stopped_cluster.write_job(f'hold_on_failure = {value}\ntasks.t.command = "true"')
    assert message in run_handoff("validate", job, exit_code=2).stderr


EQUIVALENT_JOB = """
name = "cohort"
hold_on_failure = "1h"

[tasks.draw]
outputs = "x"
results = "x"
command = 'head -c 8 /dev/urandom | od -An -tx8 > out/x'

[tasks.index]
inputs = "draw/x"
outputs = "x"
results = "x"
rerun = "equivalent"
command = 'cat in/draw/x > out/x'

[tasks.align]
inputs = "index/x"
outputs = "x"
command = 'cat in/index/x > out/x'

[tasks.call]
inputs = "align/x"
outputs = "x"
results = "x"
retries = 0
command = 'TOOL in/align/x > out/x'
"""


@pytest.mark.parametrize("options", [[], ["--resume", "--local", 1]])
def test_takeover_reruns_the_consumers_of_an_equivalent_result_that_another_job_replaced(cluster, options):
    results = cluster.directory / "results"
    failing_job = cluster.write_job(EQUIVALENT_JOB.replace("TOOL", "cta"))
    cluster.run("run", failing_job, "--results", results, "--resume", exit_code=1)
    (results / "draw/x").unlink()
    (results / "index/x").unlink()
    job = cluster.write_job(EQUIVALENT_JOB.replace("TOOL", "cat"))
    cluster.run("run", job, "--results", results, "--only", "draw", "--only", "index", *options)
    cluster.run("run", job, "--results", results, "--resume")
    files = read_tree(results)
    assert files["draw/x"] == files["index/x"] == files["call/x"]
