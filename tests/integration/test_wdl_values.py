"""The values, the environment and the outputs.json of a WDL workflow."""

import json
import os
import subprocess

import pytest
from harness import REPOSITORY
from test_wdl import PYTHON, run_wdl, run_workflow


def list_backups(directory):
    return [path.read_text() for path in (directory / "results/.handoff/replaced").rglob("outputs.json")]


def test_outputs_json_is_refused_or_kept_as_a_backup(tmp_path):
    text = "version 1.1\ntask main { command <<< echo 1 >>> output { Int count = read_int(stdout()) } }"
    (tmp_path / "main.wdl").write_text(text)
    (tmp_path / "results").mkdir()
    (tmp_path / "results/outputs.json").write_text("earlier")
    process = run_wdl(tmp_path, "run", "main.wdl", "--results", "results", "--local", "1", exit_code=2)
    assert "outputs.json exists already" in process.stderr
    assert (tmp_path / "results/outputs.json").read_text() == "earlier"
    for _ in range(2):
        assert run_workflow(tmp_path, text, None, "--resume") == {"main.count": 1}
        assert list_backups(tmp_path) == ["earlier"]
    first_outputs = (tmp_path / "results/outputs.json").read_text()
    run_workflow(tmp_path, text.replace("echo 1", "exit 1"), None, "--resume", exit_code=1)
    assert sorted(list_backups(tmp_path)) == ["earlier", first_outputs]


def test_glob_is_the_expansion_of_bash(tmp_path):
    text = """version 1.1
        task list {
          input { String pattern }
          command <<< touch S1.fq S2.fastq S3.txt 'a b;c' '$(id)' "'" '{x,y}' >>>
          output { Array[File] files = glob(pattern) }
        }
        workflow main {
          input { Array[String] patterns }
          scatter (pattern in patterns) {
            call list { input: pattern }
            scatter (file in list.files) { String name = basename(file) }
          }
          output { Array[Array[String]] names = name }
        }"""
    expected_names = {
        "*.{fastq,fq}": ["S2.fastq", "S1.fq"],
        "S{1..2}.*": ["S1.fq", "S2.fastq"],
        "S[![:digit:]2]*": [],
        "S[2-3].{fq,txt}": ["S3.txt"],
        "a b;*": ["a b;c"],
        "$(id)": ["$(id)"],
        "'": ["'"],
        r"\{x,y\}": ["{x,y}"],
        "S1.fq\nS3.txt": [],
    }
    outputs = run_workflow(tmp_path, text, {"main.patterns": list(expected_names)}, "--max-scatter", "2")
    assert outputs == {"main.names": list(expected_names.values())}


@pytest.mark.parametrize("locale", [None, "C", "C.UTF-8"])
def test_command_has_the_locale_of_its_worker(tmp_path, locale):
    (tmp_path / "main.wdl").write_text("""version 1.1
        task main { command <<< echo "${LC_CTYPE-None}" >>> output { String out = read_string(stdout()) } }""")
    environment = {name: value for name, value in os.environ.items() if not name.startswith(("LANG", "LC_"))}
    environment |= {"LC_CTYPE": locale} if locale else {}
    run_wdl(tmp_path, "run", "main.wdl", "--results", "results", "--local", "1", environment=environment)
    assert json.loads((tmp_path / "results/outputs.json").read_text()) == {"main.out": str(locale)}


def test_document_from_url_loses_its_carriage_returns(tmp_path):
    library = 'version 1.1\ntask t {\ncommand <<<\ntouch a.bed\n>>>\noutput { Int count = length(glob("*.bed")) }\n}'
    (tmp_path / "library.wdl").write_text(library, newline="\r\n")
    text = f"""version 1.1
        import "file://{tmp_path}/library.wdl"
        workflow main {{ call library.t  output {{ Int count = t.count }} }}"""
    assert run_workflow(tmp_path, text) == {"main.count": 1}


def test_basename_with_empty_suffix(tmp_path):
    text = """version 1.0
        workflow main { output { Array[String] names = [basename("a/S1", ""), basename("S1.fq", ".fq")] } }"""
    assert run_workflow(tmp_path, text) == {"main.names": ["S1", "S1"]}


