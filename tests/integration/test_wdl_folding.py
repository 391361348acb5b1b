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
SEARCH = """version 1.1
import "library.wdl"
workflow search {
  input { String log  Array[Boolean] flags  Array[Boolean] loaded }
  scatter (flag in flags) { call library.count { input: log, flag, number = length(loaded) } }
  output { Array[Boolean] copy = loaded }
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
        "call search.search { input: log, flags = early.done, loaded = load.done }",
        "scatter (i in range(length(load.done))) { if (early.done[0]) { call library.count { input: log } } }",
        """scatter (flag in early.done) {
          scatter (i in range(length(load.done))) { call library.count { input: log, flag } }
        }""",
    ],
)
def test_call_waits_for_every_shard_that_it_names(tmp_path, statement):
    (tmp_path / "library.wdl").write_text(LIBRARY)
    (tmp_path / "loader.wdl").write_text(LOADER)
    (tmp_path / "search.wdl").write_text(SEARCH)
    text = f"""version 1.1
        import "library.wdl"
        import "loader.wdl"
        import "search.wdl"
        workflow main {{
          input {{ String log = "{tmp_path}/log"  Int bad_index }}
          scatter (index in range(3)) {{ call library.load {{ input: log, index, bad_index }} }}
          scatter (j in [0]) {{ call library.load as early {{ input: log, index = j }} }}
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


@pytest.mark.parametrize(
    "statement",
    [
        "scatter (pair in zip(range(count), first.out)) { call step { input: number = pair.left } }",
        "scatter (pair in pairs) { call step { input: number = pair.left } }",
        "scatter (number in select_all(passed)) { call step { input: number } }",
        """scatter (j in range(length(passed))) {
          Int? item = passed[j]
          if (defined(item)) { call step { input: number = j } }
        }""",
        "scatter (j in range(length(first.out))) { if (once.out == 0) { call step { input: number = first.out[j] } } }",
        "scatter (j in [0]) { scatter (number in first.out) { call step { input: number } } }",
        """scatter (number in first.out) {
          if (once.out == 0) { call step as middle { input: number, log = "/dev/null" } }
          call step { input: number = select_first([middle.out]) }
        }""",
        "scatter (index in range(length(first.out))) { call library.select { input: numbers = first.out, index } }",
    ],
)
def test_added_sample_runs_only_its_own_shard(tmp_path, statement):
    task = f"""task step {{
          input {{ Int number  String log = "{tmp_path}/log" }}
          command <<< echo ~{{number}} >> ~{{log}} >>>
          output {{ Int out = number }}
        }}"""
    (tmp_path / "library.wdl").write_text(f"""version 1.1
        {task}
        workflow select {{
          input {{ Array[Int] numbers  Int index }}
          call step {{ input: number = numbers[index] }}
          output {{}}
        }}""")
    text = f"""version 1.1
        import "library.wdl"
        {task}
        workflow main {{
          input {{ Int count }}
          call step as once {{ input: number = 0, log = "/dev/null" }}
          scatter (i in range(count)) {{
            call step as first {{ input: number = i, log = "/dev/null" }}
            Pair[Int, Int] pairs = (i, first.out)
            if (first.out >= 0) {{ Int passed = i }}
          }}
          {statement}
        }}"""
    run_workflow(tmp_path, text, {"main.count": 2})
    run_workflow(tmp_path, text, {"main.count": 3}, "--resume")
    assert sorted((tmp_path / "log").read_text().split()) == ["0", "1", "2"]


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
