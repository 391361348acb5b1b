"""Which file a File of WDL names, and where a command finds it."""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from test_wdl import ECHO_TASK, run_wdl, run_workflow

TASKS = f"""{ECHO_TASK}
task read {{
  input {{ Array[File] files }}
  command <<< set -e; cat '~{{sep("' '", files)}}'; ls "$(dirname '~{{files[0]}}')" >&2 >>>
  output {{ Array[String] lines = read_lines(stdout())  Array[String] siblings = read_lines(stderr()) }}
}}
"""


@pytest.fixture
def serve_objects(monkeypatch):
    """Yields a function that takes texts by their literal paths and queries, and returns the server's URL.

    The text None stands for an outage.
    """
    texts = {}

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            body = f"{texts[self.path]}\n".encode()
            self.send_response(503 if texts[self.path] is None else 200)
            self.send_header("Content-Length", str(len(body)))
            self.send_header("Last-Modified", "Mon, 01 Jan 2024 00:00:00 GMT")
            self.end_headers()
            self.wfile.write(body if self.command == "GET" else b"")

        do_HEAD = do_GET

    def add_texts(new_texts):
        texts.update(new_texts)
        return f"http://127.0.0.1:{server.server_port}"

    monkeypatch.setenv("no_proxy", "127.0.0.1")
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield add_texts
        server.shutdown()


def write_files(directory, contents_by_name):
    for name, contents in contents_by_name.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(f"{contents}\n")


def test_files_of_defaults_and_private_declarations_are_tracked(tmp_path):
    text = f"""version 1.1 {ECHO_TASK}
        task annotate {{
          input {{
            String bundle
            File built = bundle + "/built"
            File unset = "{tmp_path}/data/unset"
            File skipped = "data/skipped"
            File reads
            File reads_index = reads + ".idx"
            File aligned
            File aligned_index = aligned + ".idx"
          }}
          File private = "{tmp_path}/data/private"
          File log = "log"
          command <<<
            set -e
            cat ~{{built}} ~{{unset}} ~{{skipped}} ~{{reads_index}} ~{{private}} ~{{aligned_index}} >> ~{{log}}
          >>>
          output {{ Array[String] lines = read_lines("log") }}
        }}
        workflow main {{
          input {{ File? unset }}
          call echo
          if (echo.line == "") {{ File skipped = "log" }}
          call annotate {{
            input: bundle = "{tmp_path}/data", unset, skipped, reads = "data/reads", aligned = echo.out
          }}
          output {{ Array[String] lines = annotate.lines }}
        }}"""
    contents = {f"data/{name}": name for name in ("built", "unset", "skipped", "reads.idx", "private")}
    write_files(tmp_path, contents | {"data/reads": "", "log": "unrelated"})
    for changed_name in (None, *contents):
        if changed_name:
            contents[changed_name] += " changed"
            write_files(tmp_path, {changed_name: contents[changed_name]})
        assert run_workflow(tmp_path, text, None, "--resume") == {"main.lines": [*contents.values(), "index"]}


@pytest.mark.parametrize("name", ["present", "missing"])
def test_default_that_cannot_be_tracked_fails(tmp_path, name):
    write_files(tmp_path, {"present": ""})
    text = f"""version 1.1 {ECHO_TASK}
        task t {{ input {{ String name  File data = "{tmp_path}/" + name }} command <<< cat ~{{data}} | wc -l >>> }}
        workflow main {{ call echo {{ input: text = "{name}" }}  call t {{ input: name = echo.line }} }}"""
    error = run_workflow(tmp_path, text, exit_code=1)
    assert "declaration data: path=" in error and "names no file that was found at the submit" in error


def test_directory_of_a_call_has_no_dot(tmp_path):
    text = rf"""version 1.1 {ECHO_TASK}
        workflow main {{ call echo  output {{ String name = basename(sub(echo.index, "\\..*$", "")) }} }}"""
    assert run_workflow(tmp_path, text) == {"main.name": "out"}


