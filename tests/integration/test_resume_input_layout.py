"""A row that moves the input paths of other samples refuses the resume, and both remedies work."""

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


@pytest.mark.parametrize("section", ["files", "external"])
def test_row_that_moves_the_inputs_of_other_samples_refuses_the_resume(tmp_path, results, section):
    def resume(file_names, paths, exit_code=0):
        for name in file_names:
            if not (tmp_path / name).exists():
                (tmp_path / name).write_text("read\n")
        (tmp_path / "samples.csv").write_text("sample,fastq\n" + "".join(f"{name[0]},{name}\n" for name in file_names))
        (tmp_path / "job.toml").write_text(JOB.replace("PATHS", paths).replace("SECTION", section))
        arguments = ["run", tmp_path / "job.toml", "--results", results, "--resume", "--local", 1]
        return run_handoff(*arguments, exit_code=exit_code).stderr

    resume(["A1"], "in/SECTION/reads")
    assert "task gate/B has several values of column fastq" in resume(["A1", "B1", "B2"], "in/SECTION/reads", 2)
    assert read_tree(results) == {"align/A/o": "aligned\n"}
    assert " 2 remain" in resume(["A1", "B1"], "in/SECTION/reads")
    resume(["A1", "B1", "B2"], "in/SECTION/*/reads")
    assert "removes a directory" in resume(["A1", "B1"], "in/SECTION/*/reads", 2)
    resume(["A1", "B1"], ALL_PATHS)
    assert read_tree(results) == {"align/A/o": "aligned\n", "align/B/o": "aligned\n"}
