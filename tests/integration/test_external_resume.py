"""`--resume` compares the versions of the inputs in `[external]`, and nothing else outside the sandbox."""

import os
import re
import shutil

import pytest
from external_project import ALL_TASKS, TASKS_OF_A, Project
from harness import make_wait_command, read_tree, run_handoff, wait_until


@pytest.fixture
def project(tmp_path):
    return Project(tmp_path / "project")


def make_task(name, command, **keys):
    return {"name": name, "command": command, "outputs": ["x"], "results": ["x"], **keys}


def resume_tasks(cluster, results, external, tasks, *options, exit_code=0):
    job = cluster.write_job([{"external": external}, *tasks] if external is not None else tasks)
    return cluster.run("run", job, "--results", results, "--resume", *options, exit_code=exit_code).stderr


@pytest.mark.parametrize("changed", ["size", "time"])
def test_replaced_file_outdates_exactly_its_descendants(project, changed):
    project.resume()
    assert project.list_remaining_tasks() == []
    path = project.directory / "A"
    time_ns = path.stat().st_mtime_ns - (10**9 if changed == "time" else 0)
    path.write_text("x" if changed == "time" else "xx")
    os.utime(path, ns=(time_ns, time_ns))
    assert "align/A: input external/reads has changed" in project.resume("--dry-run").stdout
    assert project.list_remaining_tasks() == TASKS_OF_A
    project.resume(f"--ignore-env=*,fastq,{path}")
    assert project.read_call() == path.read_text() + ".B."
    # The other output of `align` is no evidence that it is random, which would outdate `call`.
    (project.results / "sort/A/o").unlink()
    assert project.list_remaining_tasks() == ["align/A", "sort/A"]


def test_deleted_file_keeps_its_results_and_makes_no_new_ones(project):
    project.resume()
    (project.directory / "A").rename(project.directory / "archived")
    project.write_sheet("ABC")
    project.resume()
    assert project.read_call() == "A.B.C."
    (project.results / "sort/A/o").unlink()
    assert "task align/A has to run, but its input external/reads does not exist" in project.resume(exit_code=2).stderr
    (project.directory / "archived").rename(project.directory / "A")
    assert project.list_remaining_tasks() == ["align/A", "sort/A"]
    project.replace_file("A", "new")
    assert project.list_remaining_tasks() == TASKS_OF_A


def test_change_outlasts_a_failed_resume_and_the_deletion_of_the_file(project):
    project.resume()
    (project.directory / "A").unlink()
    (project.directory / "A").mkdir()
    project.resume(exit_code=1)
    (project.directory / "A").rmdir()
    assert "align/A has to run" in project.resume(exit_code=2).stderr


def test_moved_project_keeps_the_results_of_a_relative_entry(project, tmp_path):
    project.job_file.write_text(
        'external.ref = "ref"\n'
        'tasks.call = { inputs = "external/ref", outputs = "o", results = "o", command = "cp in/*/ref out/o" }'
    )
    project.resume()
    moved = shutil.copytree(project.directory, tmp_path / "moved")
    resume = run_handoff("run", moved / "job.toml", "--results", moved / "out", "--resume", "--local", 1)
    assert " 0 remain" in resume.stderr


@pytest.mark.parametrize("kind", ["file", "directory"])
def test_optional_input_that_appears_or_disappears_is_a_change(cluster, results, tmp_path, kind):
    path = tmp_path / "sites"
    file = path / "a/b" if kind == "directory" else path
    command = "find -L in -type f -exec cat {} + > out/x"
    task = make_task("call", command, optional_inputs=["external/sites"])
    check = {"name": "check", "command": "true", "optional_inputs": ["external/sites"]}
    # In the last round, the check has already succeeded without the input.
    for text, task_count in [(None, 2), ("one", 2), ("three", 2), (None, 1)]:
        if text is not None:
            file.parent.mkdir(exist_ok=True, parents=True)
            file.write_text(text)
        else:
            file.unlink(missing_ok=True)
        if text is None and kind == "directory":
            shutil.rmtree(path, ignore_errors=True)
        assert f" {task_count} remain" in resume_tasks(cluster, results, {"sites": str(path)}, [task, check])
        assert read_tree(results) == {"call/x": text or ""}
        assert " 0 remain" in resume_tasks(cluster, results, {"sites": str(path)}, [task, check])


