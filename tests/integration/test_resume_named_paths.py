"""A resume notices a cell whose path gets data, and does not overwrite a result that a cell names as an input."""

import pytest
from harness import read_tree
from test_resume_lineage import check_nothing_remains, make_task, resume
from test_resume_unchanged_inputs import write_sheet_job


def write_job(cluster, path, prefix="true"):
    return write_sheet_job(cluster, "samples", f"sample,reads\nS1,{path}\nS2,/not/a/path\n", prefix)


@pytest.mark.parametrize(
    ("cell", "option"), [("data", "--rerun-env"), ("data/a", "--rerun-env"), ("data/a", "--ignore-env")]
)
def test_path_that_gets_data_needs_a_choice(cluster, results, tmp_path, cell, option):
    (tmp_path / "data").mkdir()
    job = write_job(cluster, tmp_path / cell)
    resume(cluster, job, results)
    (tmp_path / "data/a").write_text("ACGT")
    assert "--rerun-env reads" in resume(cluster, job, results, exit_code=2)
    resume(cluster, job, results, option, "reads")
    assert read_tree(results) == {"align/S1/bam": "2\n" if option == "--rerun-env" else "1\n", "align/S2/bam": "1\n"}
    check_nothing_remains(cluster, job, results)


def test_file_that_leaves_and_returns_has_not_changed(cluster, results, tmp_path):
    (tmp_path / "a").write_text("ACGT")
    job = write_job(cluster, tmp_path / "a")
    for old_name, new_name in ("ab", "ba"):
        resume(cluster, job, results)
        (tmp_path / old_name).rename(tmp_path / new_name)
    check_nothing_remains(cluster, job, results)


def test_cell_may_name_a_result_before_its_delivery(cluster, results):
    job = write_job(cluster, results / "align/S1/bam")
    resume(cluster, job, results)
    check_nothing_remains(cluster, job, results)
    resume(cluster, write_job(cluster, results / "align/S1/bam", prefix=": edited"), results)
    assert read_tree(results) == {"align/S1/bam": "2\n", "align/S2/bam": "2\n"}


@pytest.mark.parametrize("is_modified", [False, True])
def test_result_that_a_cell_names_as_an_input_is_not_overwritten(cluster, results, is_modified):
    path = results / "align/S1/bam"
    resume(cluster, write_job(cluster, path if is_modified else "/not/a/path"), results)
    if is_modified:
        path.write_text("the only copy")
    expected_tree = read_tree(results)
    assert "which the job reads" in resume(cluster, write_job(cluster, path), results, exit_code=2)
    assert read_tree(results) == expected_tree


def write_commands(cluster, cell, trim_command, keys=""):
    (cluster.directory / "samples.csv").write_text(f"sample,reads\nS1,{cell}\n")
    steps = {"trim": trim_command, "qc": "echo > out/x"}
    return cluster.write_job(
        f'tables = ["samples.csv"]\n{keys}\n'
        + "".join(
            f"[tasks.{name}]\nfor = ['sample']\noutputs = ['x']\nresults = ['x']\nretries = 0\ncommand = '{command}'\n"
            for name, command in steps.items()
        )
    )


@pytest.mark.parametrize("case", ["new-cell", "modified", "destination"])
def test_directory_result_is_replaced_only_if_it_is_no_input(cluster, results, case):
    path = results / "trim/S1/x"
    command = "mkdir out/x; echo $HANDOFF_JOB_ID > out/x/reads"
    resume(cluster, write_commands(cluster, "none" if case == "new-cell" else path, command), results)
    if case == "modified":
        (path / "reads").write_text("the only copy")
    expected_tree = read_tree(results)
    job = write_commands(cluster, path, f": edited; {command}")
    if case == "destination":
        resume(cluster, job, results)
        assert (path / "reads").read_text() == "2\n"
        check_nothing_remains(cluster, job, results)
    else:
        assert "which the job reads" in resume(cluster, job, results, exit_code=2)
        assert read_tree(results) == expected_tree


def test_unrecorded_file_in_a_named_directory_is_not_overwritten(cluster, results):
    path = results / "trim/S1/x"
    path.parent.mkdir(parents=True)
    path.write_text("the only copy")
    job = write_commands(cluster, path.parent, "echo $HANDOFF_JOB_ID > out/x")
    assert "which the job reads" in resume(cluster, job, results, exit_code=2)
    assert path.read_text() == "the only copy"
    path.unlink()
    resume(cluster, job, results)
    resume(cluster, write_commands(cluster, path.parent, "echo edited > out/x"), results)
    assert path.read_text() == "edited\n"


@pytest.mark.parametrize("is_cell_new", [False, True])
def test_selection_of_another_array_does_not_expose_a_named_result(cluster, results, is_cell_new):
    path = results / "trim/S1/x"
    resume(cluster, write_commands(cluster, "none" if is_cell_new else path, "echo first > out/x"), results)
    job = write_commands(cluster, path, "echo second > out/x")
    for arguments in (["--only", "qc"], []):
        resume(cluster, job, results, *arguments, exit_code=2 if is_cell_new else 0)
    assert path.read_text() == ("first\n" if is_cell_new else "second\n")


@pytest.mark.parametrize("case", ["collect", "held", "link", "directory-link"])
def test_delivery_to_a_named_destination_is_no_change(cluster, results, tmp_path, case):
    cell = results / "trim/S1/x"
    if case.endswith("link"):
        (tmp_path / "link").symlink_to(cell if case == "link" else results)
        cell = tmp_path / ("link" if case == "link" else "link/trim/S1/x")
    command = "echo $HANDOFF_JOB_ID > out/x"
    keys = 'hold_on_failure = "5m"\n[tasks.check]\nretries = 0\ncommand = "[ $HANDOFF_JOB_ID != 1 ]"'
    job = write_commands(cluster, cell, command, keys if case == "held" else "")
    if case.endswith("link"):
        resume(cluster, job, results)
    else:
        job_id = cluster.run("submit", job).stdout.strip()
        cluster.run("collect", job_id, "--results", results, exit_code=1 if case == "held" else 0)
    resume(cluster, job, results)
    assert (results / "trim/S1/x").read_text() == "1\n"
    check_nothing_remains(cluster, job, results)


def test_environment_may_name_a_result_before_its_delivery(cluster, results):
    for text in ("first", "second"):
        task = make_task("trim", f"echo {text} > out/x", env={"FINAL_PATH": f"{results}/trim/x"})
        resume(cluster, cluster.write_job([task]), results)
        assert read_tree(results) == {"trim/x": f"{text}\n"}
