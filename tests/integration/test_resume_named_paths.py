"""A resume notices a cell whose path gets data, and does not overwrite a result that a cell names as an input."""

import pytest
from harness import read_tree
from test_resume_lineage import check_nothing_remains, resume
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
