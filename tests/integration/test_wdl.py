"""Runs WDL workflows through handoff-wdl, with the interpreter that packaging/install-miniwdl provides."""

import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from harness import BINARY, REPOSITORY, TIMEOUT_SECONDS, make_wait_command, wait_until
from test_manual import read_code_blocks, run_script

PYTHON = Path(os.environ.get("HANDOFF_TEST_MINIWDL") or REPOSITORY / "build-miniwdl").absolute() / "bin/python"
ENVIRONMENT = {"PATH": f"{BINARY.parent}:{os.environ['PATH']}", "PYTHONPATH": str(REPOSITORY / "python")}

ECHO_TASK = """
task echo {
  input { String text = "default" }
  command <<< echo '~{text}' > out.txt; echo index > out.txt.idx >>>
  output { File out = "out.txt"  File index = "out.txt.idx"  String line = read_string(out) }
}
"""


def run_wdl(directory, *arguments, exit_code=0, environment=os.environ, launcher=()):
    assert PYTHON.exists(), f"{PYTHON} is missing; run packaging/install-miniwdl"
    process = subprocess.run(
        [*launcher, PYTHON, "-m", "handoff.wdl", *arguments],
        cwd=directory,
        env={**environment, **ENVIRONMENT},
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
    )
    exit_codes = exit_code if isinstance(exit_code, tuple) else (exit_code,)
    assert process.returncode in exit_codes and "Traceback" not in process.stderr, process.stderr
    return process


def run_workflow(directory, text, inputs=None, *options, exit_code=0, launcher=()):
    """Returns the outputs of a successful run, and stderr otherwise."""
    (directory / "main.wdl").write_text(text)
    (directory / "inputs.json").write_text(json.dumps(inputs or {}))
    arguments = ["run", "main.wdl", "--inputs", "inputs.json", "--results", "results", "--local", "2", *options]
    process = run_wdl(directory, *arguments, exit_code=exit_code, launcher=launcher)
    outputs_path = directory / "results/outputs.json"
    assert outputs_path.exists() == (exit_code == 0)
    return process.stderr if exit_code else json.loads(outputs_path.read_text())


def test_missing_miniwdl_is_reported():
    # Without the site module, no installed package can be imported.
    command = [sys.executable, "-S", "-m", "handoff.wdl", "validate", "main.wdl"]
    process = subprocess.run(command, env=ENVIRONMENT | {"PYTHONDONTWRITEBYTECODE": "1"}, capture_output=True)
    assert process.returncode == 2 and b"cannot import miniwdl" in process.stderr


def test_example_of_manual(tmp_path):
    script = f'handoff-wdl() {{ "{PYTHON}" -m handoff.wdl "$@"; }}\n' + read_code_blocks("docs/wdl.md", "sh")[0]
    output = run_script(script, tmp_path, **ENVIRONMENT)
    assert "cohort.greet: task_count=8" in output and output.endswith("Hello, S1\nHello, S2\n")
    assert not list((tmp_path / "results").rglob("greeting.txt"))


def test_stalled_run_excludes_a_later_one_from_its_results_directory(tmp_path):
    started, gate = tmp_path / "started", tmp_path / "gate"
    (tmp_path / "main.wdl").write_text(f"""version 1.1
        task wait {{ command <<< touch {started}; {make_wait_command(gate)} >>> output {{ Int count = 1 }} }}
        workflow main {{ call wait  output {{ Int count = wait.count }} }}""")
    (tmp_path / "later.wdl").write_text("version 1.1\nworkflow later { output { Int count = 2 } }")
    options = ["--results", "results", "--local", "1", "--resume"]
    command = [PYTHON, "-m", "handoff.wdl", "run", "main.wdl", *options]
    with subprocess.Popen(command, cwd=tmp_path, env={**os.environ, **ENVIRONMENT}) as stalled:
        try:
            wait_until(started.exists)
            stalled.send_signal(signal.SIGSTOP)
            assert "another handoff-wdl" in run_wdl(tmp_path, "run", "later.wdl", *options, exit_code=2).stderr
        finally:
            gate.touch()
            stalled.send_signal(signal.SIGCONT)
    assert stalled.returncode == 0
    assert json.loads((tmp_path / "results/outputs.json").read_text()) == {"main.count": 1}


