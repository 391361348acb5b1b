"""A takeover that reruns the readers of changed logs keeps a finished task with rerun=never."""

import pytest
from harness import read_tree
from test_resume_lineage import NONCE, make_copy, make_task, resume


def make_logging_task(name):
    return make_task(name, f"echo data > out/x; echo {NONCE} >&2", is_result=False, keep_logs=True, rerun="equivalent")


def make_never_task(name, input_name):
    return make_task(name, f"echo {NONCE} > out/x", [input_name], is_result=False, rerun="never")


@pytest.mark.parametrize("never_input", ["align/stderr.log", "parse/x"])
def test_edited_log_reader_keeps_a_never_descendant_of_that_log(cluster, results, never_input):
    def write_job(report_prefix, call_prefix):
        return cluster.write_job(
            [
                {"name": "campaign", "hold_on_failure": "5m"},
                make_logging_task("align"),
                make_task("report", f"{report_prefix}; cat in/align/* > out/x", ["align/x", "align/stderr.log"]),
                make_copy("parse", "align/stderr.log"),
                make_never_task("register", never_input),
                make_task("call", f"{call_prefix} && cp in/register/x out/x", ["register/x", "report/x", "parse/x"]),
            ]
        )

    resume(cluster, write_job("true", "false"), results, exit_code=1)
    resume(cluster, write_job(": edited", "true"), results)
    tree = read_tree(results)
    assert tree["call/x"] == "1.1\n", "the never task is adopted"
    assert tree["parse/x"] == tree["align/stderr.log"] == "1.1\n"


def test_edited_log_reader_keeps_the_never_reader_of_another_log(cluster, results):
    def write_job(prefix, call_prefix):
        call_inputs = ["acquire/x", "register/x", "report/x", "count/x"]
        return cluster.write_job(
            [
                {"name": "campaign", "hold_on_failure": "5m"},
                make_logging_task("align"),
                make_copy("report", "align/stderr.log", prefix),
                make_never_task("acquire", "align/x"),
                make_logging_task("trim"),
                make_copy("count", "trim/x", prefix),
                make_never_task("register", "trim/stderr.log"),
                make_task("call", f"{call_prefix} && cat in/acquire/x in/register/x > out/x", call_inputs),
            ]
        )

    resume(cluster, write_job("true", "false"), results, exit_code=1)
    resume(cluster, write_job(": edited", "true"), results)
    tree = read_tree(results)
    assert tree["call/x"] == "1.1\n1.1\n", "both never tasks are adopted"
    assert tree["trim/stderr.log"] == "1.1\n"
    assert tree["report/x"] == tree["align/stderr.log"]


def test_replaced_log_keeps_a_never_task_that_shares_a_random_input_with_its_reader(cluster, results):
    def write_job(call_prefix):
        return cluster.write_job(
            [
                {"name": "campaign", "hold_on_failure": "5m"},
                make_logging_task("align"),
                make_task("sample", f"echo {NONCE} > out/x", is_result=False),
                make_task("report", "cp in/align/stderr.log out/x", ["align/stderr.log", "sample/x"]),
                make_task("acquire", f"echo {NONCE} > out/x", ["align/x", "sample/x"], is_result=False, rerun="never"),
                make_task("call", f"{call_prefix} && cp in/acquire/x out/x", ["acquire/x", "report/x"]),
            ]
        )

    resume(cluster, write_job("false"), results, exit_code=1)
    (results / "align/stderr.log").unlink()
    resume(cluster, write_job("true"), results)
    assert read_tree(results)["call/x"] == "1.1\n", "the never task is adopted"
