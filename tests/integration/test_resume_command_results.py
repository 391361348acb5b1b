"""A resume treats a result that a command, `env` or a cell names as an input, unless it is only a destination."""

from harness import read_tree
from test_resume_lineage import check_nothing_remains, make_task, resume


def deliver_variants(cluster, results):
    resume(cluster, cluster.write_job([make_task("variants", "echo PASS > out/x; echo FAIL >> out/x")]), results)


def test_intact_or_missing_result_in_a_named_directory_is_replaced(cluster, results):
    deliver_variants(cluster, results)
    task = make_task("variants", "echo $HANDOFF_JOB_ID > out/x", env={"DESTINATION": str(results / "variants")})
    resume(cluster, cluster.write_job([task]), results)
    assert read_tree(results) == {"variants/x": "2\n"}
    (results / "variants/x").unlink()
    resume(cluster, cluster.write_job([task]), results)
    assert read_tree(results) == {"variants/x": "3\n"}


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