@pytest.mark.parametrize("options", [[], ["--constant-directory"]])
def test_only_the_option_makes_the_directory_constant(tmp_path, options):
    if subprocess.run(["unshare", "--map-current-user", "--mount", "true"]).returncode != 0:
        pytest.skip("this machine has no user namespaces")
    text = """version 1.1
    task main {
        command <<< [[ $PWD = /var/opt/* ]] && echo true || echo false >>>
        output { Boolean is_constant = read_boolean(stdout()) }
    }"""
    assert run_workflow(tmp_path, text, None, *options) == {"main.is_constant": bool(options)}


def test_subworkflow_with_structs_and_nested_scatters(tmp_path):
    (tmp_path / "reads.txt").write_text("ACGT\n")
    (tmp_path / "library.wdl").write_text("""version 1.0
        struct Sample { String name  File reads  Array[Int] lanes }
        task align {
          input { Sample sample  Int lane  String suffix = "" }
          command { echo ${sample.name} ${lane} $(cat ${sample.reads}) ${suffix} }
          output { File out = stdout() }
        }
        workflow per_sample {
          input { Sample sample }
          scatter (lane in sample.lanes) { call align { input: sample = sample, lane = lane } }
          output { Array[File] out = align.out }
        }""")
    text = """version 1.0
        import "library.wdl"
        task gather {
          input { File list }
          command <<< xargs cat < ~{list} >>>
          output { Array[String] lines = read_lines(stdout()) }
        }
        workflow main {
          input { Array[Sample] samples }
          call gather { input: list = write_lines(flatten(per_sample.out)) }
          scatter (sample in samples) { call library.per_sample { input: sample = sample } }
          scatter (pair in zip(samples, per_sample.out)) {
            call gather as first { input: list = write_lines([pair.right[0]]) }
          }
          output { Array[String] all = gather.lines  Array[Array[String]] firsts = first.lines }
        }"""
    samples = [{"name": "A", "reads": "reads.txt", "lanes": [1, 2]}, {"name": "B", "reads": "reads.txt", "lanes": [3]}]
    assert run_workflow(tmp_path, text, {"main.samples": samples, "main.per_sample.align.suffix": "x"}) == {
        "main.all": ["A 1 ACGT x", "A 2 ACGT x", "B 3 ACGT x"],
        "main.firsts": [["A 1 ACGT x"], ["B 3 ACGT x"]],
    }


def test_conditionals_globs_and_optional_files(tmp_path):
    text = f"""version 1.1 {ECHO_TASK}
        task split {{
          input {{ File data  File index  File? extra }}
          command <<<
            test -e ~{{data}}.idx && test -z '~{{extra}}' || exit 1
            mkdir parts parts/directory.txt; echo b > 'parts/b 1.txt'; cp ~{{data}} parts/a.txt
            echo late > >(sleep 0.2; cat > late)
          >>>
          output {{
            Array[File] parts = glob("parts/*.txt")
            Array[File] none = glob("*.none")
            File? absent = "absent"
            String late = read_string("late")
          }}
        }}
        workflow main {{
          call echo {{ input: text = "yes" }}
          if (echo.line == "no") {{ call echo as skipped }}
          if (echo.line == "yes") {{ call echo as taken {{ input: text = skipped.line }} }}
          call split after taken {{ input: data = echo.out, index = echo.index, extra = skipped.out }}
          output {{
            Array[File] parts = split.parts
            Array[File?] missing = flatten([[split.absent, skipped.out], split.none])
            Array[String?] lines = [taken.line, split.late]
          }}
        }}"""
    outputs = run_workflow(tmp_path, text)
    parts = [(Path(path).name, Path(path).read_text()) for path in outputs["main.parts"]]
    assert parts == [("a.txt", "yes\n"), ("b 1.txt", "b\n")]
    assert outputs["main.missing"] == [None, None] and outputs["main.lines"] == ["default", "late"]


def test_values_reach_command(tmp_path):
    text = """version 1.1
        task show {
          input { String text  Int? absent  Float ratio = 1.0 / 4  Array[Int] numbers = range(20000) }
          command <<<
            cat <<'END'
            ~{text}
            [~{"-n " + absent}] ~{ratio} ~{-7 / 2} ~{true} ~{length(numbers)}

            END
            exit 3
          >>>
          output { String out = read_string(stdout()) }
          runtime { returnCodes: [3]  docker: "127.0.0.1:1/tools:1"  cpu: 0.5  memory: "1 GiB" }
        }"""
    value = "  $HOME `id` 'a' \"b\" \\n é\n    indented"
    inputs = {"show.text": value, "show.numbers": list(range(30000))}
    outputs = run_workflow(tmp_path, text, inputs, "--no-containers")
    assert outputs == {"show.out": f"{value}\n[] 0.250000 -3 true 30000"}


