#!/usr/bin/env python3
"""Writes releases/VERSION.tar.gz with the files that the program $HANDOFF_BINARY stores. Run it once per release.

The archive holds a cluster whose processes were killed: the access file, the state directory, the worker directories,
the job files and the results directories. Its expected.json describes each job for test_stored_formats.py. group/ has
the access file and the state directories of a separate group of schedulers, resources/ a cluster whose workers have
counted resources and cache copies, holds/ one with a held job and a takeover, stops/ one with a check, a stopped
submit and a drain, and storage/ one with imports, stored copies, results at URLs, skipped tasks and a backup attempt.
"""

import io
import json
import os
import re
import shutil
import signal
import sys
import tarfile
import tempfile
from contextlib import chdir, closing
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "integration"))
from group_harness import Group
from harness import BINARY, Cluster, run_handoff, wait_until

# Commands take paths from the worker's environment, so that no stored file has a path of the generating machine.
LOG = 'echo $HANDOFF_JOB_ID:$HANDOFF_TASK_NAME >> "$EXECUTION_LOG"'
WAIT = 'until [ -e "$GATE_PATH" ]; do sleep 0.1; done'
WORKER_CPUS = 8

INPUT_FILES = {"samples.csv": "sample\n007\nS2\n", "007.txt": "AC\n", "S2.txt": "GT\n", "reference/chr1": "N\n"}
# `padding` is too large for the replica log, and `bam` is small enough. The fingerprint of `index` covers its index.
TOML_JOB = f"""
tables = ["samples.csv"]
files = {{ reads = "{{sample}}.txt", reference = "reference" }}

[tasks.align]
for = ["sample"]
inputs = ["files/*"]
outputs = ["bam", "padding"]
command = '{LOG}; cat in/files/reads in/files/reference/chr1 | handoff put bam -; truncate -s 70000 out/padding'

[tasks.index]
for = ["sample"]
inputs = ["align/bam"]
outputs = ["index"]
results = ["index"]
command = '{LOG}; : $HANDOFF_TASK_INDEX; mkdir -p out/index/nested; cp in/align/bam out/index/nested/$sample'

[tasks.call]
inputs = ["align/*", "index/index", "files/reference"]
outputs = ["header", "calls"]
results = "*"
env = {{ MODE = "joint" }}
memory = "256MiB"
timeout = "1d"
command = '''{LOG}; echo $MODE | handoff put header -; echo started; BARRIER
cat in/align/*/bam in/index/*/index/nested/* in/files/reference/chr1 > out/calls
cat in/align/*/padding | wc -c >> out/calls'''
"""
TOML_RESULTS = {
    "index/007/index/nested/007": "AC\nN\n",
    "index/S2/index/nested/S2": "GT\nN\n",
    "call/header": "joint\n",
    "call/calls": "AC\nN\nGT\nN\nAC\nN\nGT\nN\nN\n140000\n",
}


def make_task(name: str, command: str, inputs: list[str], **keys: Any) -> dict[str, Any]:
    return {"name": name, "command": f"{LOG}; {command}", "inputs": inputs, "outputs": ["x"], **keys}


FAILED_JOB = [
    make_task("broken", "seq 5000; echo invalid read >&2; exit 3", [], retries=1, retry_delay="1s"),
    make_task("descendant", "touch out/x", ["broken/x"], results=["x"]),
    make_task("independent", "echo kept > out/x", [], results=["x"], memory=["256MiB", "512MiB"]),
    make_task("check", "touch out/x", ["independent/x"], copy_inputs=True),
    make_task("partial", "echo partial > out/x", [], optional_inputs=["broken/x"], results=["x"]),
]
JSON_LINES_JOB = [
    {"name": "lines", "priority": 1, "files": {"reads": "007.txt"}},
    make_task("unique", "mkdir out/x; cp in/files/reads out/x/a", ["files/reads"], rerun="never"),
    make_task("early", "rev in/unique/x/a > out/x", ["unique/x"], results=["x"], rerun="equivalent"),
    make_task("blocked", f"echo started; {WAIT}; cat in/unique/x/a in/early/x > out/x", ["unique/x", "early/x"]),
    make_task("late", "cat in/blocked/x in/files/reads > out/x", ["blocked/x", "files/reads"], results=["x"]),
]
MISSING_INPUT_JOB = [
    make_task("producer", "echo sole copy > out/x", [], rerun="never"),
    make_task("consumer", "cp in/producer/x out/x", ["producer/x"], results=["x"], cpus=2),
]