@pytest.mark.parametrize(("prefix", "options"), [("", []), ("", ["--constant-directory"]), ("file://", [])])
def test_written_list_passes_through_a_split(tmp_path, prefix, options):
    write_files(tmp_path, {"source": "source"})
    (tmp_path / "main.wdl").write_text(f"""version 1.1 {ECHO_TASK}
        task follow {{
          input {{ File list  String table }}
          command <<< set -e; xargs cat < ~{{list}}; cut -f 2 ~{{table}} | xargs cat >>>
          output {{ Array[String] lines = read_lines(stdout()) }}
        }}
        workflow main {{
          File source = "source"
          call echo as name
          scatter (text in ["a", "b"]) {{ call echo {{ input: text }} }}
          Pair[File, File] lists = (
            write_lines(flatten([echo.out, [source]])), write_tsv(transpose([["x", "y"], echo.index]))
          )
          scatter (pair in zip(read_lines(name.out), [lists])) {{
            call follow {{ input: list = pair.right.left, table = pair.right.right }}
            File list = pair.right.left
          }}
          output {{ Array[String] lines = follow.lines[0]  File first_list = list[0] }}
        }}""")
    arguments = ["--results", f"{prefix}{tmp_path}/results", "--local", "2", "--max-scatter", "2", *options]
    run_wdl(tmp_path, "run", "main.wdl", *arguments)
    outputs = json.loads((tmp_path / "results/outputs.json").read_text())
    assert outputs["main.lines"] == ["a", "b", "source", "index", "index"]
    paths = Path(outputs["main.first_list"].removeprefix(prefix)).read_text().split()
    assert [Path(path.removeprefix(prefix)).read_text() for path in paths] == ["a\n", "b\n", "source\n"]


def test_each_write_call_has_its_own_file(tmp_path):
    text = """version 1.1
        task append {
          input { Array[File] lists }
          Array[File] all = flatten([lists, [write_lines([]), write_lines([])]])
          command <<< for path in ~{sep(" ", all)}; do echo >> $path; wc -l < $path; done >>>
          output { Array[Int] counts = read_lines(stdout()) }
        }
        workflow main {
          File first = write_lines([])
          scatter (i in [0, 1]) { File shard_list = write_lines([]) }
          call append { input: lists = flatten([[first, first, write_lines([])], shard_list]) }
          output { Array[Int] counts = append.counts }
        }"""
    assert run_workflow(tmp_path, text) == {"main.counts": [1, 2, 1, 1, 1, 1, 1]}


def test_sources_keep_their_identity_and_their_siblings(tmp_path):
    write_files(tmp_path, {"x": "outer", "store/x": "inner", "store/data/a": "a", "store/data/a.idx": "index"})
    (tmp_path / "link").symlink_to("store/data")
    text = f"""version 1.1 {TASKS}
        workflow main {{
          input {{ File parent_file }}
          Array[File] files = ["link/a"]
          call echo
          scatter (pair in cross(read_lines(echo.out), files)) {{
            call read {{ input: files = [pair.right, "store/data/a.idx", parent_file, "link/../x", "x"] }}
          }}
          output {{ Array[Array[String]] out = [read.lines[0], read.siblings[0]] }}
        }}"""
    outputs = run_workflow(tmp_path, text, {"main.parent_file": "link/../x"}, "--max-scatter", "1")
    assert outputs == {"main.out": [["a", "index", "inner", "inner", "outer"], ["a", "a.idx"]]}


def test_outputs_of_a_call_share_a_directory_unless_names_collide(tmp_path):
    text = f"""version 1.1 {TASKS}
        task index {{
          input {{ File data }}
          command <<<
            mkdir -p other/inner; ln -s other/inner link
            echo 1 > out.txt.idx; echo 2 > other/out.txt.idx; echo 3 > other/more
          >>>
          output {{
            Array[File] files = [data, "out.txt.idx", "link/../out.txt.idx", "other/more"]
            File? unpaired = ""
          }}
        }}
        workflow main {{
          call echo
          call index {{ input: data = echo.out }}
          call read {{ input: files = index.files }}
          output {{ Array[Array[String]] out = [read.lines, read.siblings]  File? unpaired = index.unpaired }}
        }}"""
    expected_lists = [["default", "1", "2", "3"], ["out.txt", "out.txt.idx"]]
    assert run_workflow(tmp_path, text) == {"main.out": expected_lists, "main.unpaired": None}