def test_failed_shard_is_named_and_resume_runs_only_what_changed(tmp_path):
    text = f"""version 1.1
        task check {{
          input {{ String name }}
          command <<< echo ~{{name}} >> {tmp_path}/log; [ ~{{name}} != bad ] || exit 7; echo ~{{name}} > out >>>
          output {{ File out = "out" }}
        }}
        workflow main {{
          input {{ Array[String] names }}
          scatter (name in names) {{ call check {{ input: name }} }}
          output {{ Array[File] out = check.out }}
        }}"""
    error = run_workflow(tmp_path, text, {"main.names": ["a", "bad"]}, exit_code=1)
    assert "task main.check/shard-1 failed" in error and "exit code 7" in error
    outputs = run_workflow(tmp_path, "# Moves every line.\n" + text, {"main.names": ["a", "b", "c"]}, "--resume")
    assert [Path(path).read_text() for path in outputs["main.out"]] == ["a\n", "b\n", "c\n"]
    assert sorted((tmp_path / "log").read_text().split()) == ["a", "b", "bad", "c"]


@pytest.mark.parametrize(
    ("type_name", "valid_text", "expected_number"), [("Int", "0", 0), ("Int", "-0x10", -16), ("Float", "0.5", 0.5)]
)
def test_number_with_leading_zero_fails_call(tmp_path, type_name, valid_text, expected_number):
    text = f"""version 1.1
        task t {{
          input {{ String text }} command <<< echo ~{{text}} >>>
          output {{ {type_name} number = read_{type_name.lower()}(stdout()) }}
        }}"""
    assert run_workflow(tmp_path, text, {"t.text": valid_text}) == {"t.number": expected_number}
    assert "'0644' has a leading zero" in run_workflow(tmp_path, text, {"t.text": "0644"}, "--resume", exit_code=1)


def test_refusal_keeps_outputs_and_siblings_share_a_directory(tmp_path):
    for name in ("data", "data.idx"):
        (tmp_path / name).write_text(name)
    text = """version 1.0
        task t {
          input { File data  File index = "data.idx"  String? absent  Boolean uses_absent = false }
          String text = if uses_absent then absent else sub("abbc", "b+", "~{round(1.5)}")
          command <<< cat ~{data}.idx; echo ' ~{text}' >>>
          output { String out = read_string(stdout()) }
        }"""
    assert run_workflow(tmp_path, text, {"t.data": "data"}) == {"t.out": "data.idx a2c"}
    run_wdl(tmp_path, "run", "main.wdl", "--inputs", "inputs.json", "--results", "results", "--local", "1", exit_code=2)
    assert "data.idx" in (tmp_path / "results/outputs.json").read_text()
    error = run_workflow(tmp_path, text, {"t.data": "data", "t.uses_absent": True}, "--resume", exit_code=1)
    assert "call t: declaration text: None is not of type String" in error


def test_inputs_are_ordinary_files(tmp_path):
    # The worker copies small inputs, and shares large ones.
    (tmp_path / "large").write_bytes(b"a" * 2_000_000)
    (tmp_path / "sheet").write_bytes("\ufeffMüller\r\n".encode())
    text = """version 1.1
        task t {
          input { File moved  File kept  String name }
          command <<< stat -c %s ~{moved}; mv ~{moved} x; echo ~{name} >> x; cp -a ~{kept} y; cat y | wc -c >>>
          output { Array[Int] sizes = read_lines(stdout())  File out = "x"  File same = kept }
        }
        workflow main {
          call t { input: moved = "large", kept = "sheet", name = read_lines("sheet")[0] }
          call t as u { input: moved = t.out, kept = "large", name = "" }
          call t as v { input: moved = u.same, kept = t.out, name = "" }
          output { Array[Array[Int]] sizes = [t.sizes, u.sizes, v.sizes] }
        }"""
    expected_sizes = [[2_000_000, 12], [2_000_008, 2_000_000], [2_000_000, 2_000_008]]
    assert run_workflow(tmp_path, text) == {"main.sizes": expected_sizes}


@pytest.mark.parametrize(
    "use", ['call echo as e { input: text = sub(echo.out, "txt$", "") }', 'output { String s = echo.out + ".x" }']
)
def test_string_that_names_no_available_file_fails(tmp_path, use):
    error = run_workflow(tmp_path, f"version 1.1 {ECHO_TASK} workflow main {{ call echo {use} }}", exit_code=1)
    assert "the workflow has built the String /handoff-call/main-echo/out." in error


