"""A resume keeps no result that was made while a file that its task names had no data."""

import pytest
from harness import make_wait_command, read_tree
from test_resume_lineage import check_nothing_remains, make_copy, make_task, resume

READ_IF_PRESENT = "{{ echo $HANDOFF_JOB_ID; if [ -e {0} ]; then cat {0}; fi; }} > out/x"


def make_reader(kind, path, name="call", **keys):
    """Returns a task that names `path` in its `env` or its command, and the name for --rerun-env."""
    if kind == "env":
        return make_task(name, READ_IF_PRESENT.format("$SITES"), env={"SITES": str(path)}, **keys), "SITES"
    return make_task(name, READ_IF_PRESENT.format(path), **keys), str(path)


def write_steps(cluster, cell, steps):
    """`steps` has the further keys of each step, whose output x is a result."""
    (cluster.directory / "samples.csv").write_text(f"sample,panel\nS1,{cell}\n")
    tables = [f"[tasks.{name}]\noutputs = ['x']\nresults = ['x']\n{keys}\n" for name, keys in steps.items()]
    return cluster.write_job('tables = ["samples.csv"]\n' + "".join(tables))


@pytest.mark.parametrize(("option", "expected_text"), [("--rerun-env", "2\nsites"), ("--ignore-env", "1\n")])
def test_file_that_appears_needs_a_choice(cluster, results, tmp_path, option, expected_text):
    task, name = make_reader("env", tmp_path / "sites")
    job = cluster.write_job([task, make_task("other", "echo $HANDOFF_JOB_ID > out/x")])
    resume(cluster, job, results)
    check_nothing_remains(cluster, job, results)
    (tmp_path / "sites").write_text("sites")
    assert f"{option} {name} " in resume(cluster, job, results, exit_code=2)
    resume(cluster, job, results, option, name)
    assert read_tree(results) == {"call/x": expected_text, "other/x": "1\n"}
    check_nothing_remains(cluster, job, results)


def test_lock_and_directory_that_a_command_creates_need_no_choice(cluster, results, tmp_path):
    command = f"mkdir {tmp_path}/scratch; flock {tmp_path}/lock echo $HANDOFF_JOB_ID > out/x"
    job = cluster.write_job([make_task("call", command)])
    for _ in range(3):
        resume(cluster, job, results)
    assert read_tree(results) == {"call/x": "1\n"}


@pytest.mark.parametrize("target", ['"$LOG"', "${LOG}/call.log"])
def test_log_that_a_command_redirects_to_needs_no_choice(cluster, results, tmp_path, target):
    command = f'mkdir -p "$(dirname {target})"; echo started >> {target}; echo $HANDOFF_JOB_ID > out/x'
    job = cluster.write_job([make_task("call", command, env={"LOG": str(tmp_path / "log")})])
    for _ in range(2):
        resume(cluster, job, results)
    assert read_tree(results) == {"call/x": "1\n"}


def test_attach_is_refused_after_the_file_of_an_expanded_variable_appears(cluster, results, tmp_path):
    gate = tmp_path / "gate"
    task, _ = make_reader("env", tmp_path / "sites")
    job = cluster.write_job([task, make_task("slow", make_wait_command(gate))])
    cluster.run("submit", job, "--results", results)
    (tmp_path / "sites").write_text("sites")
    error = cluster.run("submit", job, "--results", results, "--resume", exit_code=2).stderr
    assert "of env.SITES had no data at an earlier submit" in error
    gate.touch()
    cluster.run("collect", 1, "--results", results)


def test_file_that_a_failed_task_lacked_needs_no_choice(cluster, results, tmp_path):
    job = cluster.write_job([make_task("call", f"cat {tmp_path}/sites > out/x")])
    resume(cluster, job, results, exit_code=1)
    (tmp_path / "sites").write_text("sites")
    resume(cluster, job, results)
    assert read_tree(results) == {"call/x": "sites"}