# Each task fits on one worker only. The first attempt of `reader` exceeds its memory limit.
WORKER_RESOURCES = {"lost": "first=1", "source": "second=1", "reader": "gpu=2"}
RESOURCES_JOB = [
    make_task("synced", "printf %70000s a > out/x", [], resources={"first": 1}),
    make_task("unsynced", "printf %70000s b > out/x", [], resources={"second": 1}),
    make_task(
        "reader",
        "((HANDOFF_MEMORY > 64 << 20)) || { head -c 200MB /dev/zero; sleep 600; } | tail; "
        f"echo started; {WAIT}; echo $(cat in/*/x) $CUDA_VISIBLE_DEVICES $HANDOFF_MEMORY > out/x",
        ["synced/x", "unsynced/x"],
        results=["x"],
        resources={"gpu": 2},
        memory=["64MiB", "256MiB"],
    ),
]

# The sheet names a file by an absolute path that is the same on every machine: one in the working directory.
HOLD_FILES = {"external.csv": "sample,reads\nS1,/proc/self/cwd/reads.fq\n", "reads.fq": "AC\n"}
HOLD_JOB = f"""
hold_on_failure = "365d"
tables = ["external.csv"]
env.MODE = "first"
external.reads = "{{reads}}"
tasks.align = {{ for = "sample", inputs = "external/reads", outputs = "x", command = '{LOG}; echo aligned > out/x' }}
tasks.merge = {{ inputs = "align/x", outputs = "x", results = "x", retries = 0, command = '{LOG}; MERGE' }}
"""
BACKGROUND_JOB = f"""
axes.chunk = 1
tasks.gate = {{ outputs = "x", command = '{WAIT}; touch out/x' }}
tasks.killed = {{ inputs = "gate/x", background = "kill", command = "sleep 600 &" }}
tasks.expired = {{ inputs = "gate/x", background_timeout = "100ms", command = "sleep 600 &" }}
tasks.split = {{ inputs = "gate/x", outputs = "{{chunk}}.fq", command = "touch out/0.fq out/1.fq" }}
"""

CHECK_JOB = f"""
files.reads = "007.txt"
tasks.align = {{ inputs = "files/reads", outputs = "x", command = '{LOG}; cat in/files/reads > out/x' }}
tasks.check = {{ inputs = "align/x", command = '{LOG}; test -s in/align/x' }}
tasks.report = {{ wrapper = ["env", "A=wrapped"], outputs = "x", results = "x", command = '{LOG}; echo $A > out/x' }}
"""
DRAIN_JOB = [make_task("blocked", f"echo started; {WAIT}; echo moved > out/x", [], results=["x"])]

# The cluster's directory on any machine, for a process that has it as its working directory.
STORAGE_URL = "file:///proc/self/cwd"
# Only sample 007 passes the gate. No sample is contaminated, so no worker needs Apptainer.
STORAGE_JOB = f"""
store = "{STORAGE_URL}/store"
axes.sample = ["007", "S2"]
files.reads = "{STORAGE_URL}/{{sample}}.txt"

[tasks.gate]
for = "sample"
inputs = "files/reads"
optional_outputs = ["pass", "contaminated"]
results = "pass"
command = '{LOG}; if grep -q AC in/files/reads; then cp in/files/reads out/pass; fi'

[tasks.clean]
for = "sample"
inputs = "gate/contaminated"
container = "image"
command = "false"

[tasks.sequence]
for = "sample"
inputs = "gate/pass"
outputs = "x"
rerun = "never"
command = '{LOG}; rev in/gate/pass > out/x'

[tasks.merge]
inputs = ["sequence/x", "gate/pass", "files/reads"]
outputs = "x"
results = "x"
constant_directory = true
command = '{LOG}; echo started; BARRIER cat in/sequence/*/x in/gate/*/pass in/files/*/reads > out/x'
"""
BACKUP_JOB = f"""
store = false
axes.part = 4

[tasks.work]
for = "part"
outputs = "x"
results = "x"
speculate = true
command = '{LOG}; if [ $part = 3 ]; then {WAIT}; fi; echo $part > out/x'
"""