def test_job_without_the_table_is_refused_and_told_what_to_add(project):
    project.write_job(has_table=False)
    assert "warning: --resume will refuse" in run_handoff("validate", project.job_file).stderr
    assert "warning: --resume will refuse" in project.resume().stderr
    project.replace_file("A", "new")
    assert "the resume would be refused" in project.resume("--dry-run").stderr
    message = project.resume("--ignore-env=*", exit_code=2).stderr
    table = message[message.index("[external]") :]
    inputs = re.search(r"inputs of align: (.*)", table)[1]
    project.job_file.write_text(project.job_file.read_text().replace("inputs = []", f"inputs = [{inputs}]") + table)
    assert "new entries of [external]: REF,fastq." in project.resume(exit_code=2).stderr
    project.resume("--keep-external=REF", "--rerun-external=fastq")
    assert project.read_call() == "new.B."


def test_only_does_not_use_upstream_results_of_a_job_without_the_table(project):
    project.write_job(has_table=False)
    arguments = ["run", project.job_file, "--results", project.results, "--local", 1]
    run_handoff(*arguments, "--only=sort")
    project.replace_file("A", "new")
    assert "cannot tell what is current" in run_handoff(*arguments, "--only=call", exit_code=2).stderr


def test_empty_table_tracks_nothing(project):
    project.write_job()
    assert "warning" not in project.resume().stderr
    project.replace_file("A", "new")
    assert " 0 remain" in project.resume().stderr


def test_entries_that_are_declared_later_need_a_choice(project):
    project.write_job()
    project.resume()
    project.write_job("reads", "ref")
    assert "new entries of [external]: reads,ref." in project.resume("--ignore-env=*", exit_code=2).stderr
    assert "new entries of [external]: ref." in project.resume("--keep-external=reads", exit_code=2).stderr
    assert "the resume would be refused" in project.resume("--dry-run").stderr
    assert " 0 remain" in project.resume("--keep-external=re*").stderr
    assert " 0 remain" in project.resume().stderr
    project.write_job("reads", "ref", "program")
    assert "new entries of [external]: program." in project.resume(exit_code=2).stderr
    assert " 0 remain" in project.resume("--keep-external=program").stderr
    project.replace_file("B", "newer")
    assert "align/B: input external/reads has changed, and" in project.resume("--dry-run", "--keep-external=*").stdout
    project.resume()
    assert project.read_call() == "A.newer."


def test_rerun_external_revokes_the_choice_to_keep(project):
    project.write_job()
    project.resume()
    project.replace_file("ref", "-")
    project.write_job("ref")
    assert " 0 remain" in project.resume("--keep-external=ref").stderr
    project.resume("--rerun-external=ref")
    assert project.read_call() == "A-B-"
    for options in ([], ["--rerun-external=ref"], ["--keep-external=ref"]):
        assert " 0 remain" in project.resume(*options).stderr


def test_new_entry_needs_no_choice_if_nothing_could_be_kept(project):
    project.write_job()
    project.resume("--set=tasks.sort.command='false'", "--set=tasks.sort.retries=0", exit_code=1)
    project.write_job("ref")
    assert " 5 remain" in project.resume().stderr


def test_only_without_resume_does_not_decide_on_a_new_entry(project):
    project.write_job()
    arguments = ["run", project.job_file, "--results", project.results, "--local", 1]
    run_handoff(*arguments, "--only=sort")
    project.write_job("ref")
    assert "--keep-external" in run_handoff(*arguments, "--only=call", exit_code=2).stderr
    assert " 1 remain" in project.resume("--keep-external=ref").stderr


@pytest.mark.parametrize("change", ["link", "link target", "directory"])
def test_entry_that_is_declared_later_is_not_trusted_after_a_switch_to_an_older_file(
    cluster, results, tmp_path, change
):
    for name in ("old", "new"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "ref").write_text(name)
    (tmp_path / "stable").symlink_to("old")
    (tmp_path / "current").symlink_to("stable")
    task = make_task("call", f"cat {tmp_path}/current/ref > out/x")
    resume_tasks(cluster, results, {}, [task])
    if change == "directory":
        shutil.rmtree(tmp_path / "old")
        (tmp_path / "new").rename(tmp_path / "old")
        (tmp_path / "old/index").touch()
    else:
        link = tmp_path / ("current" if change == "link" else "stable")
        link.unlink()
        link.symlink_to("new")
    job = ({"ref": "../current/ref"}, [task | {"inputs": ["external/ref"]}])
    assert "--rerun-external" in resume_tasks(cluster, results, *job, exit_code=2)
    resume_tasks(cluster, results, *job, "--rerun-external=ref")
    assert read_tree(results) == {"call/x": "new"}