def test_each_task_has_the_floats_and_functions_of_its_version(tmp_path):
    task = (
        "task show { input { Float x } command <<< echo ~{x} ~{Y} >>> output { String out = read_string(stdout()) } }"
    )
    (tmp_path / "library.wdl").write_text("version 1.1\n" + task.replace("Y", "min(1, 2)"))
    text = f"""version 1.0
        import "library.wdl"
        {task.replace("Y", "0.25")}
        workflow main {{
          Float x = 0.00000005
          call show {{ input: x = x }}
          call library.show as newer {{ input: x = x }}
          output {{ Array[String] texts = [show.out, newer.out, "~{{x}}"] }}
        }}"""
    assert run_workflow(tmp_path, text) == {"main.texts": ["0.00000005 0.250000", "0.000000 1", "0.00000005"]}


@pytest.mark.parametrize(
    ("declaration", "expected_error"),
    [
        ('String text = ["S1", "S2"]', "Expected String instead of Array[String]"),
        *(
            (f"Array[String] texts = {call}[[1]])", "Expected Array[String] instead of Array[Array")
            for call in ('suffix("-", ', "quote(", "squote(")
        ),
        ('String text = sep("-", [[1]])', "Expected Array[String] instead of Array[Array"),
        ('String text = read_json(write_json(["S1"]))', "is not a String"),
        ('String text = "~{(1, 2)}"', "a placeholder cannot turn a value of type Pair[Int,Int] into a String"),
        ("""Int number = read_json(write_lines(["18446744073709551615"]))""", "exceeds the 64 bits of an Int"),
        ("""Array[Float] numbers = read_json(write_lines(["[NaN]"]))""", "is not a Float"),
        ("Float number = 1e308 * 10", "value=inf is not a finite Float"),
        ("Int number = 9223372036854775807 + 1", "exceeds the 64 bits of an Int"),
    ],
)
def test_value_outside_of_its_type_is_refused(tmp_path, declaration, expected_error):
    assert expected_error in run_workflow(tmp_path, f"version 1.1\nworkflow main {{ {declaration} }}", exit_code=2)


def test_fail_on_stderr_may_be_a_string(tmp_path):
    text = 'version 1.0\ntask main { command <<< echo warning >&2 >>> runtime { failOnStderr: "true" } }'
    assert "stderr is not empty" in run_workflow(tmp_path, text, exit_code=1)


def test_small_float_is_a_valid_memory_and_has_an_integer_part(tmp_path):
    (tmp_path / "reads").write_bytes(b"A" * 8500)
    text = r"""version 1.0
        task main {
          input { File reads }
          command <<< >>>
          runtime { memory: 2 * size(reads, "GiB") + " GiB" }
          output { String size_gb = sub(size(reads, "GB"), "\\..*", "") }
        }"""
    assert run_workflow(tmp_path, text, {"main.reads": "reads"}) == {"main.size_gb": "0"}


@pytest.mark.parametrize(
    ("version", "main_version", "expected"), [("1.0", "1.1", "0.00000005"), ("1.1", "1.0", "0.000000")]
)
def test_subworkflow_has_the_floats_of_its_version(tmp_path, version, main_version, expected):
    (tmp_path / "library.wdl").write_text(f"""version {version}
        task copy {{ input {{ Float x  String y }} command <<< >>> output {{ Float number = x  String text = y }} }}
        workflow show {{
          input {{ Float x }}
          call copy {{ input: x = x, y = x }}
          call copy as second {{ input: x = x, y = copy.number }}
          String late = copy.number
          output {{ Array[String] texts = ["~{{x}}", "~{{copy.number}}", copy.text, second.text, late] }}
        }}""")
    text = f"""version {main_version}
        import "library.wdl"
        workflow main {{
          call library.show {{ input: x = 0.00000005 }}
          output {{ Array[String] texts = show.texts }}
        }}"""
    assert run_workflow(tmp_path, text) == {"main.texts": [expected] * 5}


def test_unused_json_member_may_be_out_of_range(tmp_path):
    text = """version 1.1
        struct Metrics { Int read_count }
        task main {
          command <<< echo '{"read_count": 3, "seed": 18446744073709551615, "ratios": [NaN]}' >>>
          output { Metrics metrics = read_json(stdout()) }
        }"""
    assert run_workflow(tmp_path, text) == {"main.metrics": {"read_count": 3}}


@pytest.mark.parametrize(
    ("text", "version"),
    [
        ('["Request","main","1.1",["CallAction","messages/0",{},{},false,{}],["list"],["list"],{},{}]', 1),
        ('[3,["Unknown"]]', 3),
    ],
)
def test_request_of_another_release_is_refused_with_the_remedy(tmp_path, text, version):
    command = [PYTHON, REPOSITORY / "python/handoff/wdl/bootstrap.py", text]
    process = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert process.returncode == 1
    assert f"request_version={version}," in process.stderr and process.stderr.endswith("with --resume\n")