class FixtureCluster(Cluster):
    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        # The names of all other variables would be stored, and so is a digest of PATH.
        self.environment = {"PATH": "/usr/bin", "HANDOFF_ACCESS": self.environment["HANDOFF_ACCESS"]}
        self.environment |= {"REF": "hg38", "EXECUTION_LOG": os.devnull, "GATE_PATH": str(directory / "gate")}
        self.jobs: list[dict[str, Any]] = []
        for name, text in INPUT_FILES.items():
            (directory / name).parent.mkdir(exist_ok=True)
            (directory / name).write_text(text)

    def add_job(self, kind: str, job: str | list[dict[str, Any]], state: str, results: dict[str, str]) -> int:
        """Submits `job`. `state` and `results` are what a later release must end it with."""
        path = self.write_job(job)
        job_id = int(self.run("submit", path).stdout)
        self.jobs.append({"id": job_id, "kind": kind, "job_file": path.name, "state": state, "results": results})
        return job_id

    def get_collect_arguments(self, job_id: int) -> list[str]:
        return ["collect", str(job_id), "--results", str(self.directory / f"results-{job_id}")]

    def wait_for_start(self, job_id: int, task: str) -> None:
        wait_until(lambda: "started\n" in self.run("logs", job_id, task, "--no-follow", exit_code=None).stdout)

    def restart_scheduler(self, snapshot_interval: str, protection: str = "worker") -> None:
        if self.scheduler is not None:
            self.kill_scheduler()
        self.start_scheduler(
            "--missing-input-timeout=1h", f"--snapshot-interval={snapshot_interval}", f"--protect={protection}"
        )

    def write_snapshot(self, protection: str = "worker") -> None:
        """Later records go to the segment after the snapshot."""
        self.restart_scheduler("1", protection)
        wait_until(lambda: list(self.state_directory.glob("journal/snapshot-*[0-9]")), "a snapshot is stored")
        self.restart_scheduler("1GiB", protection)


def add_missing_input_job(cluster: FixtureCluster) -> None:
    """The only worker, `holder`, is too small for the consumer, and is killed with the sole copy of its input."""
    holder = cluster.start_worker(name="holder", cpus=1)
    job_id = cluster.add_job("missing-input", MISSING_INPUT_JOB, "finished", {"consumer/x": "sole copy\n"})
    cluster.wait_for_task(job_id, "producer", "finished")
    holder.kill()


def add_ended_jobs(cluster: FixtureCluster) -> None:
    job_id = cluster.add_job("ended", TOML_JOB.replace("BARRIER", ""), "finished", TOML_RESULTS)
    cluster.run(*cluster.get_collect_arguments(job_id))
    job_file, results = cluster.directory / cluster.jobs[-1]["job_file"], cluster.directory / f"results-{job_id}"
    cluster.run("run", job_file, "--results", results, "--resume", "--local", 1)  # Adds a `kept` line.
    job_id = cluster.add_job("ended", FAILED_JOB, "failed", {"independent/x": "kept\n", "partial/x": "partial\n"})
    cluster.run(*cluster.get_collect_arguments(job_id), exit_code=1)
    cluster.run("cancel", cluster.add_job("ended", [make_task("blocked", WAIT, [])], "cancelled", {}))


def add_running_jobs(cluster: FixtureCluster) -> None:
    """Each job has a running attempt. The first has delivered results, and the second an uncollected one."""
    job_id = cluster.add_job("running", TOML_JOB.replace("BARRIER", WAIT), "finished", TOML_RESULTS)
    collector = cluster.spawn("collector", *cluster.get_collect_arguments(job_id))
    cluster.wait_for_start(job_id, "call")
    wait_until(lambda: bool(cluster.get_status(job_id)["delivered_result_count"] == 2))
    collector.kill()
    job_id = cluster.add_job("running", JSON_LINES_JOB, "finished", {"early/x": "CA\n", "late/x": "AC\nCA\nAC\n"})
    cluster.wait_for_start(job_id, "blocked")


def populate_cluster(cluster: FixtureCluster) -> None:
    """Adds each ended and running job twice: once before the snapshot, and once in the segment after it."""
    cluster.restart_scheduler("1GiB", protection="none")
    add_missing_input_job(cluster)
    cluster.wait_for_workers(["holder"], "lost")
    cluster.restart_scheduler("1GiB")
    worker_names = [cluster.start_worker(cpus=WORKER_CPUS).name for _ in range(2)]
    add_ended_jobs(cluster)
    add_running_jobs(cluster)
    cluster.write_snapshot()
    cluster.wait_for_workers(worker_names)
    add_ended_jobs(cluster)
    add_running_jobs(cluster)

    commands = ("status", "tasks", "events", "usage")
    for job in cluster.jobs:
        job["output"] = {command: cluster.get_json(command, job["id"]) for command in commands}
        failed_tasks = [task["name"] for task in job["output"]["tasks"] if task["state"] == "failed"]
        job["logs"] = {name: cluster.get_json("logs", job["id"], name)["last_report"] for name in failed_tasks}
    expected = {"workers": worker_names, "worker_cpus": WORKER_CPUS, "jobs": cluster.jobs}
    (cluster.directory / "expected.json").write_text(json.dumps(expected, indent=1))


