"""`--resume` after a change of the variables that tasks inherit from their workers."""

import json
import os
import signal

import pytest
from harness import TIMEOUT_SECONDS, make_wait_command, read_tree, run_handoff, wait_until

JOB = """
axes.sample = SAMPLE_COUNT
tasks.index = { outputs = "o", command = "echo ${REF:-none} > out/o" }
tasks.map = { for = "sample", inputs = "index/o", outputs = "o", results = "o", command = "cp in/index/o out/o" }
"""


def make_job(sample_count=1):
    return JOB.replace("SAMPLE_COUNT", str(sample_count))


@pytest.fixture
def resume_locally(tmp_path, results):
    def run_job(job, *options, exit_code=0, **variables):
        (tmp_path / "job.toml").write_text(job)
        arguments = ["run", *options, tmp_path / "job.toml", "--results", results, "--resume", "--local", 1]
        return run_handoff(*arguments, env=os.environ | variables, exit_code=exit_code)

    return run_job


def start_worker(cluster, *options, **variables):
    cluster.launchers[f"worker-{len(cluster.workers)}"] = [
        "env",
        *(f"{name}={value}" for name, value in variables.items()),
    ]
    return cluster.start_worker(*options, cpus=1)


def stop_worker(worker):
    worker.process.terminate()
    worker.process.wait(TIMEOUT_SECONDS)


@pytest.mark.parametrize("command", ["echo ${REF:-none}", "in/files/script", "DIRECTORY/script"])
def test_changed_variable_outdates_results(resume_locally, results, tmp_path, command):
    (tmp_path / "script").write_text("#!/bin/sh\necho ${REF:-none}\n")
    (tmp_path / "script").chmod(0o755)
    job = f"""
    files.script = "script"
    tasks.t = {{ inputs = "files/script", outputs = "o", results = "o", command = "{command} > out/o" }}
    """.replace("DIRECTORY", str(tmp_path))
    for variables in ({}, {"REF": "hg19"}, {"REF": "hg38"}, {}):
        resume_locally(job, "--rerun-env", "REF", **variables)
        assert read_tree(results) == {"t/o": variables.get("REF", "none") + "\n"}
    assert "hg19" not in (results / ".handoff/manifest").read_text()


def test_changed_variable_outdates_check(resume_locally):
    job = 'tasks.check.command = "test $REF = hg19"\ntasks.check.retries = 0'
    resume_locally(job, REF="hg19")
    assert " 0 remain" in resume_locally(job, REF="hg19").stderr
    resume_locally(job, REF="hg38", exit_code=2)
    resume_locally(job, "--rerun-env", "REF", REF="hg38", exit_code=1)


def test_new_session_allocation_and_module_keep_results(resume_locally):
    def make_variables(number):
        names = ["SSH_CONNECTION", "XDG_SESSION_ID", "SLURM_JOB_ID", "HOSTNAME", "LOADEDMODULES", "AWS_SESSION_TOKEN"]
        module = {f"EBROOTTOOL{number}": f"/opt/{number}", "PATH": f"/opt/{number}/bin:{os.environ['PATH']}"}
        return dict.fromkeys(names, number) | module

    resume_locally(make_job(), **make_variables("1001"))
    assert " 0 remain" in resume_locally(make_job(), **make_variables("2002")).stderr


def test_changed_variable_is_named_and_can_be_ignored(resume_locally):
    resume_locally(make_job(), SITE_NODE="a")
    assert "environment has changed in SITE_NODE" in resume_locally(make_job(), "--dry-run", SITE_NODE="b").stdout
    assert " 0 remain" in resume_locally(make_job(), "--ignore-env", "OTHER,SITE_*", SITE_NODE="b").stderr


