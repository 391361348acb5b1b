"""Tests the Python client against the real program."""

import datetime
import json
import numbers
import os
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from group_harness import Group
from handoff import Client, HandoffError, InvalidJobError, Job, JobFailedError, Task
from harness import BINARY, REPOSITORY, TIMEOUT_SECONDS, Cluster, read_tree


@pytest.fixture
def client(cluster: Cluster) -> Client:
    return Client(cluster.access_file, program=BINARY)


def test_submits_collects_and_resumes(client: Client, results: Path, tmp_path: Path) -> None:
    (tmp_path / "greeting.txt").write_text("hello")
    job = Job("greetings", priority=2)
    greeting = job.add_file("greeting", tmp_path / "greeting.txt")
    parts = [
        job.add_task(
            f"part-{index}",
            'echo "$(cat in/files/greeting) $name" > out/text',
            inputs=[greeting],
            outputs=["text"],
            env={"name": name},
            array="part",
            max_concurrent=1,
        )
        for index, name in enumerate(["Zoë", "$(false)"])
    ]
    inputs = (part.get_all_outputs() for part in parts)
    job.add_task("join", "cat in/*/text > out/all", inputs=inputs, outputs=["all"], results=["all"], timeout="1m")

    job_id = client.submit_job(job)
    status = client.collect_results(job_id, results)

    assert (status.id, status.name, status.state) == (job_id, "greetings", "finished")
    assert client.wait_for_job(job_id) == client.get_status(job_id)
    assert read_tree(results) == {"join/all": "hello Zoë\nhello $(false)\n"}
    assert client.run_job(job, results, resume=True).attempt_count == 0
    (results / "join/all").unlink()
    assert client.plan_resume(job, results)["join"] == "result join/all is missing"


def test_runs_only_the_named_arrays(client: Client, results: Path) -> None:
    job = Job("job")
    for name in ("align/1", "call", "report"):
        job.add_task(name, "echo > out/o", outputs="o", results="o", array=name.partition("/")[0])
    assert client.validate_job(job, only=["align", "call"])["task_count"] == 2
    client.run_job(job, results, only="align")
    assert list(read_tree(results)) == ["align/1/o"]
    assert list(client.plan_resume(job, results, only=["align", "call"])) == ["call"]


def test_writes_sets_in_sorted_order_and_foreign_integers(tmp_path: Path) -> None:
    @numbers.Integral.register
    class ForeignInteger:
        def __int__(self) -> int:
            return 4

    names = [f"part-{index:02}" for index in range(20)]
    job = Job("values")
    job.add_task("t", "true", outputs=set(names), cpus=ForeignInteger())
    job.write_file(tmp_path / "job.jsonl")
    task = json.loads((tmp_path / "job.jsonl").read_text().splitlines()[0])
    assert (task["outputs"], task["cpus"]) == (names, 4)


def test_inspects_and_reproduces_a_failed_task(client: Client, results: Path, tmp_path: Path) -> None:
    job = Job("failing")
    producer = job.add_task("producer", "seq 2000 > out/x", outputs=["x"])
    job.add_task("broken", "cat in/producer/x; exit 3", inputs=[producer.get_output("x")], cpus=2)
    with pytest.raises(JobFailedError):
        client.run_job(job, results)
    assert [(task["output_bytes"], task["requested"]["cpus"]) for task in client.get_usage(1)["tasks"]] == [
        (8893, 1),
        (0, 2),
    ]
    report = client.get_report(1, "broken", attempt=2)
    script = client.reproduce_task(job, "broken", tmp_path / "debug", failed_job_id=1)
    process = subprocess.run([script], capture_output=True, text=True)
    assert (report["attempt"], process.returncode, process.stdout) == (2, 3, report["exit"]["stdout_tail"])


def test_failed_job_raises_with_its_status(client: Client, results: Path) -> None:
    job = Job("failing")
    job.add_task("broken", [Path("/bin/false")], retries=0)
    with pytest.raises(JobFailedError, match="broken") as raised:
        client.run_job(job, results)
    assert raised.value.status.task_counts["failed"] == 1