def test_directory_that_is_declared_later_is_not_trusted_after_a_switch_of_its_link(cluster, results, tmp_path):
    for name in ("old", "new"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "ref").write_text(name)
    (link := tmp_path / "current").symlink_to("old")
    (tmp_path / "references").mkdir()
    (tmp_path / "references/ref").symlink_to(link / "ref")
    task = make_task("call", f"cat {tmp_path}/references/ref > out/x")
    resume_tasks(cluster, results, {}, [task])
    link.unlink()
    link.symlink_to("new")
    job = ({"references": str(tmp_path / "references")}, [task | {"inputs": ["external/references"]}])
    assert "new entries of [external]: references." in resume_tasks(cluster, results, *job, exit_code=2)
    resume_tasks(cluster, results, *job, "--rerun-external=references")
    assert read_tree(results) == {"call/x": "new"}


def test_cell_that_another_step_uploads_needs_an_entry_where_it_is_read_in_place(project):
    def write_job(has_entry):
        project.write_job(*["reads"] * has_entry, has_table=has_entry)
        text = project.job_file.read_text().replace(f'env.REF = "{project.directory}/ref"', 'files.upload = "{fastq}"')
        step = "[tasks.qc]\nfor = 'sample'\ninputs = 'files/upload'\ncommand = 'test -s in/files/upload'\n"
        project.job_file.write_text(text.replace(' "$REF"', "") + step)

    write_job(has_entry=False)
    project.resume()
    project.replace_file("A", "new")
    assert "In the inputs of align" in project.resume(exit_code=2).stderr
    write_job(has_entry=True)
    project.resume("--rerun-external=reads")
    assert project.read_call() == "newB"


def test_new_entry_of_a_toml_step_that_lists_all_entries_needs_a_choice(project):
    """Like an aligner, the command uses a file beside the reference if that exists."""
    step = "inputs = 'external/*'\noutputs = 'o'\nresults = 'o'\ncommand = 'cat in/external/ref* > out/o'\n"
    project.job_file.write_text(f"external = {{ref = 'A'}}\n[tasks.call]\n{step}")
    project.resume()
    project.job_file.write_text(f"external = {{ref = 'A', 'ref.alt' = 'B'}}\n[tasks.call]\n{step}")
    assert "new entries of [external]: ref.alt." in project.resume(exit_code=2).stderr
    project.resume("--rerun-external=ref.alt")
    assert project.read_call() == "AB"


def test_old_file_of_a_new_sample_outdates_a_task_that_gathers_the_entry(project):
    (project.directory / "gather.sh").write_text("cat in/external/*/reads > out/o")
    project.job_file.write_text("""
        tables = ["samples.csv"]
        files.script = "gather.sh"
        external.reads = "{sample}"
        [tasks.call]
        inputs = ["files/script", "external/reads"]
        outputs = "o"
        results = "o"
        command = "bash in/files/script"
    """)
    project.resume()
    project.write_sheet("ABC")
    project.resume()
    assert project.read_call() == "ABC"


@pytest.mark.parametrize("command", ["cat in/external/* > out/x", "cat $(find in -type l | sort) > out/x"])
def test_new_entry_of_a_gather_is_not_kept_without_a_choice(cluster, results, project, command):
    task = make_task("call", command, inputs=["external/*"])
    external = {name: str(project.directory / name) for name in "AB"}
    resume_tasks(cluster, results, {"A": external["A"]}, [task])
    assert "new entries of [external]: B." in resume_tasks(cluster, results, external, [task], exit_code=2)
    resume_tasks(cluster, results, external, [task], "--rerun-external=*")
    assert read_tree(results) == {"call/x": "AB"}


def test_result_of_a_run_without_the_entry_does_not_pass_for_a_declared_version(project):
    project.write_job()
    project.resume()
    project.write_job("ref")
    assert " 0 remain" in project.resume("--keep-external=ref").stderr
    (project.directory / "ref").rename(project.directory / "archived")
    project.replace_file("ref", "-")
    project.write_job()
    for name in ("sort", "call"):
        shutil.rmtree(project.results / name)
    project.resume()
    (project.directory / "archived").rename(project.directory / "ref")
    project.write_job("ref")
    assert project.list_remaining_tasks() == ALL_TASKS


def test_later_collect_records_the_versions_at_the_submit(cluster, project):
    cluster.run("submit", project.job_file)
    wait_until(lambda: cluster.get_status(1)["state"] == "collecting")
    project.replace_file("A", "new")
    (project.directory / "B").unlink()
    cluster.run("collect", 1, "--results", project.results)
    cluster.run(*project.arguments)
    assert project.read_call() == "new.B."


