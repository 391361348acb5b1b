"""`--only` and `reproduce` rerun an ancestor of results that they leave in place."""

import pytest
from harness import make_wait_command, read_tree, run_handoff

LOG_JOB = """
tasks.align = { outputs = "o", keep_logs = true, command = "echo reads > out/o; date +%s%N >&2" }
tasks.call = { inputs = "align/o", outputs = "o", results = "o", command = "date +%s%N > out/o" }
tasks.phase = { inputs = ["align/o", "call/o"], outputs = "o", results = "o", command = "touch out/o" }
tasks.coverage = { inputs = "align/o", outputs = "o", results = "o", command = "cp in/align/o out" }
tasks.qc = { inputs = "align/stderr.log", outputs = "o", results = "o", command = "cp in/align/stderr.log out/o" }
"""
SPLIT_JOB = """
tasks.split = { outputs = "o", command = "date +%s%N > out/o" }
tasks.train = { inputs = "split/o", outputs = "o", results = "o", command = "cp in/split/o out" }
tasks.test = { inputs = "split/o", outputs = "o", results = "o", command = "cp in/split/o out" }
"""


@pytest.mark.parametrize("options", [[], ["--resume"]])
def test_only_protects_a_log_only_if_a_result_descends_from_it(cluster, results, options):
    command = ["run", cluster.write_job(LOG_JOB), "--results", results]
    cluster.run(*command, "--only=call", "--only=qc")
    assert "--only=qc" in cluster.run(*command, "--only=coverage", *options, exit_code=2).stderr
    (results / "qc/o").unlink()
    delivered = read_tree(results)
    cluster.run(*command, "--only=coverage", *options)
    assert read_tree(results) == delivered | {"coverage/o": "reads\n"}


def test_reproduce_copies_a_result_that_does_not_descend_from_a_log(cluster, results, tmp_path):
    job = cluster.write_job(LOG_JOB)
    cluster.run("run", job, "--results", results)
    output = cluster.get_json("reproduce", job, "phase", "--directory", tmp_path / "debug", "--results", results)
    assert read_tree(tmp_path / "debug/work/in")["call/o"] == read_tree(results)["call/o"]
    assert output["recomputed_task_count"] == 1


def test_only_protects_a_result_after_a_variable_has_changed(results, tmp_path, monkeypatch):
    (tmp_path / "job.toml").write_text(SPLIT_JOB)
    command = ["run", tmp_path / "job.toml", "--results", results, "--local=1", "--resume"]
    monkeypatch.setenv("EDITOR", "vi")
    run_handoff(*command, "--only=train")
    monkeypatch.setenv("EDITOR", "nano")
    assert "its outputs differ" in run_handoff(*command, "--only=test", exit_code=1).stderr
    assert list(read_tree(results)) == ["train/o"]
    run_handoff(*command, "--only=test", "--rerun-env=EDITOR")


def test_rejected_rerun_leaves_intact_results_current(cluster, results):
    job_text = SPLIT_JOB.replace('split = { outputs = "o",', 'split = { outputs = ["o", "p"], results = "o",')
    job_text = job_text.replace("> out/o", "| tee out/p > out/o")
    audit_text = 'tasks.audit = { inputs = "split/p", outputs = "o", results = "o", command = "touch out/o" }'
    command = ["run", cluster.write_job(job_text + audit_text), "--results", results]
    cluster.run(*command, "--only=split", "--only=train")
    delivered = read_tree(results)
    assert "its outputs differ" in cluster.run(*command, "--only=audit", exit_code=1).stderr
    cluster.run(*command, "--only=test", "--resume")
    cluster.run(*command, "--only=split", "--only=train", "--only=test", "--resume")
    cluster.run("run", cluster.write_job(job_text), "--results", results, "--resume")
    assert read_tree(results) == delivered | {"test/o": delivered["split/o"]}


@pytest.mark.parametrize("command", ["run", "submit"])
def test_only_without_resume_uses_current_results_upstream(cluster, results, tmp_path, command):
    job_text = SPLIT_JOB.replace('split = { outputs = "o",', 'split = { outputs = "o", results = "o",')
    job_text += f'tasks.check = {{ inputs = "split/o", command = "cat in/split/o >> {tmp_path}/checked" }}'
    arguments = [cluster.write_job(job_text), "--results", results]
    cluster.run("run", *arguments, "--only=split", "--only=check")
    content = (results / "split/o").read_text()
    cluster.run(command, *arguments, "--only=test", "--only=check")
    cluster.run("collect", 2, "--results", results)
    assert read_tree(results) == {"split/o": content, "test/o": content}
    assert (tmp_path / "checked").read_text() == 2 * content
    assert "already exists" in cluster.run(command, *arguments, "--only=test", exit_code=2).stderr


def test_repeated_reproduce_discards_the_download_of_a_replaced_result(cluster, results, tmp_path):
    download, outage = tmp_path / "debug/.recomputed/index/o", tmp_path / "outage"
    fetch_command = f"if [ -e {outage} ]; then {make_wait_command(download)}; exit 1; fi; touch out/o"
    job = cluster.write_job(f"""
        tasks.sample = {{ outputs = "o", results = "o", command = "date +%s%N > out/o" }}
        tasks.index = {{ inputs = "sample/o", outputs = "o", command = "cp in/sample/o out" }}
        tasks.fetch = {{ inputs = "index/o", outputs = "o", retries = 0, command = '''{fetch_command}''' }}
        tasks.call = {{ inputs = ["sample/o", "index/o", "fetch/o"], retries = 0, command = "false" }}
    """)
    reproduce_command = ["reproduce", job, "call", "--directory", tmp_path / "debug", "--results", results]
    cluster.run("run", job, "--results", results, exit_code=1)
    outage.touch()
    cluster.run(*reproduce_command, exit_code=1)
    outage.unlink()
    (results / "sample/o").unlink()
    cluster.run("run", job, "--results", results, "--resume", exit_code=1)
    cluster.run(*reproduce_command)
    inputs = read_tree(tmp_path / "debug/work/in")
    assert inputs["index/o"] == inputs["sample/o"] == read_tree(results)["sample/o"]
