"""An expression that handoff-wdl evaluates before the run keeps its dependencies, its failure and its type."""

import pytest
from test_wdl import run_wdl, run_workflow

LIBRARY = """version 1.1
task load {
  input { Int index  String log  Int bad_index = -1 }
  command <<< echo load >> ~{log}; [ ~{index} != ~{bad_index} ] >>>
  output { Boolean done = true }
}
task count {
  input { String log  Int number = 0  Boolean flag = true }
  command <<< echo count >> ~{log} >>>
  runtime { cpu: 0.5 + number * 0 }
}
workflow report {
  input { String log  Array[Boolean] loaded }
  call count { input: log }
}
"""
LOADER = """version 1.1
import "library.wdl"
workflow loader {
  input { String log  Int bad_index }
  scatter (index in range(3)) { call library.load { input: log, index, bad_index } }
  output { Boolean done = true }
}
"""
CHECK_TASK = """
task check { input { Boolean result } command <<< >>> output { Boolean has_passed = result } }
"""


@pytest.mark.parametrize(
    "statement",
    [
        "call library.count { input: log, number = length(load.done) }",
        "call library.count { input: log, flag = load.done[0] }",
        "call library.count { input: log, flag = select_first([true, load.done[0]]) }",
        "call library.report { input: log, loaded = load.done }",
        "if (length(load.done) > 0) { call library.count { input: log } }",
        "Int last = length(load.done) - 1  scatter (i in [0, 1]) { call library.count { input: log, number = last } }",
        "scatter (i in range(length(load.done))) { call library.count { input: log } }",
        "scatter (done in load.done) { call library.count { input: log } }",
        "call loader.loader as all { input: log, bad_index }  call library.count { input: log, flag = all.done }",
    ],
)
def test_call_waits_for_every_shard_that_it_names(tmp_path, statement):
    (tmp_path / "library.wdl").write_text(LIBRARY)
    (tmp_path / "loader.wdl").write_text(LOADER)
    text = f"""version 1.1
        import "library.wdl"
        import "loader.wdl"
        workflow main {{
          input {{ String log = "{tmp_path}/log"  Int bad_index }}
          scatter (index in range(3)) {{ call library.load {{ input: log, index, bad_index }} }}
          {statement}
        }}"""
    run_workflow(tmp_path, text, {"main.bad_index": 2}, exit_code=1)
    assert "count" not in (tmp_path / "log").read_text()
    run_workflow(tmp_path, text, {"main.bad_index": -1}, "--resume")
    assert "count" in (tmp_path / "log").read_text()


def test_added_sample_outdates_no_shard_that_takes_its_own_item(tmp_path):
    task = f"""task step {{
          input {{ Int number }} command <<< echo ~{{number}} >> {tmp_path}/log >>> output {{ Int out = number }}
        }}"""
    (tmp_path / "library.wdl").write_text(f"""version 1.1
        {task}
        workflow each {{
          input {{ Array[Int] numbers }}
          scatter (number in numbers) {{ call step {{ input: number }} }}
          output {{}}
        }}""")
    text = """version 1.1
        import "library.wdl"
        workflow main {
          input { Int count }
          scatter (i in range(count)) { call library.step { input: number = i } }
          Int length = length(step.out)
          scatter (number in step.out) { call library.step as direct { input: number } }
          scatter (i in range(length)) { call library.step as indexed { input: number = direct.out[i] } }
          call library.each { input: numbers = indexed.out }
        }"""
    run_workflow(tmp_path, text, {"main.count": 2})
    run_workflow(tmp_path, text, {"main.count": 3}, "--resume")
    assert sorted((tmp_path / "log").read_text().split()) == sorted("012" * 4)


def test_shards_wait_for_a_scatter_through_one_task(tmp_path):
    (tmp_path / "library.wdl").write_text(LIBRARY)
    (tmp_path / "main.wdl").write_text("""version 1.1
        import "library.wdl"
        workflow main {
          scatter (index in range(50)) { call library.load { input: log = "", index } }
          scatter (i in range(50)) { call library.count { input: log = "", number = length(load.done) - 1 } }
        }""")
    assert "main.wait-load-0: task_count=1\ntotal: task_count=101" in run_wdl(tmp_path, "validate", "main.wdl").stdout


@pytest.mark.parametrize(
    ("statement", "expected_error"),
    [
        ("if (!check.has_passed[0]) { String abort = select_first([unset]) }", "select_first"),
        ("if (!check.has_passed[0]) { Int count = length([1 / 0, length(passed)]) }", "by zero"),
        ("if (!check.has_passed[0]) { scatter (x in select_first([unset_list])) { Int y = x } }", "select_first"),
        ("Array[Int]+ cohort = select_all(passed)", "Empty array"),
        ("Array[Int]+ cohort = select_all(passed)  scatter (x in cohort) { Int y = x }", "Empty array"),
    ],
)
def test_failure_behind_a_gate_fails_the_workflow_if_it_is_reached(tmp_path, statement, expected_error):
    text = f"""version 1.1 {CHECK_TASK}
        workflow main {{
          input {{ Boolean result  String? unset  Array[Int]? unset_list }}
          scatter (i in [0, 1]) {{ call check {{ input: result }}  if (check.has_passed) {{ Int passed = i }} }}
          {statement}
        }}"""
    assert run_workflow(tmp_path, text, {"main.result": True}, "--max-scatter", "1") == {}
    error = run_workflow(tmp_path, text, {"main.result": False}, "--max-scatter", "1", "--resume", exit_code=1)
    assert expected_error in error


def test_scatter_over_unset_array_may_be_skipped(tmp_path):
    text = f"""version 1.0 {CHECK_TASK}
        workflow main {{
          input {{ Array[Int]? numbers }}
          call check {{ input: result = false }}
          if (check.has_passed) {{ scatter (number in numbers) {{ Int copy = number }} }}
          output {{ Array[Int]? copies = copy }}
        }}"""
    assert run_workflow(tmp_path, text) == {"main.copies": None}