def test_resume_is_refused_until_each_changed_variable_has_a_choice(resume_locally, results):
    resume_locally(make_job(), REF="hg19", PROMPT_KEY="1")
    manifest = (results / ".handoff/manifest").read_text()
    changed = {"REF": "hg38", "PROMPT_KEY": "2"}
    assert "changed in PROMPT_KEY,REF." in resume_locally(make_job(2), exit_code=2, **changed).stderr
    assert "in PROMPT_KEY." in resume_locally(make_job(2), "--rerun-env=REF", exit_code=2, **changed).stderr
    assert "in REF." in resume_locally(make_job(2), "--ignore-env=PROMPT_KEY", exit_code=2, **changed).stderr
    resume_locally(make_job(2), "--ignore-env=REF,PROMPT_KEY", "--rerun-env=REF", exit_code=2, **changed)
    assert (read_tree(results), (results / ".handoff/manifest").read_text()) == ({"map/0/o": "hg19\n"}, manifest)
    resume_locally(make_job(2), "--ignore-env=*", "--rerun-env=REF", **changed)
    assert read_tree(results) == {"map/0/o": "hg38\n", "map/1/o": "hg38\n"}


def test_names_are_remembered_and_patterns_are_not(resume_locally, results):
    resume_locally(make_job(), "--ignore-env=PROMPT_KEY,SITE_*", "--rerun-env=REF", REF="hg19")
    messages = resume_locally(make_job(), REF="hg19", PROMPT_KEY="2").stderr
    assert "--ignore-env PROMPT_KEY\n" in messages and "--rerun-env REF\n" in messages and " 0 remain" in messages
    resume_locally(make_job(), REF="hg19", SITE_NODE="b", exit_code=2)
    resume_locally(make_job(), REF="hg38")
    assert read_tree(results) == {"map/0/o": "hg38\n"}
    resume_locally(make_job(), "--ignore-env=REF", REF="t2t")
    resume_locally(make_job(), REF="t2t")
    assert read_tree(results) == {"map/0/o": "hg38\n"}


def test_outdated_result_that_only_does_not_need_requires_no_choice(resume_locally, results):
    job = make_job().replace('index = { outputs = "o",', 'index = { outputs = "o", results = "o",')
    resume_locally(job, REF="hg19")
    resume_locally(job, "--only=map", "--rerun-env=*", REF="hg38")
    assert read_tree(results) == {"index/o": "hg19\n", "map/0/o": "hg38\n"}
    assert " 0 remain" in resume_locally(job, "--only=map", REF="hg38").stderr
    resume_locally(job, REF="hg38")
    assert read_tree(results) == {"index/o": "hg38\n", "map/0/o": "hg38\n"}


def test_results_that_are_outdated_anyway_need_no_choice(resume_locally, results):
    resume_locally(make_job(), REF="hg19")
    resume_locally(make_job().replace("cp in", "cp -- in"), REF="hg38")
    (results / "map/0/o").write_text("edited")
    resume_locally(make_job().replace("cp in", "cp -- in"), REF="t2t")
    assert read_tree(results) == {"map/0/o": "t2t\n"}


@pytest.mark.parametrize("name", ["WINDOW", "PAD_TOKEN", "PBS_THRESHOLD"])
def test_setting_with_name_of_session_variable_counts(resume_locally, name):
    resume_locally(make_job(), STY="1.pts-0", **{name: "100"})
    assert name in resume_locally(make_job(), STY="1.pts-0", exit_code=2, **{name: "500"}).stderr


def test_added_sample_keeps_results_after_changed_variable(resume_locally, results):
    resume_locally(make_job(), REF="hg19")
    resume_locally(make_job(), "--rerun-env", "REF", REF="hg38")
    assert "1 results are current" in resume_locally(make_job(2), REF="hg38").stderr
    assert read_tree(results) == {"map/0/o": "hg38\n", "map/1/o": "hg38\n"}


