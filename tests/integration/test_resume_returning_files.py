"""The return of a file outdates everything that descends from a task that ran without it."""

from harness import read_tree
from test_resume_appearing_files import write_steps
from test_resume_lineage import check_nothing_remains, make_copy, make_task, resume


def make_readers(path):
    return [make_task(name, "(cat $SITES || echo none) > out/x", env={"SITES": str(path)}) for name in ("old", "call")]


def test_file_that_returns_outdates_the_results_of_later_jobs(cluster, results, tmp_path):
    path = tmp_path / "sites"
    path.write_text("sites\n")
    tasks = [*make_readers(path), make_copy("filter", "call/x"), make_copy("report", "filter/x")]
    resume(cluster, cluster.write_job(tasks[:1]), results)
    path.rename(tmp_path / "archived")
    for task_count in (2, 3, 4):
        job = cluster.write_job(tasks[:task_count])
        resume(cluster, job, results)
    check_nothing_remains(cluster, job, results)
    (tmp_path / "archived").rename(path)
    resume(cluster, job, results, "--rerun-env", "SITES", "--only", "report")
    assert read_tree(results)["report/x"] == "sites\n"
    resume(cluster, job, results)
    check_nothing_remains(cluster, job, results)


def test_result_that_returns_outdates_what_was_made_without_it(cluster, results, tmp_path):
    tasks = [make_task("panel", "echo sites > out/x"), *make_readers(results / "panel/x")]
    for task_count in (1, 2):
        resume(cluster, cluster.write_job(tasks[:task_count]), results)
    (results / "panel").rename(tmp_path / "archived")
    job = cluster.write_job(tasks)
    resume(cluster, job, results, "--only", "call")
    (tmp_path / "archived").rename(results / "panel")
    assert "--rerun-env SITES " in resume(cluster, job, results, exit_code=2)
    resume(cluster, job, results, "--rerun-env", "SITES")
    assert read_tree(results)["call/x"] == "sites\n"
    check_nothing_remains(cluster, job, results)


def test_result_that_returns_is_no_change_of_an_unexpanded_column_of_its_row(cluster, results, tmp_path):
    steps = {
        "align": "for = ['sample']\ncommand = 'echo reads > out/x'",
        "call": "for = ['sample']\ninputs = ['align/x']\ncommand = 'echo $HANDOFF_JOB_ID > out/x'",
    }
    job = write_steps(cluster, results / "align/S1/x", steps)
    for _ in range(2):
        resume(cluster, job, results)
    (results / "align").rename(tmp_path / "archived")
    (results / "call/S1/x").unlink()
    resume(cluster, job, results, "--only", "call")
    (tmp_path / "archived").rename(results / "align")
    check_nothing_remains(cluster, job, results)