def populate_group(cluster: Cluster) -> None:
    """The group has no worker, and one queued job."""
    group = Group(cluster)
    group.start_members()
    group.wait_for_all_members()
    cluster.submit([{"name": "queued", "command": "echo queued > out/x", "outputs": ["x"], "results": ["x"]}])
    group.kill_members()
    for directory in group.directories:
        shutil.rmtree(directory / "group-etcd", ignore_errors=True)
        (directory / "group-etcd.log").unlink()


def populate_resources_cluster(cluster: FixtureCluster) -> None:
    """Job 1 has only the totals of its usage left, and job 4 is RESOURCES_JOB."""
    cluster.restart_scheduler("1")
    for name, resource in WORKER_RESOURCES.items():
        cluster.start_worker("--resource", resource, name=name)
    cluster.run("run", "--array", "1-3", "--", "true")
    cluster.run("cancel", int(cluster.run("submit", "--array", "1-260000", "--", "sleep", "600").stdout))
    cluster.run("run", "--array", "1", "--", "true")
    wait_until(lambda: len(os.listdir(cluster.state_directory / "graphs")) == 1, "two graphs are released")

    job_id = cluster.submit(RESOURCES_JOB)
    cluster.wait_for_start(job_id, "reader")
    cluster.workers["lost"].kill()
    job_directory = cluster.workers["reader"].directory / "jobs" / str(job_id)
    wait_until(lambda: list(job_directory.glob("*.cache.synced")), "the sole remaining copy is synced")
    assert len(list(job_directory.glob("*.cache"))) == 2
    shutil.rmtree(cluster.workers["lost"].directory)
    (cluster.directory / "usage.json").write_text(json.dumps(cluster.get_json("usage", 1)))


def populate_holds_cluster(cluster: FixtureCluster) -> None:
    """Job 1 has finished, job 2 is held, job 4 is BACKGROUND_JOB, and job 5 has taken over job 3.

    The worker does not learn of the takeover, so its replica still has the name from job 3.
    """
    for name, text in HOLD_FILES.items():
        (cluster.directory / name).write_text(text)
    os.utime(cluster.directory / "reads.fq", (0, 0))  # As in the archive.
    for name, command in {"broken": "false", "corrected": "cp in/align/S1/x out"}.items():
        (cluster.directory / f"{name}.toml").write_text(HOLD_JOB.replace("MERGE", command))

    def run_job(job_file: str, results: str, *options: str, exit_code: int = 0) -> None:
        cluster.run("run", job_file, "--results", results, *options, exit_code=exit_code)

    cluster.start_scheduler()
    worker = cluster.start_worker(name="holder")
    run_job("corrected.toml", "results-finished", "--resume", "--ignore-env=EXECUTION_LOG,GATE_PATH")
    run_job("broken.toml", "results-held", exit_code=1)
    run_job("broken.toml", "results-takeover", exit_code=1)
    cluster.submit(BACKGROUND_JOB)
    worker.process.send_signal(signal.SIGSTOP)
    cluster.spawn("client", "run", "corrected.toml", "--results", "results-takeover", "--resume")
    wait_until(lambda: "took over 1 " in cluster.read_log("client"), "job 5 has taken over job 3")
    wait_until(lambda: bool(cluster.get_status(5)["results_directory"]["path"]), "job 5 has its results directory")
    assert (worker.directory / "jobs/3").exists()


def populate_stops_cluster(cluster: FixtureCluster) -> None:
    """Job 1 was interrupted in its upload, job 2 is CHECK_JOB, and job 3 runs on a worker that drains."""
    (cluster.directory / "check.toml").write_text(CHECK_JOB)
    cluster.start_scheduler()
    client = cluster.spawn("client", "submit", "check.toml", "--set", 'hold_on_failure="365d"')
    wait_until(lambda: bool(cluster.get_json("jobs")), "job 1 waits for a worker")
    client.send_signal(signal.SIGINT)
    client.wait()
    assert cluster.get_status(1)["state"] != "running"

    cluster.start_worker(name="draining")
    cluster.run("run", "check.toml", "--results", "results-check")
    cluster.wait_for_start(cluster.submit(DRAIN_JOB), "blocked")
    cluster.run("worker", "drain", "draining", "--kill-after", "365d")


