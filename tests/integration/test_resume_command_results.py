"""A resume treats a result that a command, `env` or a cell names as an input, unless it is only a destination."""

import pytest
from harness import read_tree
from test_resume_lineage import check_nothing_remains, make_task, resume


def write_filter_job(cluster, results, case):
    path = results / "variants/x"
    command, environment = {
        "command": (f"grep PASS {path}", {}),
        "env": ('grep PASS "$VCF"', {"VCF": str(path)}),
        "env-directory": ('grep PASS "$CALLS/x"', {"CALLS": str(path.parent)}),
        "results-directory": ('grep PASS "$CALLS/variants/x"', {"CALLS": str(results)}),
        "command-directory": (f"(cd {path.parent}; grep PASS x)", {}),
        "pattern": (f"grep PASS {path.parent}/*", {}),
    }[case]
    return cluster.write_job([make_task("variants", f"{command} > out/x", env=environment)])


def deliver_variants(cluster, results):
    resume(cluster, cluster.write_job([make_task("variants", "echo PASS > out/x; echo FAIL >> out/x")]), results)


@pytest.mark.parametrize("case", ["command", "env-directory", "results-directory", "command-directory", "pattern"])
def test_modified_result_that_its_task_reads_is_not_overwritten(cluster, results, case):
    deliver_variants(cluster, results)
    (results / "variants/x").write_text("PASS\ncurated\n")
    assert "which the job reads" in resume(cluster, write_filter_job(cluster, results, case), results, exit_code=2)
    assert read_tree(results) == {"variants/x": "PASS\ncurated\n"}


def test_intact_or_missing_result_in_a_named_directory_is_replaced(cluster, results):
    deliver_variants(cluster, results)
    task = make_task("variants", "echo $HANDOFF_JOB_ID > out/x", env={"DESTINATION": str(results / "variants")})
    resume(cluster, cluster.write_job([task]), results)
    assert read_tree(results) == {"variants/x": "2\n"}
    (results / "variants/x").unlink()
    resume(cluster, cluster.write_job([task]), results)
    assert read_tree(results) == {"variants/x": "3\n"}


@pytest.mark.parametrize("case", ["command", "env"])
def test_reader_in_another_job_does_not_expose_a_result(cluster, results, case):
    deliver_variants(cluster, results)
    resume(cluster, cluster.write_job([make_task("count", f"wc -l < {results}/variants/x > out/x")]), results)
    assert "which the job reads" in resume(cluster, write_filter_job(cluster, results, case), results, exit_code=2)
    assert read_tree(results) == {"variants/x": "PASS\nFAIL\n", "count/x": "2\n"}


def test_replaced_result_outdates_the_task_whose_command_reads_it(cluster, results):
    path = results / "index/x"
    align = make_task("align", f"cat {path} > out/x", array="align")
    for version in ("hg19", "hg38.p14"):
        index = make_task("index", f"echo {version} > out/x", array="index")
        # The first job has no reader, so the path's first record follows the result.
        resume(cluster, cluster.write_job([index] if version == "hg19" else [index, align]), results, "--only", "index")
        job = cluster.write_job([index, align])
        resume(cluster, job, results, "--rerun-env", str(path))
        assert read_tree(results) == {"index/x": f"{version}\n", "align/x": f"{version}\n"}
    check_nothing_remains(cluster, job, results)


def test_destination_in_env_allows_an_edit_after_submit_and_collect(cluster, results):
    def write_job(text):
        return cluster.write_job([make_task("trim", f"echo {text} > out/x", env={"FINAL_PATH": f"{results}/trim/x"})])

    cluster.run("collect", cluster.run("submit", write_job("first")).stdout.strip(), "--results", results)
    resume(cluster, write_job("second"), results)
    assert read_tree(results) == {"trim/x": "second\n"}
