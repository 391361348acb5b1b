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