def test_names_of_urls_have_no_query_or_escapes(tmp_path, serve_objects):
    url = serve_objects({"/a%20b.bam?v=1": "1", "/a%20b.bam?v=2": "2", f"/a%20b.bam.bai?{'x' * 300}": "3"})
    text = f"""version 1.1 {TASKS}
        workflow main {{
          input {{ Array[File] files }}
          call read {{ input: files }}
          output {{ Array[Array[String]] out = [read.lines, read.siblings, [basename(files[0], ".bam")]] }}
        }}"""
    files = [f"{url}/a%20b.bam{suffix}" for suffix in ("?v=1", "?v=2", f".bai?{'x' * 300}")]
    expected_lists = [["1", "2", "3"], ["a b.bam", "a b.bam.bai"], ["a b"]]
    assert run_workflow(tmp_path, text, {"main.files": files}) == {"main.out": expected_lists}


def test_urls_that_differ_in_a_slash_are_two_files(tmp_path, serve_objects):
    url = serve_objects({"/day/counts": "1", "/day//counts": "2"})
    text = f"version 1.1 {TASKS} workflow main {{ call read  output {{ Array[String] lines = read.lines }} }}"
    inputs = {"main.read.files": [f"{url}/day/counts", f"{url}/day//counts"]}
    assert run_workflow(tmp_path, text, inputs) == {"main.lines": ["1", "2"]}


@pytest.mark.parametrize("other_name", ["S10.vcf", "S1.other.vcf"])
def test_path_of_a_file_that_the_call_does_not_get_fails(tmp_path, other_name):
    text = f"""version 1.1
        task split {{
          command <<< touch S1.vcf {other_name} >>>
          output {{ File first = "S1.vcf"  File second = "{other_name}" }}
        }}
        task count {{ input {{ File vcf  String other }} command <<< cat ~{{vcf}} ~{{other}} | wc -l >>> }}
        workflow main {{ call split  call count {{ input: vcf = split.first, other = sub(split.second, "z", "") }} }}"""
    assert "names no file that is available here" in run_workflow(tmp_path, text, exit_code=1)


def test_string_beside_a_call_output_becomes_a_file(tmp_path):
    write_files(tmp_path, {name: name for name in ("data/a", "b", "c", "d")})
    text = f"""version 1.1 {TASKS}
        struct Alignment {{ File reads  File reference }}
        workflow main {{
          String bundle = "data"
          call echo
          if (echo.line == "") {{ call echo as skipped }}
          Alignment alignment = Alignment {{ reads: echo.out, reference: bundle + "/a" }}
          String choice = if echo.line == "" then "missing" else "c"
          call read {{ input: files = [alignment.reference, select_first([skipped.out, "b"]), choice] }}
          call echo as joined {{ input: text = echo.line + read_string("d") }}
          output {{ Array[String] lines = read.lines  String text = joined.line }}
        }}"""
    assert run_workflow(tmp_path, text) == {"main.lines": ["data/a", "b", "c"], "main.text": "defaultd"}


def test_printed_working_directory_names_no_file_of_another_call(tmp_path):
    text = """version 1.1
        task write {
          input { String? path }
          command <<< set -e; touch calls; cat ~{path} /dev/null; echo "$PWD/calls" >>>
          output { String own_path = read_string(stdout()) }
        }
        workflow main { call write  call write as second { input: path = write.own_path } }"""
    assert "calls: No such file" in run_workflow(tmp_path, text, None, "--constant-directory", exit_code=1)


def test_string_output_with_the_path_of_a_file_output(tmp_path):
    text = 'version 1.1\ntask main { command <<< touch a >>> output { File out = "a"  String path = out } }'
    outputs = run_workflow(tmp_path, text)
    assert outputs["main.path"] == outputs["main.out"]


@pytest.mark.parametrize("is_absolute", [False, True])
def test_private_declaration_names_the_file_that_the_command_writes(tmp_path, is_absolute):
    write_files(tmp_path, {"out/S1.vcf": "stale"})
    text = f"""version 1.0
        task main {{
          String directory = "{tmp_path / "out" if is_absolute else "out"}"
          File path = "~{{directory}}/S1.vcf"
          command <<< mkdir -p ~{{directory}}; echo computed > ~{{directory}}/S1.vcf >>>
          output {{ File vcf = path }}
        }}"""
    assert Path(run_workflow(tmp_path, text)["main.vcf"]).read_text() == "computed\n"


