"""`optional_outputs`: absent outputs skip the tasks that need them, and gathers leave them out."""

import json
import re
import subprocess
from pathlib import Path

import pytest
from handoff import Job
from harness import make_wait_command, read_tree, wait_until

# The control files are not inputs, so the test can make a task write other outputs under the same fingerprint. Each
# chunk names the width of its split.
JOB = """
name = "cohort"
axes.sample = ["A", "B"]
axes.chunk = 4

[tasks.split]
for = "sample"
optional_outputs = ["{chunk}.fq"]
retries = 0
command = '''
echo "split/$sample" >> CONTROL/runs
width=$(cat "CONTROL/width-$sample")
for ((chunk = 0; chunk < width; ++chunk)); do echo "$sample$chunk/$width" > "out/$chunk.fq"; done
'''

[tasks.align]
for = ["sample", "chunk"]
inputs = "split/{chunk}.fq"
outputs = "bam"
retries = 0
command = '''
echo "align/$sample/$chunk" >> CONTROL/runs
[ ! -e "CONTROL/crash-$sample$chunk" ]
cat in/split/*.fq > out/bam
'''

[tasks.merge]
for = "sample"
inputs = "align/bam"
outputs = "bam"
results = "bam"
command = 'echo "merge/$sample" >> CONTROL/runs; cut -f 1 "$HANDOFF_INPUTS" | xargs cat | xargs > out/bam'

[tasks.call]
inputs = "merge/bam"
outputs = "vcf"
results = "vcf"
retries = 0
command = 'echo call >> CONTROL/runs; [ ! -e CONTROL/crash-call ]; cat in/merge/*/bam | xargs > out/vcf'
"""
RESULTS_OF_A = {"merge/A/bam": "A0/2 A1/2\n", "call/vcf": "A0/2 A1/2\n"}


class Pipeline:
    """JOB, in which sample A has two chunks and sample B none."""

    def __init__(self, cluster, results):
        self.cluster, self.results = cluster, results
        self.control = cluster.directory / "control"
        self.control.mkdir()
        self.set_widths(A=2, B=0)
        self.path = self.write_job()

    def set_widths(self, **widths):
        for sample, width in widths.items():
            (self.control / f"width-{sample}").write_text(str(width))

    def write_job(self, *replacements):
        text = JOB
        for old, new in replacements:
            assert old in text
            text = text.replace(old, new)
        self.path = self.cluster.write_job(text.replace("CONTROL", str(self.control)))
        return self.path

    def run(self, *options, exit_code=0):
        return self.cluster.run("run", self.path, "--results", self.results, *options, exit_code=exit_code)

    def take_runs(self):
        """Returns the sorted names of the tasks that have run since the last call."""
        path = self.control / "runs"
        names = sorted(path.read_text().split()) if path.exists() else []
        path.unlink(missing_ok=True)
        return names

    def list_tasks(self, job_id, state):
        return [task["name"] for task in self.cluster.get_json("tasks", job_id, "--state", state)]


def add_keys(array, keys):
    """Returns a replacement for Pipeline.write_job."""
    return f"[tasks.{array}]\n", f"[tasks.{array}]\n{keys}\n"


HOLD = ('name = "cohort"', 'name = "cohort"\nhold_on_failure = "1h"')


@pytest.fixture
def pipeline(cluster, results):
    return Pipeline(cluster, results)


def test_absent_outputs_skip_their_readers_and_gathers_leave_them_out(pipeline, cluster, results):
    assert "align: 8 tasks (8 may be skipped)" in cluster.run("validate", pipeline.path).stdout

    last_line = pipeline.run().stderr.splitlines()[-1]

    assert "6/6 tasks, 7 skipped, 2/2 results, 1 absent;" in last_line
    assert read_tree(results) == RESULTS_OF_A
    assert not (results / "merge/B").exists()
    assert pipeline.take_runs() == ["align/A/0", "align/A/1", "call", "merge/A", "split/A", "split/B"]
    skipped_names = ["align/A/2", "align/A/3", *(f"align/B/{chunk}" for chunk in range(4)), "merge/B"]
    assert pipeline.list_tasks(1, "skipped") == skipped_names
    status = cluster.get_status(1)
    assert (status["task_counts"]["finished"], status["task_counts"]["skipped"], status["attempt_count"]) == (6, 7, 6)
    assert "SKIPPED" in cluster.run("status", 1).stdout

    cluster.kill_scheduler()
    cluster.start_scheduler()
    assert cluster.get_json("explain", 1, "merge/B")["explanation"] == [
        "it is skipped, because all 4 outputs that one entry of its `inputs` matches are absent, such as align/B/0/bam",
        "align/B/0 is skipped, because its input split/B/0.fq is absent",
        "split/B has succeeded without writing that output",
    ]
    assert cluster.get_json("explain", 1, "merge/A")["spec"]["input_paths"] == ["align/0/bam", "align/1/bam"]
    pipeline.run("--resume")
    assert pipeline.take_runs() == []


