"""Scatters and conditionals of WDL that the output of a call decides."""

from pathlib import Path

from test_wdl import run_workflow

TASKS = """
task split {
  input { Int count }
  command <<< for ((i = 0; i < ~{count}; i++)); do echo $i > $i.txt; echo index > $i.txt.idx; done >>>
  output { Array[File] parts = glob("*.txt")  Array[File] indexes = glob("*.idx")  Int part_count = count }
}
task copy {
  input { File part  File? index  String bad = "" }
  command <<<
    [ "$(cat ~{part})" != '~{bad}' ] || exit 7
    [ -z '~{index}' ] || [ -e ~{part}.idx ] || exit 8
    cp ~{part} out
    grep -Rxl '[0-9]' ../in ../inputs | wc -l
  >>>
  output { File out = "out"  Int staged_count = read_int(stdout()) }
}
task gather {
  input { Array[File] parts }
  command <<< cat /dev/null ~{sep(" ", parts)} >>>
  output { Array[Int] lines = read_lines(stdout()) }
}
"""


def test_each_shard_gets_only_its_item(tmp_path):
    text = f"""version 1.1 {TASKS}
        workflow main {{
          scatter (count in [2, 0, 1]) {{
            call split {{ input: count }}
            scatter (pair in zip(split.parts, split.indexes)) {{
              call copy {{ input: part = pair.left, index = pair.right }}
              File original = pair.left
            }}
            scatter (i in range(length(split.parts))) {{
              if (i < 5 && split.part_count > 1) {{ call copy as indexed {{ input: part = split.parts[i] }} }}
              String label = ["a", "b"][i]
            }}
          }}
          call gather {{ input: parts = flatten(copy.out) }}
          output {{
            Array[Int] lines = gather.lines
            Array[Array[Int]] staged = copy.staged_count
            Array[Array[Int?]] staged_by_index = indexed.staged_count
            Array[Array[String]] labels = label
            Array[File] originals = flatten(original)
            Float bytes = size(split.indexes[0])
          }}
        }}"""
    outputs = run_workflow(tmp_path, text, {}, "--max-scatter", "3")
    assert [Path(path).read_text() for path in outputs.pop("main.originals")] == ["0\n", "1\n", "0\n"]
    assert outputs == {
        "main.lines": [0, 1, 0],
        "main.staged": [[1, 1], [], [1]],
        "main.staged_by_index": [[1, 1], [], [None]],
        "main.labels": [["a", "b"], [], ["a"]],
        "main.bytes": 12.0,
    }
    assert not (tmp_path / "results/main.split/shard-0/indexes").exists()


def test_gather_is_never_truncated(tmp_path):
    text = f"""version 1.1 {TASKS}
        workflow main {{
          call split {{ input: count = 3 }}
          scatter (part in split.parts) {{ call copy {{ input: part }} }}
          call gather {{ input: parts = copy.out }}
          output {{ Array[Int] lines = gather.lines }}
        }}"""
    error = run_workflow(tmp_path, text, {}, "--max-scatter", "2", exit_code=1)
    assert "main.scatter-copy: the scatter has shard_count=3, which exceeds --max-scatter=2" in error
    error = run_workflow(tmp_path, text, {"main.copy.bad": "2"}, "--max-scatter", "3", "--resume", exit_code=1)
    assert "task main.copy/shard-2 failed" in error and not (tmp_path / "results/main.gather").exists()
    assert run_workflow(tmp_path, text, {}, "--max-scatter", "3", "--resume") == {"main.lines": [0, 1, 2]}


def test_failed_condition_is_no_skip(tmp_path):
    text = f"""version 1.1 {TASKS}
        workflow main {{
          input {{ Array[Int] counts }}
          scatter (count in counts) {{
            call split {{ input: count }}
            if (2 / split.part_count > 1) {{ call copy {{ input: part = split.parts[0] }} }}
          }}
          scatter (part in select_all(copy.out)) {{ call copy as again {{ input: part }} }}
          call gather {{ input: parts = again.out }}
          output {{ Array[Int] lines = gather.lines }}
        }}"""
    # The bound of the second scatter is the number of counts, so --max-scatter does not apply.
    outputs = run_workflow(tmp_path, text, {"main.counts": [1, 2, 1]}, "--max-scatter", "1")
    assert outputs == {"main.lines": [0, 0]}
    error = run_workflow(tmp_path, text, {"main.counts": [1, 2, 1, 0]}, "--resume", exit_code=1)
    # The condition fails with the three tasks that follow it.
    assert "task main.if-copy/shard-3 failed" in error and ", 4 failed" in error


def test_memory_may_depend_on_a_call(tmp_path):
    text = f"""version 1.0 {TASKS.replace('sep(" ", parts)', 'sep=" " parts')}
        task show {{
          input {{ File part  Int? extra }}
          Int megabytes = if defined(extra) then extra else ceil(size(part)) * 600
          command <<< echo $HANDOFF_MEMORY >>>
          output {{ Int memory = read_int(stdout()) }}
          runtime {{ memory: "~{{megabytes}} MiB" }}
        }}
        workflow main {{
          call split {{ input: count = 1 }}
          call show {{ input: part = split.parts[0] }}
          call show as fixed {{ input: part = split.parts[0] }}
          output {{ Array[Int] memory = [show.memory, fixed.memory] }}
        }}"""
    outputs = run_workflow(tmp_path, text, {"main.fixed.runtime.memory": "100 MiB"})
    assert outputs == {"main.memory": [(2048 + 128) << 20, (100 + 128) << 20]}