@pytest.mark.parametrize(
    "use",
    [
        "output { String s = first.path }",
        "output { Pair[Int, String] pair = first.pair }",
        "call name as second { input: text = first.path, own = other.out }",
    ],
)
def test_path_of_another_calls_input_fails(tmp_path, use):
    """In `second`, that path would name its own input, which has the same basename."""
    text = f"""version 1.1 {ECHO_TASK}
        task name {{
          input {{ String text  File? own }}
          command <<< cat ~{{text}} >>>
          output {{ String path = text  Pair[Int, String] pair = (1, text) }}
        }}
        workflow main {{ call echo  call echo as other  call name as first {{ input: text = echo.out }}  {use} }}"""
    assert "the workflow has built the String /handoff-call/main-first/" in run_workflow(tmp_path, text, exit_code=1)


def test_path_within_a_string_names_no_input_of_another_call(tmp_path):
    """Both calls of `read` have the same working directory, and an input with the same basename."""
    text = f"""version 1.1 {ECHO_TASK}
        task read {{
          input {{ File own  String? arguments }}
          command <<< cat ~{{arguments}} >>>
          output {{ String next_arguments = "-- " + own }}
        }}
        workflow main {{
          call echo  call echo as other  call read as first {{ input: own = echo.out }}
          call read as second {{ input: own = other.out, arguments = first.next_arguments }}
        }}"""
    error = run_workflow(tmp_path, text, None, "--constant-directory", exit_code=1)
    assert "main.second" in error and "out.txt: No such file or directory" in error


@pytest.mark.parametrize("has_url", [False, True])
def test_output_may_be_built_from_a_file_of_a_call(tmp_path, has_url):
    (tmp_path / "main.wdl").write_text(f"""version 1.1 {ECHO_TASK}
        workflow main {{
          scatter (name in ["a"]) {{ call echo as shard  File shard_index = shard.out + ".idx" }}
          call echo
          output {{ File index = sub(echo.out, "txt$", "txt.idx")  Array[File] indexes = shard_index }}
        }}""")
    prefix = "file://" * has_url
    run_wdl(tmp_path, "run", "main.wdl", "--results", f"{prefix}{tmp_path}/results", "--local", "1")
    outputs = json.loads((tmp_path / "results/outputs.json").read_text())
    paths = [outputs["main.index"], *outputs["main.indexes"]]
    assert [Path(path.removeprefix(prefix)).read_text() for path in paths] == ["index\n"] * 2


def test_only_a_top_level_key_is_a_comment_that_may_repeat(tmp_path):
    (tmp_path / "main.wdl").write_text("version 1.1\nworkflow main { input { Map[String, Int] counts } }")
    arguments = ["validate", "main.wdl", "--inputs", "inputs.json"]
    (tmp_path / "inputs.json").write_text('{"#": "a", "#": "b", "main.counts": {"#x": 1}}')
    run_wdl(tmp_path, *arguments)
    (tmp_path / "inputs.json").write_text('{"main.counts": {"#x": 1, "#x": 2}}')
    assert "key='#x' occurs 2 times" in run_wdl(tmp_path, *arguments, exit_code=2).stderr


def test_files_as_strings(tmp_path):
    (tmp_path / "ref.fa").write_text("ref\n")
    (tmp_path / "ref.fa.fai").write_text("fai\n")
    text = f"""\ufeffversion 1.1 {ECHO_TASK}
        struct Sample {{ String name  File reads }}
        task read {{
          input {{ String text  Array[String] texts = []  Array[File] files = [] }}
          command <<< cat ~{{text}} ~{{sep(" ", texts)}} >>>
          output {{ String out = sub(read_string(stdout()), "\\n", " ") }}
        }}
        task count {{
          input {{ String name  String path }}
          command <<< echo ~{{name}} ~{{basename(path)}} $(grep -Rlx default ../in ../inputs | wc -l) >>>
          output {{ String out = read_string(stdout()) }}
        }}
        workflow main {{
          input {{ File reference }}
          String prefix = reference
          call echo
          scatter (i in range(length(read_lines(echo.out)) + 1)) {{
            call echo as shard {{ input: text = "s~{{i}}" }}
          }}
          String path = echo.out
          Sample sample = Sample {{ name: "S1", reads: echo.out }}
          call read as direct {{ input: text = path, texts = shard.out }}
          call read as derived {{ input: text = sub(echo.out, "txt$", "txt.idx"), files = [echo.index] }}
          call read as sibling {{
            input: text = sub(echo.out, "txt$", "txt.idx"), files = [echo.out + ".idx", sub(echo.out, "$", ".idx")]
          }}
          call read as joined {{ input: text = "-- " + sep(" ", shard.out) }}
          call read as source {{ input: text = prefix + ".fai" }}
          call count {{ input: name = sample.name + basename(sub(echo.out, "txt$", "bai")), path = echo.out }}
          output {{
            Array[String] lines = [direct.out, derived.out, sibling.out, joined.out, source.out, count.out]
            String result = echo.out
          }}
        }}"""
    outputs = run_workflow(tmp_path, text, {"main.reference": "ref.fa"}, "--max-scatter", "3")
    assert outputs["main.lines"] == ["default s0 s1", "index", "index", "s0 s1", "fai", "S1out.bai out.txt 0"]
    assert Path(outputs["main.result"]).read_text() == "default\n"


