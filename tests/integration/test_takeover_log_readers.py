"""After a takeover, the delivered log of a task is the one that its reader has read."""

import pytest
from harness import read_tree
from test_resume_lineage import NONCE, check_nothing_remains, make_copy, make_task, resume


@pytest.mark.parametrize("change", ["deleted-log", "edited-reader", "none"])
def test_log_and_its_reader_agree_after_a_takeover(cluster, results, change):
    def write_job(report_prefix, call_prefix):
        return cluster.write_job(
            [
                {"name": "campaign", "hold_on_failure": "5m"},
                make_task("align", f"echo bam > out/x; echo {NONCE} >&2", is_result=False, keep_logs=True),
                make_copy("report", "align/stderr.log", report_prefix),
                make_copy("call", "align/x", call_prefix),
            ]
        )

    resume(cluster, write_job("true", "false"), results, exit_code=1)
    if change == "deleted-log":
        (results / "align/stderr.log").unlink()
    job = write_job(": edited" if change == "edited-reader" else "true", "true")
    resume(cluster, job, results)
    tree = read_tree(results)
    assert tree["report/x"] == tree["align/stderr.log"]
    if change == "none":
        assert tree["report/x"] == "1.1\n", "both tasks are adopted"
    check_nothing_remains(cluster, job, results)


def test_corrected_reader_gets_the_log_that_is_delivered(cluster, results):
    def write_job(report_prefix):
        return cluster.write_job(
            [
                {"name": "campaign", "hold_on_failure": "5m"},
                make_task(
                    "align",
                    f"sleep 0.5; echo bam > out/x; echo {NONCE} >&2",
                    is_result=False,
                    keep_logs=True,
                ),
                make_copy("report", "align/stderr.log", report_prefix),
            ]
        )

    resume(cluster, write_job("false"), results, exit_code=1)
    (results / "align/stdout.log").unlink()
    resume(cluster, write_job("true"), results)
    tree = read_tree(results)
    assert tree["report/x"] == tree["align/stderr.log"]