def test_crashed_chunk_fails_the_gather_and_is_not_skipped(pipeline, results):
    pipeline.set_widths(B=1)
    (pipeline.control / "crash-B0").touch()
    pipeline.run(exit_code=1)
    assert pipeline.list_tasks(1, "failed") == ["align/B/0", "merge/B", "call"]
    assert read_tree(results) == {"merge/A/bam": "A0/2 A1/2\n"}

    (pipeline.control / "crash-B0").unlink()
    pipeline.run("--resume")
    assert read_tree(results)["call/vcf"] == "A0/2 A1/2 B0/1\n"


def test_one_chunk_too_many_fails_the_task_by_name(pipeline):
    pipeline.set_widths(A=5)
    error = pipeline.run(exit_code=1).stderr
    assert "the command wrote out/4.fq, which would be lost: the name fits the pattern of a declared output" in error


@pytest.mark.parametrize(
    "command",
    [
        "exit 3",
        "ln -s missing out/directory/pass",
        "rmdir out/directory; ln -s missing out/directory",
        "mkdir out/directory/pass; ln -s ../../missing out/directory/pass/link",
    ],
)
def test_failure_is_never_an_absence(cluster, results, command):
    gate = {"name": "gate", "command": command, "optional_outputs": ["directory/pass"], "retries": 0}
    reader = {"name": "reader", "command": "true", "inputs": ["gate/directory/pass"]}
    cluster.run("run", cluster.write_job([gate, reader]), "--results", results, exit_code=1)
    assert [task["state"] for task in cluster.get_tasks(1).values()] == ["failed", "failed"]


def test_output_in_a_subdirectory_of_its_parent_is_not_absent(cluster, results):
    failures = {"mv": "mv work out/a/b", "cp": "cp -r work out/a/b", "ln": 'ln -s "$PWD/work" out/a/b'}
    successes = {"replace": "rm -r out/a/b; mv work out/a/b", "scratch": "cp work/x out/a/b; mv work out/a/b"}
    successes["declared"] = "mv work/x out/a/b/c"
    keys = {"optional_outputs": ["a/b/x", "a/b/c/x"], "results": ["*"]}
    tasks = [
        {"name": name, "command": f"mkdir work; echo {name} > work/x; {command}", **keys}
        for name, command in (failures | successes).items()
    ]
    error = cluster.run("run", cluster.write_job(tasks), "--results", results, exit_code=1).stderr
    for name in failures:
        assert re.search(f"task {name} failed: attempt 1 .*wrote out/a/b/work/x, which would be lost", error)
    assert read_tree(results) == {
        "replace/a/b/x": "replace\n",
        "scratch/a/b/x": "scratch\n",
        "declared/a/b/c/x": "declared\n",
    }


def test_python_job_with_empty_put_and_absent_outputs(cluster, results):
    job = Job("python")
    command = "touch out/empty; echo early | handoff put early -; mkdir out/directory"
    names = ["empty", "early", "directory", "nested/absent"]
    gate = job.add_task("gate", command, optional_outputs=names, results=["*"])
    absent = gate.get_output("nested/absent")
    list_inputs = 'cut -f 1 "$HANDOFF_INPUTS" > out/list'
    job.add_task("all", list_inputs, inputs=[gate.get_all_outputs()], outputs=["list"], results=["list"])
    job.add_task("optional", list_inputs, optional_inputs=[absent], outputs=["list"], results=["list"])
    job.add_task("both", "false", inputs=[gate.get_all_outputs(), absent], keep_logs=True)
    job.write_file(cluster.directory / "python.jsonl")
    arguments = ["run", cluster.directory / "python.jsonl", "--results", results]

    assert cluster.get_json(*arguments)["task_counts"]["skipped"] == 1
    assert read_tree(results) == {
        "gate/empty": "",
        "gate/early": "early\n",
        "all/list": "in/gate/empty\nin/gate/early\nin/gate/directory\n",
        "optional/list": "",
    }
    # An absent optional input does not make a result partial.
    assert cluster.get_json(*arguments, "--resume")["attempt_count"] == 0


