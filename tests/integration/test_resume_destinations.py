"""A path that a task only writes or mentions makes no resume ask, refuse or rerun."""

from harness import make_wait_command, read_tree, wait_until
from test_resume_lineage import check_nothing_remains, make_copy, make_task, resume


def test_logs_that_commands_create_need_no_choice(cluster, results, tmp_path):
    tasks = []
    for name in ("S1", "S2"):
        tasks.append(make_task(name, f"echo aligned | sort -o {tmp_path}/{name}.log; echo $HANDOFF_JOB_ID > out/x"))
        job = cluster.write_job(tasks)
        resume(cluster, job, results)
        assert f"{name}.log" not in (results / ".handoff/manifest").read_text()
    resume(cluster, job, results)
    assert read_tree(results) == {"S1/x": "1\n", "S2/x": "2\n"}


def test_temporary_file_of_a_running_task_allows_an_attach(cluster, results, tmp_path):
    path, gate = tmp_path / "sorted.tmp", tmp_path / "gate"
    command = f"echo reads > a; cp a {path}; {make_wait_command(gate)}; mv {path} out/x"
    arguments = [cluster.write_job([make_task("sort", command)]), "--results", results, "--resume"]
    job_id = cluster.run("submit", *arguments).stdout
    wait_until(lambda: path.exists() and path.read_text())
    assert cluster.run("submit", *arguments).stdout == job_id
    gate.touch()
    cluster.run("collect", job_id.strip(), "--results", results)
    assert read_tree(results) == {"sort/x": "reads\n"}


def test_file_that_a_command_has_created_is_compared_later(cluster, results, tmp_path):
    path = tmp_path / "reference"
    job = cluster.write_job([make_task("align", f"[ -e {path} ] || echo hg19 | sort -o {path}; cat {path} > out/x")])
    for _ in range(2):
        resume(cluster, job, results)
    path.write_text("hg38 patched\n")
    assert f"--rerun-env {path} " in resume(cluster, job, results, exit_code=2)


def test_result_does_not_outdate_an_indirect_ancestor(cluster, results):
    trim = make_task("trim", f": {results}/call/x; echo $HANDOFF_JOB_ID > out/x")
    job = cluster.write_job([trim, make_copy("align", "trim/x"), make_copy("call", "align/x")])
    resume(cluster, job, results)
    resume(cluster, job, results)
    check_nothing_remains(cluster, job, results)
    assert read_tree(results)["call/x"] == "1\n"