@pytest.mark.parametrize(("is_changed", "adopted_count"), [(False, 2), (True, 0)])
def test_takeover_keeps_the_tasks_whose_entries_are_declared_later(cluster, project, is_changed, adopted_count):
    hold = '--set=hold_on_failure="1h"'
    project.write_job(has_table=False)
    cluster.run(*project.arguments, hold, '--set=tasks.sort.command="false"', exit_code=1)
    assert "[external]" in cluster.run(*project.arguments, hold, exit_code=2).stderr
    if is_changed:
        project.replace_file("A", "new")
    project.write_job("reads", "ref")
    assert "--keep-external" in cluster.run(*project.arguments, hold, exit_code=2).stderr
    choices = ["--keep-external=*", *(["--rerun-external=reads"] if is_changed else [])]
    assert f"took over {adopted_count} " in cluster.run(*project.arguments, hold, *choices).stderr
    assert project.read_call() == ("new.B." if is_changed else "A.B.")


@pytest.mark.parametrize("is_declared", [False, True])
def test_attach_fails_after_an_input_has_appeared(cluster, results, tmp_path, is_declared):
    path, gate = tmp_path / "sites", tmp_path / "gate"
    call = make_task("call", f"(cat {path} || true) > out/x", optional_inputs=["external/sites"] if is_declared else [])
    keys = {"external": {"sites": str(path)}} if is_declared else {"priority": 0}
    slow = make_task("slow", f"{make_wait_command(gate)}; touch out/x")
    job = cluster.write_job([keys, call, slow], adds_external_table=False)
    cluster.run("submit", job, "--results", results)
    wait_until((results / "call/x").exists, "the result of call is delivered")
    path.write_text("sites")
    message = cluster.run("submit", job, "--results", results, "--resume", exit_code=2).stderr
    assert ("input external/sites has changed" if is_declared else "handoff collect 1") in message
    gate.touch()
    cluster.run("collect", 1, "--results", results)


@pytest.mark.parametrize("entry", ["results/index/x", "results/index/x/part", "results/index", "results", ".", "link"])
@pytest.mark.parametrize("exists", [False, True])
def test_entry_that_overlaps_the_results_is_refused(cluster, tmp_path, entry, exists):
    results = tmp_path / "project/results"
    results.parent.mkdir()
    index = make_task("index", "mkdir out/x; echo hg19 > out/x/part")
    if exists:
        resume_tasks(cluster, results, None, [index])
    if entry == "link":
        (results.parent / "link").symlink_to("results/index/x")
    reader = make_task("align", "touch out/x", optional_inputs=["external/index"])
    message = resume_tasks(cluster, results, {"index": str(results.parent / entry)}, [index, reader], exit_code=2)
    assert "which overlaps" in message
    assert len(cluster.get_json("jobs")) == int(exists)


def test_result_of_another_job_in_the_directory_may_be_an_entry(cluster, results):
    reader = make_task("align", "cp in/external/index out/x", inputs=["external/index"])
    for version in ("hg19", "hg38.p14"):
        resume_tasks(cluster, results, None, [make_task("index", f"echo {version} > out/x")])
        resume_tasks(cluster, results, {"index": str(results / "index/x")}, [reader])
        assert read_tree(results)["align/x"] == f"{version}\n"


def test_undeclared_paths_of_results_cause_no_rerun(cluster, results):
    tasks = [
        make_task("calls", f"echo $HANDOFF_JOB_ID {results}/depths/x > out/x; touch out/y", outputs=["x", "y"]),
        make_task("depths", f"echo $HANDOFF_JOB_ID {results}/calls/x > out/x", inputs=["calls/y"]),
    ]
    tasks[0]["env"] = {"DESTINATION": str(results)}
    resume_tasks(cluster, results, {}, tasks)
    (results / "notes.txt").write_text("first batch")
    assert " 0 remain" in resume_tasks(cluster, results, {}, tasks)


def test_results_directory_of_another_job_changes_only_with_its_results(project):
    project.resume()
    job = project.directory / "report.toml"
    job.write_text("""
        external.calls = "out"
        [tasks.report]
        inputs = "external/calls"
        outputs = "o"
        results = "o"
        command = "cp in/external/calls/call/o out"
    """)
    arguments = ["run", job, "--results", project.directory / "reports", "--local", 1, "--resume"]
    run_handoff(*arguments)
    project.resume()
    assert " 0 remain" in run_handoff(*arguments).stderr
    project.replace_file("A", "a")
    project.resume()
    run_handoff(*arguments)
    assert read_tree(project.directory / "reports") == {"report/o": "a.B."}