def test_resume_supplies_absence_without_running_its_cause(pipeline, results):
    pipeline.run()
    pipeline.take_runs()
    pipeline.set_widths(B=3)
    pipeline.write_job(("cat in/merge/*/bam", "ls in/merge"))
    pipeline.run("--resume")
    assert pipeline.take_runs() == ["call"]
    assert read_tree(results)["call/vcf"] == "A\n"


def test_file_at_the_path_of_an_absent_result_is_moved_aside(pipeline, results):
    pipeline.run()
    (results / "merge/B").mkdir()
    (results / "merge/B/bam").write_text("copied by hand")
    assert "merge/B/bam was absent" in pipeline.run("--resume", "--dry-run").stdout
    pipeline.run("--resume")
    assert read_tree(results) == RESULTS_OF_A
    assert [path.read_text() for path in results.glob(".handoff/replaced/*/merge/B/bam")] == ["copied by hand"]


@pytest.fixture(params=["directory", "file", "s3"])
def location(request, results):
    """Returns a value for --results, and a function that reads the files below a path in it."""
    if request.param == "s3":
        bucket = request.getfixturevalue("bucket")

        def read_objects(prefix):
            tree = bucket.read_tree(f"results/{prefix}")
            return {path: text for path, text in tree.items() if not path.startswith(".")}

        return f"{bucket.url}/results", read_objects
    return results if request.param == "directory" else f"file://{results}", lambda path: read_tree(results / path)


@pytest.mark.parametrize("discards_replaced", [False, True])
def test_results_that_become_absent_or_present(location, start_cluster, discards_replaced):
    destination, read_files = location
    pipeline = Pipeline(start_cluster(), destination)
    pipeline.run()
    assert read_files("") == RESULTS_OF_A
    pipeline.take_runs()
    pipeline.run("--resume", "--verify")
    assert pipeline.take_runs() == []

    pipeline.set_widths(A=0, B=1)
    pipeline.write_job(add_keys("split", 'env.THRESHOLD = "2"'))
    pipeline.run("--resume", *["--discard-replaced"] * discards_replaced)
    assert read_files("") == {"merge/B/bam": "B0/1\n", "call/vcf": "B0/1\n"}
    backups = {path.split("/", 1)[1]: text for path, text in read_files(".handoff/replaced/").items()}
    assert backups == ({} if discards_replaced else RESULTS_OF_A)

    pipeline.take_runs()
    pipeline.write_job(add_keys("split", 'env.THRESHOLD = "2"'), ("cat in/merge/*/bam", "ls in/merge"))
    pipeline.run("--resume")
    assert pipeline.take_runs() == ["call"]
    assert read_files("")["call/vcf"] == "B\n"


@pytest.mark.parametrize("rerun", ["consistent", "equivalent"])
def test_resume_never_adds_a_chunk_of_another_width_to_kept_ones(pipeline, results, rerun):
    pipeline.write_job(add_keys("split", f'rerun = "{rerun}"'), add_keys("align", 'results = "bam"'))
    pipeline.run()
    (results / "align/A/1/bam").unlink()
    pipeline.set_widths(A=3)

    assert "its outputs differ from those that the results kept" in pipeline.run("--resume", exit_code=1).stderr
    assert not (results / "align/A/1/bam").exists()

    pipeline.run("--resume")
    tree = read_tree(results)
    assert tree["call/vcf"] == "A0/3 A1/3 A2/3\n"
    assert [text for path, text in sorted(tree.items()) if path.startswith("align/")] == ["A0/3\n", "A1/3\n", "A2/3\n"]


def test_equivalent_rerun_of_a_resume_may_change_bytes_of_the_same_width(pipeline, results):
    pipeline.write_job(
        add_keys("split", 'rerun = "equivalent"'),
        add_keys("align", 'results = "bam"\nrerun = "equivalent"'),
        ("/$width", "/$RANDOM$RANDOM"),
    )
    pipeline.run()
    pipeline.take_runs()
    (results / "align/A/1/bam").unlink()
    pipeline.run("--resume")
    assert pipeline.take_runs() == ["align/A/1", "split/A"]