def test_workflow_without_outputs_is_reported(tmp_path):
    (tmp_path / "main.wdl").write_text(f"version 1.1 {ECHO_TASK} workflow main {{ call echo }}")
    assert "main declares no outputs" in run_wdl(tmp_path, "validate", "main.wdl").stderr


def test_duplicate_input_is_refused(tmp_path):
    (tmp_path / "main.wdl").write_text(f"version 1.1 {ECHO_TASK}")
    (tmp_path / "inputs.json").write_text('{"echo.text": "a", "echo.text": "b"}')
    error = run_wdl(tmp_path, "validate", "main.wdl", "--inputs", "inputs.json", exit_code=2).stderr
    assert "key='echo.text' occurs 2 times" in error


def test_validate_without_inputs_lists_images(tmp_path):
    (tmp_path / "main.wdl").write_text(
        'version 1.1\ntask t { input { Int n } command <<< >>> runtime { docker: "./image" } }\nworkflow w { call t }'
    )
    output = run_wdl(tmp_path, "validate", "main.wdl").stdout
    assert "w.t: image=./image" in output and "need --inputs with w.t.n" in output


def test_local_run_needs_gpu_device(tmp_path):
    text = "version 1.1\ntask t { command <<< >>> runtime { gpu: true } }"
    if any(any(Path("/dev").glob(pattern)) for pattern in ("nvidia[0-9]*", "dri/renderD*", "dxg")):
        assert run_workflow(tmp_path, text) == {}
    else:
        assert "call t has gpu=true, and this machine has no" in run_workflow(tmp_path, text, exit_code=2)


def test_missing_required_output_fails_call(tmp_path):
    text = 'version 1.1\ntask t { command <<< touch a >>> output { Array[File] out = ["a", "b"] } }'
    assert "call t: output out: path='b' is not an existing file" in run_workflow(tmp_path, text, exit_code=1)


@pytest.mark.parametrize(
    ("body", "runtime", "inputs", "expected_error"),
    [
        ("", "docker: read_string(file)", {}, "main.wdl:3: docker of task t must be known before the run"),
        ('call t as u { input: file = "gs://b/k" }', "", {}, "main.wdl:2: input of call main.u: url='gs://b/k'"),
        ("", "cpu: size(file)", {}, "main.wdl:3: cpu of task t must be known before the run"),
        ("", 'disks: "/scratch 1 GiB"', {}, 'main.wdl:3: disks="/scratch 1 GiB" has a mount point'),
        ('call t as u { input: file = "absent" }', "", {}, "main.wdl:2: input of call main.u: path='absent'"),
        ("call t as u", "", {}, "main.wdl:3: the required input main.u.file has no value"),
        ('Array[String] s = prefix("-", [[1]])', "", {}, "main.wdl:2: Expected Array[String] instead of Array[Array"),
        ("File f = write_json({1: 2})", "", {}, "main.wdl:2: cannot evaluate File f"),
        (
            "scatter (i in range(200000)) { scatter (x in read_lines(echo.out)) { Int y = 1 } }",
            "",
            {},
            "count=20000000",
        ),
        ("", "", {"main.t.runtime.memroy": "1 GB"}, "'main.t.runtime.memroy' is not an input of main"),
        ("Int mode = 0644", "", {}, "main.wdl:2: an Int literal with a leading zero"),
        ("", "", {"main.echo.txet": "a"}, "'main.echo.txet' is not an input of main"),
    ],
)
def test_refusal_precedes_run(tmp_path, body, runtime, inputs, expected_error):
    text = f"""version 1.1
        workflow main {{ call echo  call t {{ input: file = echo.out }} {body} }}
        task t {{ input {{ File file }} command <<< >>> runtime {{ {runtime} }} }} {ECHO_TASK}"""
    assert expected_error in run_workflow(tmp_path, text, inputs, exit_code=2)
    assert not (tmp_path / "results").exists()
