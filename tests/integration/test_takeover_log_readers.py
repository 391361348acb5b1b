"""After a takeover, the delivered log of an equivalent task is the one that its reader has read."""

import pytest
from harness import read_tree
from test_resume_lineage import NONCE, check_nothing_remains, make_copy, make_task, resume


@pytest.mark.parametrize("change", ["deleted-log", "edited-reader", "none"])
def test_log_and_its_reader_agree_after_a_takeover(cluster, results, change):
    def write_job(report_prefix, call_prefix):
        return cluster.write_job(
            [
                {"name": "campaign", "hold_on_failure": "5m"},
                make_task(
                    "align", f"echo bam > out/x; echo {NONCE} >&2", is_result=False, keep_logs=True, rerun="equivalent"
                ),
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
                    rerun="equivalent",
                ),
                make_copy("report", "align/stderr.log", report_prefix),
            ]
        )

    resume(cluster, write_job("false"), results, exit_code=1)
    (results / "align/stdout.log").unlink()
    resume(cluster, write_job("true"), results)
    tree = read_tree(results)
    assert tree["report/x"] == tree["align/stderr.log"]


def test_edited_log_reader_keeps_the_output_of_a_never_descendant(cluster, results):
    def write_job(report_prefix, call_prefix):
        return cluster.write_job(
            [
                {"name": "campaign", "hold_on_failure": "5m"},
                make_task("prepare", "echo a > out/x", is_result=False, keep_logs=True, rerun="equivalent"),
                make_copy("report", "prepare/stderr.log", report_prefix),
                make_task("convert", "echo b > out/x", ["prepare/x"], is_result=False),
                make_task("acquire", f"echo {NONCE} > out/x", ["convert/x"], is_result=False, rerun="never"),
                make_copy("call", "acquire/x", call_prefix),
            ]
        )

    resume(cluster, write_job("true", "false"), results, exit_code=1)
    resume(cluster, write_job(": edited", "true"), results)
    assert read_tree(results)["call/x"] == "1.1\n"


@pytest.mark.parametrize("change", ["deleted-log", "deleted-unread-log", "edited-reader"])
def test_logs_and_their_reader_agree_above_an_adopted_never_task(cluster, results, change):
    is_log_deleted = change != "edited-reader"

    def write_job(report_prefix, call_prefix):
        command = f"echo {NONCE} > out/x; echo {NONCE} >&2"
        logs = ["align/stderr.log", "trim/stderr.log"]
        return cluster.write_job(
            [
                {"name": "campaign", "hold_on_failure": "5m"},
                make_task("align", command, is_result=is_log_deleted, keep_logs=True, rerun="equivalent"),
                make_task("trim", command, keep_logs=True, rerun="equivalent"),
                make_task("report", f"{report_prefix}; cat in/{logs[0]} in/{logs[1]} > out/x", logs),
                make_copy("summary", "report/x"),
                make_task("acquire", f"echo {NONCE} > out/x", ["align/x"], is_result=False, rerun="never"),
                make_copy("call", "acquire/x", call_prefix),
            ]
        )

    resume(cluster, write_job("true", "false"), results, exit_code=1)
    if is_log_deleted:
        (results / "align" / ("stderr.log" if change == "deleted-log" else "stdout.log")).unlink()
    job = write_job("true" if is_log_deleted else ": edited", "true")
    resume(cluster, job, results)
    tree = read_tree(results)
    assert tree["summary/x"] == tree["report/x"] == tree["align/stderr.log"] + tree["trim/stderr.log"]
    if is_log_deleted:
        assert tree["align/x"] == tree["align/stderr.log"]
    assert tree["call/x"] == "1.1\n", "the never task is adopted"
    check_nothing_remains(cluster, job, results)