def test_timeout_leaves_the_job_running(client: Client) -> None:
    job = Job("slow")
    job.add_task("sleep", ["sleep", "600"])
    job_id = client.submit_job(job)
    with pytest.raises(TimeoutError):
        client.wait_for_job(job_id, timeout_seconds=0.2)
    assert client.get_status(job_id).state == "running"
    assert client.cancel_job(job_id).state == "cancelled"
    with pytest.raises(JobFailedError, match="cancelled"):
        client.wait_for_job(job_id)
    with pytest.raises(HandoffError, match="999"):
        client.wait_for_job(999)


def test_invalid_job_raises_with_the_cause(tmp_path: Path) -> None:
    job = Job("invalid")
    producer = job.add_task("align", "true", outputs=["bam"])
    assert Client(program=BINARY).validate_job(job)["task_count"] == 1
    job.add_task("merge", "true", inputs=[producer.get_output("bai")])
    with pytest.raises(InvalidJobError, match=r':2: in task "merge", key "inputs": .* did you mean "bam"'):
        Client(program=BINARY).validate_job(job)
    with pytest.raises(HandoffError, match="cannot execute"):
        Client(program=tmp_path / "missing").validate_job(job)
    job.add_file("ref", "a.fa")
    with pytest.raises(ValueError, match="duplicate"):
        job.add_file("ref", "b.fa")