@pytest.mark.parametrize("snapshot_interval", ["1", "1GiB"])
def test_variables_of_workers_count_and_survive_scheduler_restart(start_cluster, results, snapshot_interval):
    cluster = start_cluster(worker_count=0)
    cluster.kill_scheduler()
    cluster.start_scheduler(f"--snapshot-interval={snapshot_interval}")
    worker = start_worker(cluster, REF="hg19")
    cluster.wait_for_task(cluster.submit(make_job()), "map/0", "finished")
    cluster.kill_scheduler()
    cluster.start_scheduler()
    cluster.run("collect", 1, "--results", results)
    arguments = ["run", cluster.write_job(make_job()), "--results", results, "--resume"]
    cluster.environment["REF"] = "only the client's"
    assert " 0 remain" in cluster.run(*arguments).stderr
    stop_worker(worker)
    start_worker(cluster, REF="hg38")
    cluster.run(*arguments, exit_code=2)
    cluster.run(*arguments, "--rerun-env", "REF")
    assert read_tree(results) == {"map/0/o": "hg38\n"}


SAMPLE_JOB = 'tasks.t = { for = "n", outputs = "o", results = "o", command = "echo $REF > out/o" }\naxes.n = '


@pytest.mark.parametrize("reference, expected_exit_code", [("hg19", 0), ("hg38", 1)])
def test_worker_that_connects_after_the_plan_is_compared_before_any_task(
    start_cluster, resume_locally, results, reference, expected_exit_code
):
    resume_locally(SAMPLE_JOB + "1", REF="hg19")
    cluster = start_cluster(worker_count=0)
    arguments = ["run", cluster.write_job(SAMPLE_JOB + "2"), "--results", results, "--resume"]
    run = cluster.spawn("run", *arguments)
    wait_until(lambda: cluster.get_json("jobs"))
    worker = start_worker(cluster, REF=reference)
    assert run.wait(TIMEOUT_SECONDS) == expected_exit_code
    assert set(read_tree(results).values()) == {"hg19\n"}
    stop_worker(worker)
    remaining = [task["name"] for task in cluster.get_json(*arguments, "--dry-run")["tasks"]]
    assert remaining == (["t/1"] if expected_exit_code else [])


@pytest.mark.parametrize("scheme", ["", "file://"])
def test_wrong_assumed_environment_fails_the_job_also_after_a_restart(start_cluster, results, tmp_path, scheme):
    cluster = start_cluster(worker_count=0)
    options = ["--results", f"{scheme}{results}", "--resume"]
    run_handoff("run", cluster.write_job(SAMPLE_JOB + "1"), *options, "--local", 1, env=os.environ | {"REF": "hg19"})
    job = cluster.write_job(SAMPLE_JOB + "2")
    cluster.run("submit", job, *options)
    cluster.kill_scheduler()
    cluster.start_scheduler()
    start_worker(cluster, REF="hg38")
    assert "--rerun-env REF" in cluster.run("wait", 1, exit_code=1).stderr
    assert cluster.get_status(1)["attempt_count"] == 0
    cluster.run("run", job, *options, "--rerun-env=REF")
    assert read_tree(results) == {"t/0/o": "hg38\n", "t/1/o": "hg38\n"}


@pytest.mark.parametrize("ignored_name, expected_exit_code", [("R?F", 0), ("OTHER", 1)])
def test_resume_without_tasks_waits_for_a_worker_only_with_rerun_env(
    start_cluster, resume_locally, results, ignored_name, expected_exit_code
):
    resume_locally(SAMPLE_JOB + "1", REF="hg19")
    cluster = start_cluster(worker_count=0)
    arguments = [cluster.write_job(SAMPLE_JOB + "1"), "--results", results, "--resume"]
    assert "is assumed" in cluster.run("run", *arguments).stderr
    cluster.run("submit", *arguments, "--rerun-env=MODE", f"--ignore-env={ignored_name}")
    assert "must confirm the environment" in cluster.run("status", 2).stdout
    start_worker(cluster, REF="hg38")
    cluster.run("wait", 2, exit_code=expected_exit_code)


GATED_JOB = """
hold_on_failure = "1h"
tasks.gate = { optional_outputs = "pass", command = '[ "$REF" != right ] || touch out/pass' }
tasks.call = { inputs = "gate/pass", outputs = "o", results = "o", command = "echo VERSION > out/o" }
tasks.index = { outputs = "o", results = "o", retries = 0, command = '[ "$REF" = right ]; touch out/o' }
"""


