"""A resume leaves out no optional input that a complete result was made with, if it writes or reads that result."""

import pytest
from harness import read_tree

JOB = """
axes = {sample = ["a", "b"]}

[tasks.align]
for = ["sample"]
retries = 0
outputs = ["bam"]
command = 'cat DIRECTORY/$sample.fq > out/bam'

[tasks.joint]
rerun = "RERUN"
optional_inputs = ["align/bam"]
outputs = ["vcf"]
command = 'cut -f 1 "$HANDOFF_INPUTS" | xargs cat > out/vcf'

[tasks.index]
inputs = ["joint/vcf"]
outputs = ["tbi", "statistics"]
results = ["tbi"]
command = 'wc -l < in/joint/vcf | tee out/statistics > out/tbi'

[tasks.report]
inputs = ["joint/vcf", "index/INDEX_OUTPUT"]
outputs = ["o"]
results = ["o"]
command = 'cat in/joint/vcf in/index/* > out/o'

[tasks.check]
inputs = ["joint/vcf"]
command = "true"
"""
COMPLETE_RESULTS = {"index/tbi": "2\n", "report/o": "a\nb\n2\n"}


def run_complete_job(cluster, results, directory, rerun="consistent", index_output="statistics"):
    """Returns the arguments of a resume, in which sample b fails and the report is missing."""
    for sample in "ab":
        (directory / f"{sample}.fq").write_text(f"{sample}\n")
    job = JOB.replace("DIRECTORY", str(directory)).replace("RERUN", rerun).replace("INDEX_OUTPUT", index_output)
    arguments = ["run", cluster.write_job(job), "--results", results, "--resume"]
    cluster.run(*arguments)
    assert read_tree(results) == COMPLETE_RESULTS
    (directory / "b.fq").unlink()
    (results / "report/o").unlink()
    return arguments


# With `statistics` the producer of the current result runs again, and with `tbi` the report reads the kept result.
@pytest.mark.parametrize("index_output", ["statistics", "tbi"])
@pytest.mark.parametrize("rerun", ["consistent", "equivalent"])
def test_partial_output_neither_replaces_nor_meets_a_current_result(cluster, results, tmp_path, rerun, index_output):
    arguments = run_complete_job(cluster, results, tmp_path, rerun, index_output)
    for options in ([], ["--only=report"]):
        assert "align/b" in cluster.run(*arguments, *options, exit_code=1).stderr
        assert read_tree(results) == {"index/tbi": "2\n"}
    (tmp_path / "b.fq").write_text("b\n")
    cluster.run(*arguments)
    assert read_tree(results) == COMPLETE_RESULTS


def test_complete_result_stays_although_an_ancestor_is_not_reproducible(cluster, results, tmp_path):
    arguments = run_complete_job(cluster, results, tmp_path, index_output="tbi")
    (tmp_path / "a.fq").write_text("other\n")
    assert "its outputs differ" in cluster.run(*arguments, exit_code=1).stderr
    assert "result index/tbi depends on outputs that have changed" in cluster.run(*arguments, "--dry-run").stdout
    cluster.run(*arguments, exit_code=1)
    assert read_tree(results) == {"index/tbi": "2\n"}


def test_input_is_omitted_once_the_complete_results_are_removed(cluster, results, tmp_path):
    arguments = run_complete_job(cluster, results, tmp_path)
    (results / "index/tbi").unlink()
    for _ in range(2):
        cluster.run(*arguments, exit_code=1)
        assert read_tree(results) == {"index/tbi": "1\n", "report/o": "a\n1\n"}


def test_new_task_omits_an_input_that_a_current_result_was_made_with(cluster, results, tmp_path):
    arguments = run_complete_job(cluster, results, tmp_path)
    with open(arguments[1], "a") as job_file:
        job_file.write("""
[tasks.summary]
optional_inputs = ["align/bam"]
outputs = ["o"]
results = ["o"]
command = "cat in/align/*/bam > out/o"
""")
    cluster.run(*arguments, exit_code=1)
    assert read_tree(results) == {"index/tbi": "2\n", "summary/o": "a\n"}