def test_takes_results_url_only_as_text(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    job = Job("job")
    job.add_task("t", "echo new > out/x", outputs=["x"], results=["x"])
    client, url = Client(program=BINARY), f"file://{tmp_path}/out"
    with pytest.raises(InvalidJobError, match="pass a URL as a str"):
        client.run_job(job, Path(url), local_worker_count=1)
    assert not list(tmp_path.iterdir())
    client.run_job(job, url, local_worker_count=1)
    assert client.plan_resume(job, url, verify=True, local_worker_count=1) == {}
    (tmp_path / "out/t/x").write_text("edited\n")
    client.run_job(job, url, resume=True, discard_replaced=True, local_worker_count=1)
    assert (tmp_path / "out/t/x").read_text() == "new\n"
    assert not list(tmp_path.glob("out/.handoff/replaced/*"))


def test_passes_text_exactly(client: Client, results: Path, tmp_path: Path) -> None:
    text = os.fsdecode(b"caf\xe9")
    (tmp_path / text).write_text("file")
    job = Job("text", env={"job": text})
    script = 'printf "%s " "$0" "$1" "$job" "$task" "$other" "$(cat in/files/f)" > out/x'
    environment = {"task": text, "other": "\U0001f600\u2028\\udce9"}
    inputs = [job.add_file("f", tmp_path / text)]
    job.add_task("t", ["sh", "-c", script, text, b"\xff"], env=environment, inputs=inputs, outputs="x", results="x")
    assert f"task={text}" in client.validate_job(job)["arrays"][0]["example"]["env"]
    client.run_job(job, results / text)
    expected = b"caf\xe9 \xff caf\xe9 caf\xe9 " + environment["other"].encode() + b" file "
    assert (results / text / "t/x").read_bytes() == expected
    job.add_task(text, "true")
    with pytest.raises(InvalidJobError, match="not valid UTF-8"):
        client.validate_job(job)


@pytest.mark.parametrize(
    ("argument", "value"),
    [
        ("env", {"v": "\ud800"}),
        ("env", {None: "x"}),
        ("env", {"v": None}),
        ("env", {"v": 1.5}),
        ("inputs", [Task("align")]),
        ("outputs", [["a"]]),
        ("outputs", ["a", "a"]),
        ("optional_inputs", ["absent/x"]),
        ("timeout", float("nan")),
        ("timeout", datetime.timedelta(hours=1)),
        ("memory", ["8G", "4G"]),
        ("resources", {"gpu": -1}),
        ("retry_delay", "soon"),
        ("background", "ignore"),
        ("background_timeout", "soon"),
        ("copy_inputs", "yes"),
    ],
)
def test_error_names_the_task_and_the_argument(argument: str, value: object) -> None:
    job = Job("errors")
    with pytest.raises((TypeError, ValueError, InvalidJobError), match=f"task .merge., (argument|key) .{argument}."):
        job.add_task("merge", "true", **{argument: value})
        Client(program=BINARY).validate_job(job)


def test_accepts_each_background_mode() -> None:
    job = Job("modes")
    job.add_task("wait", "true", background="wait")
    job.add_task("unchecked", "true", background="unchecked")
    job.add_task("kill", "true", background="kill")
    Client(program=BINARY).validate_job(job)


def test_warns_of_memory_without_unit() -> None:
    job = Job("warning")
    job.add_task("merge", "true", memory=8000)
    with pytest.warns(UserWarning, match='task "merge", key "memory": memory=8000 means 8000 bytes'):
        Client(program=BINARY).validate_job(job)


def test_installs_offline_and_runs_the_documented_example(tmp_path: Path) -> None:
    source = shutil.copytree(REPOSITORY / "python", tmp_path / "source")
    install = [sys.executable, "-m", "pip", "install", "--no-index", "--no-build-isolation"]
    subprocess.run([*install, "--target", tmp_path / "site", source], check=True)
    assert (tmp_path / "site/handoff/py.typed").exists()
    (example,) = re.findall(r"```python\n(.*?)```", (REPOSITORY / "docs/python.md").read_text(), re.DOTALL)
    environment = os.environ | {"PYTHONPATH": str(tmp_path / "site"), "PATH": f"{BINARY.parent}:{os.environ['PATH']}"}
    command = [sys.executable, "-c", example]
    output = subprocess.check_output(command, cwd=tmp_path, env=environment, text=True, timeout=TIMEOUT_SECONDS)
    assert output == "finished 3\n"


def test_job_runs_across_the_failover_of_a_group(group: Group, results: Path) -> None:
    group.cluster.start_worker()
    leader, follower, _ = group.wait_for_all_members()
    group.cluster.scheduler = group.processes[follower]
    job = Job("failover")
    command = f"kill -KILL {group.processes[leader].pid}; echo $HANDOFF_ATTEMPT > out/attempt"
    job.add_task("task", command, outputs=["attempt"], results=["attempt"])
    Client(group.cluster.access_file, program=BINARY).run_job(job, results_directory=results)
    assert read_tree(results) == {"task/attempt": "1\n"}
    assert group.processes[leader].wait() == -signal.SIGKILL


def test_overrides_keys_of_job_file(client: Client, results: Path, tmp_path: Path) -> None:
    (tmp_path / "cohort2.csv").write_text("sample\n007\n")
    job = tmp_path / "job.toml"
    job.write_text(
        "tables = 'cohort1.csv'\nenv.REF = 'hg19'\n"
        "tasks.t = {for = 'sample', outputs = 'o', results = 'o', command = 'printf %s \"$REF\" > out/o'}"
    )
    reference = 'hg38, "Zoë" 🧬\\\n'
    overrides = {"tables": [{"path": tmp_path / "cohort2.csv", "partial": False}], "env.REF": reference}
    assert client.validate_job(job, overrides=overrides)["task_count"] == 1
    client.run_job(job, results, overrides=overrides)
    assert read_tree(results) == {"t/007/o": reference}
    assert client.plan_resume(job, results, overrides=overrides) == {}

    overrides["env.REF"] = "t2t"
    assert list(client.plan_resume(job, results, overrides=overrides)) == ["t/007"]
    assert "t2t" in client.reproduce_task(job, "t/007", tmp_path / "task", overrides=overrides).read_text()
    client.wait_for_job(client.submit_job(job, results_directory=results, resume=True, overrides=overrides))
    assert read_tree(results) == {"t/007/o": "t2t"}