def test_result_that_a_takeover_skips_has_the_environment_of_the_held_job(start_cluster, results):
    cluster = start_cluster(worker_count=0)
    worker = start_worker(cluster, REF="wrong")
    options = ["--results", results, "--resume", "--rerun-env=REF"]
    for version in "12":
        job = cluster.write_job(GATED_JOB.replace("VERSION", version))
        cluster.run("run", job, *options, exit_code=1)
    cluster.run("cancel", 2)
    stop_worker(worker)
    start_worker(cluster, REF="right")
    cluster.run("run", job, *options)
    assert read_tree(results) == {"call/o": "2\n", "index/o": ""}


def test_result_that_a_kept_gate_skips_has_the_environment_of_that_gate(resume_locally, results):
    job = GATED_JOB.replace('optional_outputs = "pass"', 'optional_outputs = "pass", results = "pass"')
    job = job.replace("VERSION", "1")
    resume_locally(job, "--only=gate", REF="wrong")
    resume_locally(job, "--only=call", REF="wrong")
    resume_locally(job, "--only=call", "--rerun-env=REF", REF="right")
    assert read_tree(results) == {"call/o": "1\n"}


def start_gpu_worker(cluster, **variables):
    return start_worker(cluster, "--resource", "gpu=1", **variables)


def make_two_pool_arguments(cluster, results, cpu_names, gpu_names):
    keys = {"command": "echo $REF > out/o", "outputs": ["o"], "results": ["o"]}
    tasks = [{"name": name} | keys for name in cpu_names]
    tasks += [{"name": name, "resources": {"gpu": 1}} | keys for name in gpu_names]
    tasks.sort(key=lambda task: task["name"])  # A new task must not move HANDOFF_TASK_INDEX of another.
    return [cluster.write_job(tasks), "--results", results, "--resume"]


@pytest.mark.parametrize("cpu_names", ["", "a"], ids=["gpu_job", "mixed_job"])
@pytest.mark.parametrize("connected_workers", ["none", "cpu", "both", "cpu_before_restart"])
def test_cpu_worker_does_not_hide_a_changed_variable_of_gpu_workers(
    start_cluster, results, cpu_names, connected_workers
):
    cluster = start_cluster(worker_count=0)
    worker = start_gpu_worker(cluster, REF="old")
    cluster.run("run", *make_two_pool_arguments(cluster, results, cpu_names, "b"))
    stop_worker(worker)
    if connected_workers != "none":
        start_worker(cluster, REF="old")
    if connected_workers == "both":
        start_gpu_worker(cluster, REF="new")
    arguments = make_two_pool_arguments(cluster, results, cpu_names, "bc")
    cluster.run("submit", *arguments)
    if connected_workers == "none":
        start_worker(cluster, REF="old")
    if connected_workers == "cpu_before_restart":
        cluster.kill_scheduler()
        cluster.start_scheduler()
    if connected_workers != "both":
        start_gpu_worker(cluster, REF="new")
    assert "other values of REF" in cluster.run("collect", 2, "--results", results, exit_code=1).stderr
    assert cluster.get_status(2)["attempt_count"] == 0
    cluster.run("run", *arguments, "--ignore-env=REF")
    assert read_tree(results)["c/o"] == "new\n"


@pytest.mark.parametrize("hold_duration", ["0s", "1h"])
def test_changed_variable_of_a_later_gpu_worker_ends_a_job_with_running_tasks(start_cluster, results, hold_duration):
    cluster = start_cluster(worker_count=0)
    job = f"""
    hold_on_failure = "{hold_duration}"
    tasks.t = {{ for = "n", outputs = "o", results = "o", resources.gpu = 1, command = "echo $REF > out/o" }}
    tasks.cpu = {{ for = "n", outputs = "o", results = "o", command = "[ $n = 0 ] || sleep 1000; touch out/o" }}
    axes.n = """
    worker = start_gpu_worker(cluster, REF="old")
    cluster.run("run", cluster.write_job(job + "1"), "--results", results)
    stop_worker(worker)
    start_worker(cluster, REF="old")
    cluster.wait_for_task(cluster.submit(job + "2", "--results", results, "--resume"), "cpu/1", "running")
    start_gpu_worker(cluster, REF="new")
    assert "other values of REF" in cluster.run("collect", 2, "--results", results, exit_code=1).stderr
    assert read_tree(results) == {"cpu/0/o": "", "t/0/o": "old\n"}
    cluster.run("run", "--array", 2, "--", "true")