@pytest.mark.parametrize("kind", ["env", "command"])
def test_file_that_returns_outdates_only_what_was_made_without_it(cluster, results, tmp_path, kind):
    path = tmp_path / "sites"
    path.write_text("sites")
    first, name = make_reader(kind, path, "first")
    resume(cluster, cluster.write_job([first]), results)
    path.rename(tmp_path / "archived")
    second, _ = make_reader(kind, path, "second", is_result=False)
    index = make_task("index", "echo $HANDOFF_JOB_ID > out/x", ["first/x"])
    job = cluster.write_job([first, index, second, make_copy("call", "second/x")])
    resume(cluster, job, results)
    check_nothing_remains(cluster, job, results)
    (tmp_path / "archived").rename(path)
    assert f"--rerun-env {name} " in resume(cluster, job, results, exit_code=2)
    resume(cluster, job, results, "--rerun-env", name)
    assert read_tree(results) == {"first/x": "1\nsites", "index/x": "2\n", "call/x": "3\nsites"}
    check_nothing_remains(cluster, job, results)


def test_file_that_returns_outdates_a_job_that_was_collected_later(cluster, results, tmp_path):
    path = tmp_path / "sites"
    path.write_text("sites")
    resume(cluster, cluster.write_job([make_reader("env", path, "first")[0]]), results)
    path.rename(tmp_path / "archived")
    job = cluster.write_job([make_reader("env", path)[0]])
    cluster.run("collect", cluster.run("submit", job).stdout.strip(), "--results", results)
    (tmp_path / "archived").rename(path)
    resume(cluster, job, results, "--rerun-env", "SITES")
    assert read_tree(results) == {"first/x": "1\nsites", "call/x": "3\nsites"}


@pytest.mark.parametrize("case", ["other-row", "same-row", "directory", "command"])
def test_delivery_of_a_result_is_a_change_for_another_step_that_reads_it(cluster, results, case):
    path = results / "panel/S1/x" if case == "same-row" else results / "panel/x"
    word = {"directory": "$panel/sites", "command": path}.get(case, "$panel")
    output = "mkdir out/x; echo sites > out/x/sites" if case == "directory" else "echo sites > out/x"
    # The relative path is not compared.
    wait_for_call = f"(cd {results.parent}; until [ -e {results.name}/call/S1/x ]; do sleep 0.02; done)"
    axes = ["sample"] if case == "same-row" else []
    steps = {
        "call": f"for = ['sample']\ncommand = '{READ_IF_PRESENT.format(word)}'",
        "panel": f"for = {axes}\ncommand = '{wait_for_call}; {output}'",
    }
    job = write_steps(cluster, "none" if case == "command" else path, steps)
    resume(cluster, job, results)
    name = path if case == "command" else "panel"
    assert f"--rerun-env {name} " in resume(cluster, job, results, exit_code=2)
    resume(cluster, job, results, "--rerun-env", name)
    assert read_tree(results)["call/S1/x"] == "2\nsites\n"
    check_nothing_remains(cluster, job, results)


def test_task_that_names_its_own_result_is_current_after_an_edit(cluster, results):
    command = "echo $HANDOFF_JOB_ID $panel > out/x"
    for prefix in ("true", ": edited"):
        steps = {
            "trim": "for = ['sample']\ncommand = 'echo $HANDOFF_JOB_ID > out/x'",
            "align": f"for = ['sample']\ninputs = ['trim/x']\ncommand = '{prefix}; {command}'",
        }
        job = write_steps(cluster, results / "align/S1/x", steps)
        resume(cluster, job, results)
        check_nothing_remains(cluster, job, results)
    resume(cluster, job, results)
    assert read_tree(results) == {"trim/S1/x": "1\n", "align/S1/x": f"2 {results}/align/S1/x\n"}


def test_task_whose_environment_names_its_own_result_is_current_after_an_edit(cluster, results):
    for text in ("first", "second"):
        task = make_task("trim", f"echo {text} > out/x", env={"FINAL_PATH": f"{results}/trim/x"})
        job = cluster.write_job([task])
        resume(cluster, job, results)
        check_nothing_remains(cluster, job, results)