@pytest.mark.parametrize("is_exported", [False, True])
@pytest.mark.parametrize(("rerun", "width"), [("consistent", 3), ("equivalent", 3), ("equivalent", 0)])
def test_rerun_of_another_width_rolls_all_chunks_back(start_cluster, results, tmp_path, rerun, width, is_exported):
    cluster = start_cluster(worker_count=1, scheduler_arguments=["--lease", "2s"])
    pipeline = Pipeline(cluster, f"file://{results}" if is_exported else results)
    pipeline.set_widths(B=1)
    release = tmp_path / "release"
    wait_command = f'[ "$sample$chunk" != A1 ] || {make_wait_command(release)}\ncat in/split'
    pipeline.write_job(
        add_keys("split", f'rerun = "{rerun}"'), add_keys("align", 'results = "bam"'), ("cat in/split", wait_command)
    )
    client = cluster.spawn("client", "run", pipeline.path, "--results", pipeline.results)
    wait_until(lambda: (results / "align/A/0/bam").exists() and (results / "merge/B/bam").exists())

    pipeline.set_widths(A=width)
    cluster.workers["worker-0"].kill()
    release.touch()
    cluster.start_worker()

    assert cluster.wait_for_command(client) == 0, cluster.read_log("client")
    tree = read_tree(results)
    chunks = [f"A{chunk}/{width}" for chunk in range(width)] + ["B0/1"]
    assert tree["call/vcf"].split() == chunks
    assert [text.strip() for path, text in sorted(tree.items()) if path.startswith("align/")] == chunks
    pipeline.take_runs()
    pipeline.run("--resume")
    assert read_tree(results) == tree
    assert pipeline.take_runs() == []
    cluster.start_worker(name="worker-0")  # It deletes its files.


def test_takeover_adopts_skips_and_absent_outputs(pipeline, cluster, results):
    pipeline.write_job(HOLD, ('results = "bam"\n', ""))
    (pipeline.control / "crash-call").touch()
    pipeline.run(exit_code=1)
    cluster.kill_scheduler()
    cluster.start_scheduler()
    cluster.wait_for_workers(cluster.workers)
    assert len(cluster.get_json("objects", 1, "--state", "absent")) == 13

    (pipeline.control / "crash-call").unlink()
    pipeline.set_widths(A=3, B=3)
    pipeline.take_runs()
    status = json.loads(pipeline.run("--resume", "--json").stdout)

    assert pipeline.take_runs() == ["call"]
    assert (status["adopted_task_count"], status["attempt_count"], status["task_counts"]["skipped"]) == (5, 1, 7)
    assert read_tree(results) == {"call/vcf": "A0/2 A1/2\n"}


def test_adopted_split_that_reruns_with_another_width_replaces_its_chunks(start_cluster, results):
    cluster = start_cluster(worker_count=1, scheduler_arguments=["--lease", "2s"])
    pipeline = Pipeline(cluster, results)
    pipeline.write_job(HOLD, add_keys("split", 'rerun = "equivalent"'))
    (pipeline.control / "crash-A1").touch()
    pipeline.run(exit_code=1)
    for path in cluster.workers["worker-0"].list_replicas(len("A1/2\n")):
        if path.read_text() == "A1/2\n":
            path.unlink()

    (pipeline.control / "crash-A1").unlink()
    pipeline.set_widths(A=3)
    pipeline.run("--resume")

    assert read_tree(results)["call/vcf"] == "A0/3 A1/3 A2/3\n"


@pytest.mark.parametrize("uses_results", [False, True])
def test_reproduce_leaves_absent_inputs_out_and_names_a_skip(pipeline, cluster, results, tmp_path, uses_results):
    if uses_results:
        pipeline.run()
    options = ["--results", results] * uses_results
    script = cluster.run("reproduce", pipeline.path, "call", "--directory", tmp_path / "call", *options).stdout.strip()
    subprocess.run([script], check=True)
    assert (Path(script).parent / "work/out/vcf").read_text() == "A0/2 A1/2\n"

    refusal = cluster.run("reproduce", pipeline.path, "align/B/0", "--directory", tmp_path / "b", *options, exit_code=1)
    assert "task align/B/0 is skipped, because its input split/B/0.fq is absent" in refusal.stderr