def test_unchanged_workers_with_different_variables_may_join_a_resume(start_cluster, results):
    cluster = start_cluster(worker_count=0)
    start_worker(cluster, REF="old")
    cluster.run("run", *make_two_pool_arguments(cluster, results, "a", ""))
    cluster.run("submit", *make_two_pool_arguments(cluster, results, "ab", "c"))
    start_gpu_worker(cluster, REF="old", CUDA="1")
    cluster.run("collect", 2, "--results", results)
    cluster.run("run", *make_two_pool_arguments(cluster, results, "abd", "ce"))
    start_gpu_worker(cluster, REF="old", CUDA="1", SITE_NODE="b")
    cluster.run("run", *make_two_pool_arguments(cluster, results, "abd", "cef"))
    assert read_tree(results) == {f"{name}/o": "old\n" for name in "abcdef"}


def test_confirming_worker_that_runs_no_task_is_not_recorded(start_cluster, results):
    cluster = start_cluster(worker_count=0)
    start_worker(cluster, REF="cpu")
    cluster.run("run", *make_two_pool_arguments(cluster, results, "a", ""))
    worker = start_gpu_worker(cluster, REF="old")
    cluster.run("run", *make_two_pool_arguments(cluster, results, "a", "b"))
    stop_worker(worker)
    start_gpu_worker(cluster, REF="new")
    cluster.run("run", *make_two_pool_arguments(cluster, results, "a", "bc"), "--rerun-env=REF")
    assert read_tree(results) == {"a/o": "cpu\n", "b/o": "new\n", "c/o": "new\n"}


def test_worker_of_kept_results_need_not_fit_a_task_any_more(start_cluster, results):
    cluster = start_cluster(worker_count=0)
    start_worker(cluster, REF="small")
    cluster.run("run", *make_two_pool_arguments(cluster, results, "a", ""))
    start_gpu_worker(cluster, REF="large")
    cluster.run("run", *make_two_pool_arguments(cluster, results, "a", "b"))
    cluster.run("run", *make_two_pool_arguments(cluster, results, "", "abc"))
    assert read_tree(results) == {"a/o": "small\n", "b/o": "large\n", "c/o": "large\n"}


def test_first_worker_after_a_restart_does_not_confirm_a_started_resume_again(start_cluster, results, tmp_path):
    cluster = start_cluster(worker_count=0)
    start_worker(cluster, REF="small")
    cluster.run("run", *make_two_pool_arguments(cluster, results, "a", ""))
    worker = start_gpu_worker(cluster, REF="large")
    job_file, *options = make_two_pool_arguments(cluster, results, "a", "b")
    cluster.run("run", job_file, *options)
    task = {"name": "c", "command": make_wait_command(tmp_path / "gate"), "resources": {"gpu": 1}}
    job_file.write_text(f"""{{"external":{{}}}}\n{job_file.read_text().rstrip()}\n{json.dumps(task)}\n""")
    cluster.run("submit", job_file, *options)
    cluster.wait_for_task(3, "c", "running")
    worker.process.send_signal(signal.SIGSTOP)
    cluster.kill_scheduler()
    cluster.start_scheduler()
    wait_until(lambda: any(row["state"] == "active" for row in cluster.get_json("workers")), "the CPU worker is back")
    worker.process.send_signal(signal.SIGCONT)
    (tmp_path / "gate").touch()
    cluster.run("wait", 3)
