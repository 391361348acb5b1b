"""Optional inputs, memory lists, retry delays, counted resources and private inputs, from the job file to the task."""

import itertools
import json

import pytest
from harness import make_wait_command, read_tree, wait_until

COHORT_JOB = """
axes = {sample = ["a", "b", "c"]}

[tasks.align]
for = ["sample"]
outputs = ["o"]
retries = 0
command = 'test ! -e DIRECTORY/bad-$sample; echo $sample > out/o'

[tasks.qc]
for = ["sample"]
inputs = ["align/o"]
outputs = ["o"]
command = "cp in/align/o out/o"

[tasks.gate]
outputs = ["o"]
command = "WAIT; touch out/o"

[tasks.report]
inputs = ["gate/o"]
optional_inputs = ["qc/o"]
outputs = ["o"]
results = ["o"]
command = 'cut -f 1 "$HANDOFF_INPUTS" | xargs cat > out/o; find in -type f | sort >> out/o'

[tasks.publish]
inputs = ["report/o"]
outputs = ["o"]
results = ["o"]
command = "grep -c qc in/report/o > out/o || true"

[tasks.check]
inputs = ["publish/o"]
command = "cat in/publish/o >> DIRECTORY/checked"
"""


def make_cohort_job(directory):
    return COHORT_JOB.replace("DIRECTORY", str(directory)).replace("WAIT", make_wait_command(directory / "gate"))


def make_cohort_results(samples):
    lines = [*samples, "in/gate/o", *(f"in/qc/{sample}/o" for sample in samples)]
    return {"report/o": "".join(f"{line}\n" for line in lines), "publish/o": f"{len(samples)}\n"}


def restart_scheduler(cluster):
    cluster.kill_scheduler()
    cluster.start_scheduler()


@pytest.mark.parametrize(("failed_samples", "other_samples"), [("b", "ac"), ("abc", "")])
def test_resume_recomputes_what_descends_from_an_omitted_input(
    cluster, results, tmp_path, failed_samples, other_samples
):
    for name in ["gate", *(f"bad-{sample}" for sample in failed_samples)]:
        (tmp_path / name).touch()
    arguments = ["run", cluster.write_job(make_cohort_job(tmp_path)), "--results", results, "--resume"]
    for _ in range(2):
        assert "align/b" in cluster.run(*arguments, exit_code=1).stderr
        assert read_tree(results) == make_cohort_results(other_samples)
    assert (
        "result publish/o was made without the output of a failed task" in cluster.run(*arguments, "--dry-run").stdout
    )
    for sample in failed_samples:
        (tmp_path / f"bad-{sample}").unlink()
    cluster.run(*arguments)
    assert read_tree(results) == make_cohort_results("abc")
    assert " and 0 remain" in cluster.run(*arguments).stderr
    assert (tmp_path / "checked").read_text().split() == [str(len(other_samples))] * 2 + ["3"]


def test_omitted_input_outdates_no_complete_result(cluster, results, tmp_path):
    (tmp_path / "gate").touch()
    arguments = ["run", cluster.write_job(make_cohort_job(tmp_path)), "--results", results, "--resume"]
    cluster.run(*arguments)
    (results / "report/o").unlink()
    (tmp_path / "bad-b").touch()
    cluster.run(*arguments, exit_code=1)
    assert read_tree(results) == make_cohort_results("ac") | {"publish/o": "3\n"}
    (tmp_path / "bad-b").unlink()
    cluster.run(*arguments)
    assert read_tree(results) == make_cohort_results("abc")
    assert (tmp_path / "checked").read_text() == "3\n"


def test_omitted_input_survives_scheduler_restarts(cluster, results, tmp_path):
    (tmp_path / "bad-b").touch()
    job_id = cluster.submit(make_cohort_job(tmp_path))
    cluster.wait_for_task(job_id, "qc/b", "failed")
    restart_scheduler(cluster)
    (tmp_path / "gate").touch()
    cluster.wait_for_task(job_id, "check", "finished")
    restart_scheduler(cluster)
    cluster.run("collect", job_id, "--results", results, exit_code=1)
    assert read_tree(results) == make_cohort_results("ac")
    (tmp_path / "bad-b").unlink()
    cluster.run("run", cluster.write_job(make_cohort_job(tmp_path)), "--results", results, "--resume")
    assert read_tree(results) == make_cohort_results("abc")
    assert (tmp_path / "checked").read_text() == "2\n3\n"


@pytest.mark.parametrize("recovery", ["rerun-succeeds", "rerun-fails", "rerun-never"])
def test_lost_optional_input_is_never_omitted(start_cluster, results, tmp_path, recovery):
    cluster = start_cluster(worker_count=1, scheduler_arguments=["--lease=3s", "--missing-input-timeout=1s"])
    producer = {"name": "producer", "command": f"test ! -e {tmp_path}/bad; echo x > out/o", "outputs": "o"}
    gate = {"name": "gate", "command": make_wait_command(tmp_path / "gate") + "; touch out/o", "outputs": "o"}
    report = {"name": "report", "command": "cat in/*/o > out/o", "outputs": "o", "results": "o"}
    job_id = cluster.submit(
        [
            producer | {"retries": 0, "rerun": "never" if recovery == "rerun-never" else None},
            gate,
            report | {"inputs": "gate/o", "optional_inputs": "producer/o"},
        ]
    )
    cluster.wait_for_task(job_id, "producer", "finished")
    cluster.workers["worker-0"].kill()
    cluster.wait_for_workers(["worker-0"], "lost")
    for name in ["gate", "bad"] if recovery == "rerun-fails" else ["gate"]:
        (tmp_path / name).touch()
    cluster.start_worker()
    is_recovered = recovery == "rerun-succeeds"
    process = cluster.run("collect", job_id, "--results", results, exit_code=0 if is_recovered else 1)
    assert read_tree(results) == ({"report/o": "x\n"} if is_recovered else {})
    assert is_recovered or "task report failed: input producer/o has replica_count=0" in process.stderr


