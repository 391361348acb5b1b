"""A row that moves the input paths of other samples refuses the resume, and both remedies work."""

import re

import pytest
from harness import read_tree, run_handoff

JOB = """
tables = ["samples.csv"]
SECTION.reads = "{fastq}"

[tasks.gate]
for = "sample"
inputs = "SECTION/reads"
optional_outputs = "pass"
command = 'if [ "$(cat PATHS | wc -l)" -ge 1 ]; then touch out/pass; fi'

[tasks.align]
for = "sample"
inputs = "gate/pass"
outputs = "o"
results = "o"
command = "echo aligned > out/o"
"""
ALL_PATHS = "$(find -L in -type f)"
PAIRED_JOB = JOB.replace("SECTION.reads", 'SECTION.mates = "{fastq}.mate"\nSECTION.reads').replace("/reads", "/*")
EQUIVALENT_JOB = JOB.replace('optional_outputs = "pass"', 'outputs = "pass"\nrerun = "equivalent"')


@pytest.fixture(params=["files", "external"])
def resume(request, tmp_path, results):
    def resume_job(file_names, paths, exit_code=0, job=JOB):
        """The first letter of a file's name is its sample."""
        for name in file_names:
            if not (tmp_path / name).exists():
                (tmp_path / name).write_text("read\n")
                (tmp_path / f"{name}.mate").write_text("mate\n")
        (tmp_path / "samples.csv").write_text("sample,fastq\n" + "".join(f"{name[0]},{name}\n" for name in file_names))
        (tmp_path / "job.toml").write_text(job.replace("PATHS", paths).replace("SECTION", request.param))
        arguments = ["run", tmp_path / "job.toml", "--results", results, "--resume", "--local", 1]
        return run_handoff(*arguments, exit_code=exit_code).stderr

    return resume_job


def test_row_that_moves_the_inputs_of_other_samples_refuses_the_resume(resume, results):
    resume(["A1"], "in/SECTION/reads")
    assert "task gate/B has several values of column fastq" in resume(["A1", "B1", "B2"], "in/SECTION/reads", 2)
    assert read_tree(results) == {"align/A/o": "aligned\n"}
    assert " 2 remain" in resume(["A1", "B1"], "in/SECTION/reads")
    resume(["A1", "B1", "B2"], "in/SECTION/*/reads")
    assert "removes a directory" in resume(["A1", "B1"], "in/SECTION/*/reads", 2)
    resume(["A1", "B1"], ALL_PATHS)
    assert read_tree(results) == {"align/A/o": "aligned\n", "align/B/o": "aligned\n"}


def test_moved_inputs_refuse_the_resume_together_with_another_change(resume, tmp_path):
    resume(["A1"], "in/SECTION/reads")
    (tmp_path / "A1").write_text("other read\n")
    assert "adds a directory" in resume(["A1", "B1", "B2"], "in/SECTION/reads", 2)


def test_sheets_that_share_a_directory_keep_their_own_layouts(resume, tmp_path):
    batches = (["A1"], ["B1", "B2", "C1"])
    for file_names in batches:
        resume(file_names, ALL_PATHS)
    for file_names in batches:
        assert " 0 remain" in resume(file_names, ALL_PATHS)
    (tmp_path / "A1").write_text("other read\n")
    assert " 2 remain" in resume(["A1"], ALL_PATHS)
    assert "adds a directory" in resume(["A1", "B1", "B2"], ALL_PATHS, 2)
    assert "removes a directory" in resume(["B1", "C1"], ALL_PATHS, 2)


@pytest.mark.parametrize("job", [JOB, PAIRED_JOB, EQUIVALENT_JOB], ids=["single", "paired", "equivalent"])
@pytest.mark.parametrize(("file_names", "later_names"), [(["A1"], ["A1", "B1", "B2"]), (["A1", "B1", "B2"], ["A1"])])
def test_directory_of_release_0_6_0_notices_moved_inputs(resume, results, job, file_names, later_names):
    resume(file_names, ALL_PATHS, job=job)
    manifest = results / ".handoff/manifest"
    text, line_count = re.subn(r"^layout\t.*\n", "", manifest.read_text(), flags=re.MULTILINE)
    assert line_count > 0
    manifest.write_text(text)
    assert "in every task of step gate" in resume(later_names, ALL_PATHS, 2, job=job)
    assert " 0 remain" in resume(file_names, ALL_PATHS, job=job)