@pytest.mark.parametrize("source", ["reads", "data/reads", "URL/a%20b"])
def test_private_declaration_stages_the_index_of_an_input(tmp_path, serve_objects, source):
    write_files(tmp_path, {"reads": "", "reads.idx": "index", "data/reads": "", "data/reads.idx": "index"})
    url = serve_objects({"/a%20b": "", "/a%20b.idx": "index"})
    text = """version 1.1
        task main {
          input { File reads }
          String prefix = reads
          File index = prefix + ".idx"
          command <<< cat '~{index}' >>>
          output { String text = read_string(stdout()) }
        }"""
    assert run_workflow(tmp_path, text, {"main.reads": source.replace("URL", url)}) == {"main.text": "index"}


def test_outage_is_not_taken_for_a_missing_index(tmp_path, serve_objects):
    url = serve_objects({"/reads": "", "/reads.idx": None})
    text = """version 1.1
        task main { input { File reads }  File index = reads + ".idx"  command <<< cat ~{index} | wc -c >>> }"""
    error = run_workflow(tmp_path, text, {"main.reads": f"{url}/reads"}, exit_code=2)
    assert "storage unavailable" in error and "reads.idx" in error


def test_private_declaration_selects_one_of_two_queries(tmp_path, serve_objects):
    url = serve_objects({"/ref.fa": "latest", "/ref.fa?version=2": "pinned"})
    text = """version 1.1
        task main {
          input { File latest  File? pinned }
          File selected = select_first([pinned, latest])
          command <<< cat ~{selected} >>>
          output { String text = read_string(stdout()) }
        }"""
    inputs = {"main.latest": f"{url}/ref.fa", "main.pinned": f"{url}/ref.fa?version=2"}
    assert run_workflow(tmp_path, text, inputs) == {"main.text": "pinned"}


@pytest.mark.parametrize(
    ("files", "expected_siblings"),
    [
        ('"tumor/t1", "normal/n1", "tumor/t2", "top"', ["t1", "t2"]),
        ('first, second, "top"', ["a.bam"]),
        ('first, second, "a.bai"', ["a.bai", "a.bam"]),
        ('first, second, "a.bai", "b.bai"', ["a.bam"]),
    ],
)
def test_directories_of_a_call_stay_apart(tmp_path, files, expected_siblings):
    write_files(tmp_path, {"first/a.bam": "", "second/b.bam": ""})
    text = f"""version 1.1 {TASKS}
        task split {{
          input {{ File first = "first/a.bam"  File second = "second/b.bam" }}
          command <<< mkdir tumor normal; touch tumor/t1 tumor/t2 normal/n1 top a.bai b.bai >>>
          output {{ Array[File] files = [{files}] }}
        }}
        workflow main {{
          call split
          call read {{ input: files = split.files }}
          output {{ Array[String] siblings = read.siblings }}
        }}"""
    assert run_workflow(tmp_path, text) == {"main.siblings": expected_siblings}


def test_outputs_with_unusual_names_are_distinct_files(tmp_path):
    text = """version 1.1
        task main {
          command <<< mkdir _; echo 1; echo 2 > _/stdout; echo 3 > 'a{b,c}.txt' >>>
          output { Array[File] files = flatten([[stdout(), "_/stdout"], glob("a{b,c}.*")]) }
        }"""
    assert [Path(path).read_text() for path in run_workflow(tmp_path, text)["main.files"]] == ["1\n", "2\n", "3\n"]


@pytest.mark.parametrize("separator", [r"\\n", "#", "+", "["])
def test_path_without_extension_is_translated_before_any_separator(tmp_path, separator):
    text = f"""version 1.1
        task count {{ command <<< echo 7 >>> output {{ File counts = stdout() }} }}
        task merge {{
          input {{ String paths }}
          command <<< set -e; printf '~{{paths}}' | tr '#+[' '   ' | xargs cat >>>
          output {{ Array[String] lines = read_lines(stdout()) }}
        }}
        workflow main {{
          scatter (i in [1, 2]) {{ call count }}
          call merge {{ input: paths = sep("{separator}", count.counts) }}
          output {{ Array[String] lines = merge.lines }}
        }}"""
    assert run_workflow(tmp_path, text) == {"main.lines": ["7", "7"]}