def test_memory_exceeds_connected_workers_only_after_running_out_of_it(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=1, worker_arguments=["--memory=100M"])
    (cluster.directory / "samples.csv").write_text("sample,megabytes,threads\nS1,50,2\n")
    job_id = cluster.submit(f"""
        tables = ["samples.csv"]
        [tasks.assemble]
        for = ["sample"]
        cpus = "{{threads}}"
        memory = ["{{megabytes}}M", "400M", "500M"]
        retries = 3
        command = '''
        echo $HANDOFF_WORKER $HANDOFF_CPUS $((HANDOFF_MEMORY >> 20)) >> {tmp_path}/attempts
        case $HANDOFF_ATTEMPT in
          1|3) exit 1;;
          2) /usr/bin/python3 -c 'import signal; data = b"x" * (150 << 20); signal.pause()';;
        esac'''
    """)
    wait_until(lambda: "memory=400" in cluster.run("status", job_id).stdout, "the task needs a larger worker")
    restart_scheduler(cluster)
    cluster.start_worker("--memory=1G", name="large")
    cluster.run("wait", job_id)
    assert (tmp_path / "attempts").read_text().splitlines() == ["worker-0 2 50"] * 2 + ["large 2 400", "large 2 500"]


def test_memory_grows_on_every_retry_while_a_worker_offers_it(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=1, worker_arguments=["--memory=100M"])
    cluster.start_worker("--memory=1G", name="large")
    command = f"echo $((HANDOFF_MEMORY >> 20)) >> {tmp_path}/attempts; test $HANDOFF_ATTEMPT = 4"
    task = {"name": "t", "command": command, "memory": ["50M", "400M", "2G"], "retries": 3}
    cluster.run("run", cluster.write_job([task]))
    assert (tmp_path / "attempts").read_text().split() == ["50", "400", "400", "400"]


def test_retry_delay_doubles(cluster, tmp_path):
    command = f"date +%s.%N >> {tmp_path}/times; test $HANDOFF_ATTEMPT = 4"
    cluster.run("run", cluster.write_job([{"name": "fetch", "command": command, "retries": 3, "retry_delay": 0.3}]))
    times = map(float, (tmp_path / "times").read_text().split())
    for (start, end), expected_seconds in zip(itertools.pairwise(times), [0.3, 0.6, 1.2], strict=True):
        assert end - start >= expected_seconds


def test_retry_delay_holds_no_cpu_and_survives_a_scheduler_restart(start_cluster):
    cluster = start_cluster(worker_count=1, cpus=1)
    task = {"command": "test $HANDOFF_ATTEMPT = 2"}
    job_id = cluster.submit([task | {"name": "long", "retry_delay": "1h"}, task | {"name": "short", "retry_delay": 2}])
    wait_until(lambda: [event["kind"] for event in cluster.get_json("events", job_id)].count("attempt_failed") == 2)
    restart_scheduler(cluster)
    cluster.wait_for_task(job_id, "short", "finished")
    assert cluster.get_tasks(job_id)["long"]["state"] == "waiting"
    assert "retry_delay" in cluster.run("explain", job_id, "long").stdout


@pytest.mark.parametrize(("options", "worker_name"), [([], "gpu"), (["--local", 2], "worker-0")])
def test_tasks_get_distinct_units_of_a_counted_resource(start_cluster, results, tmp_path, options, worker_name):
    cluster = start_cluster(worker_count=1)
    cluster.start_worker("--resource", "gpu=2", name="gpu", cpus=4)
    job = f"""
        axes = {{index = 8}}
        env = {{LOCKS = "{tmp_path}"}}
        [tasks.train]
        for = ["index"]
        resources = {{gpu = 1}}
        outputs = ["o"]
        results = ["o"]
        command = '''
        flock --nonblock $LOCKS/gpu-$CUDA_VISIBLE_DEVICES sleep 0.1
        echo $HANDOFF_WORKER $CUDA_VISIBLE_DEVICES > out/o'''
        retries = 0
    """
    cluster.run("run", cluster.write_job(job), "--results", results, *options)
    assert len(read_tree(results)) == 8
    assert set(read_tree(results).values()) <= {f"{worker_name} 0\n", f"{worker_name} 1\n"}


def test_copied_input_is_writable_in_the_first_attempt(cluster, results):
    consumer = {"inputs": ["source/o"], "outputs": "o", "results": "o"}
    job = [
        {"name": "source", "command": "echo original > out/o", "outputs": "o"},
        consumer | {"name": "writer", "command": "echo more >> in/source/o; cp in/source/o out", "copy_inputs": True},
        consumer | {"name": "reader", "command": "cp in/source/o out", "inputs": ["source/o", "writer/o"]},
    ]
    status = json.loads(cluster.run("run", cluster.write_job(job), "--results", results, "--json").stdout)
    assert status["attempt_count"] == 3
    assert read_tree(results) == {"writer/o": "original\nmore\n", "reader/o": "original\n"}