def populate_storage_cluster(cluster: FixtureCluster) -> None:
    """Jobs 1 and 2 have finished, at a URL and in a directory. Jobs 3 and 4 run, one on each side of the snapshot.

    Job 5 has a backup attempt. Job 6 was cancelled while the workers were stopped, so its stored copy remains.
    """
    Path("image/bin").mkdir(parents=True)
    Path("image/bin/sh").touch(0o755)
    for path in ("007.txt", "S2.txt", "image/bin/sh", "image/bin", "image"):
        os.utime(path, (0, 0))  # As in the archive.
    Path("finished.toml").write_text(STORAGE_JOB.replace("BARRIER", ""))
    Path("running.toml").write_text(STORAGE_JOB.replace("BARRIER", f"{WAIT};"))

    def add_running_job(results_name: str) -> int:
        job_id = int(cluster.run("submit", "running.toml", "--results", f"{STORAGE_URL}/{results_name}").stdout)
        cluster.wait_for_start(job_id, "merge")
        wait_until(lambda: bool(cluster.get_status(job_id)["delivered_result_count"] == 2), "both gates are exported")
        assert cluster.get_status(job_id)["bytes_in_store"] > 0
        return job_id

    # The workers share a machine, so only the store can protect an output.
    cluster.restart_scheduler("1GiB", protection="machine")
    cluster.start_worker(name="persistent", cpus=WORKER_CPUS)
    cluster.start_worker("--ephemeral", name="ephemeral", cpus=WORKER_CPUS)
    cluster.run("run", "finished.toml", "--results", f"{STORAGE_URL}/results-url")
    cluster.run("run", "finished.toml", "--results", "results-directory")
    add_running_job("results-3")
    cluster.write_snapshot(protection="machine")
    cluster.wait_for_workers(cluster.workers)
    add_running_job("results-4")
    backup_job_id = cluster.submit(BACKUP_JOB, "--results", f"{STORAGE_URL}/results-5")
    wait_until(lambda: bool(cluster.get_status(backup_job_id)["delivered_result_count"] == 3), "3 parts are exported")
    wait_until(lambda: any(row.get("backup_worker") for row in cluster.get_status(backup_job_id)["stragglers"]))
    job_id = add_running_job("results-6")
    for worker in cluster.workers.values():
        worker.process.send_signal(signal.SIGSTOP)
    cluster.run("cancel", job_id)
    assert any(row.get("backup_worker") for row in cluster.get_status(backup_job_id)["stragglers"])
    cluster.kill_scheduler()
    assert len(list(Path("store").glob("*/*"))) == 3


def write_archive(directory: Path, archive_path: Path) -> None:
    """Leaves out the process logs and each worker's link to the program, which have local paths."""
    with tarfile.open(archive_path, "x:gz", format=tarfile.GNU_FORMAT) as archive:
        for path in sorted(directory.rglob("*")):
            is_process_log = (path.parent / "access").exists() and path.suffix == ".log"
            if path.is_socket() or path.match("bin/handoff") or is_process_log:
                continue
            content = path.read_bytes() if path.is_file() else b""
            # A job stores the path of its results directory, only for messages.
            checked_content = re.sub(re.escape(bytes(directory)) + rb"(/holds|/stops|/storage)?/results-", b"", content)
            # A graph has the paths of its source files, only so that no result replaces them.
            for local_path in [BINARY.parent] if path.parent.name == "graphs" else [directory, BINARY.parent]:
                assert bytes(local_path) not in checked_content, f"{path} contains the local path {local_path}"
            member = archive.gettarinfo(path, str(path.relative_to(directory)))
            member.uid, member.gid, member.uname, member.gname, member.mtime = 0, 0, "", "", 0
            archive.addfile(member, io.BytesIO(content))


def main() -> None:
    version = run_handoff("--version").stdout.split()[-1]
    with tempfile.TemporaryDirectory(prefix="handoff-fixture-") as directory:
        with closing(FixtureCluster(Path(directory))) as cluster:
            populate_cluster(cluster)
        with closing(Cluster(cluster.directory / "group")) as group_cluster:
            populate_group(group_cluster)
        for name, populate in {
            "resources": populate_resources_cluster,
            "holds": populate_holds_cluster,
            "stops": populate_stops_cluster,
            "storage": populate_storage_cluster,
        }.items():
            # The working directory is the target of the paths in /proc/self/cwd.
            with closing(FixtureCluster(cluster.directory / name)) as nested_cluster, chdir(nested_cluster.directory):
                populate(nested_cluster)
        write_archive(cluster.directory, Path(__file__).parent / "releases" / f"{version}.tar.gz")


if __name__ == "__main__":
    main()
