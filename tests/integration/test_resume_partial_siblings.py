"""In a resume, no task reads a kept complete result together with a new output that lacks one of its samples."""

import pytest
from harness import read_tree
from test_resume_lineage import make_copy, make_task, resume


def make_gather(name, sources, **keys):
    return make_task(name, "cat in/*/x > out/x", optional_inputs=[f"{source}/x" for source in sources], **keys)


def make_samples(directory, names):
    """A task fails if the file with its name is missing. The path is relative, so that no resume compares it."""
    for name in names:
        (directory / name).write_text(f"{name}\n")
    return [make_task(name, f"(cd {directory}; cat {name}) > out/x", is_result=False) for name in names]


@pytest.mark.parametrize("is_indirect", [False, True])
def test_report_waits_for_the_sample_that_a_kept_result_has(cluster, results, tmp_path, is_indirect):
    tasks = make_samples(tmp_path, "ab") + [make_copy(f"sort-{name}", f"{name}/x", is_result=False) for name in "ab"]
    tasks += [
        make_gather("counts", "ab"),
        make_gather("depths", ["sort-a", "sort-b"] if is_indirect else "ab"),
        make_task("report", "paste in/counts/x in/depths/x > out/x", ["counts/x", "depths/x"]),
    ]
    job = cluster.write_job(tasks)
    resume(cluster, job, results)
    expected_tree = read_tree(results)
    for path in (tmp_path / "a", results / "depths/x", results / "report/x"):
        path.unlink()
    resume(cluster, job, results, exit_code=1)
    assert read_tree(results) == {"counts/x": "a\nb\n"}
    (tmp_path / "a").write_text("a\n")
    resume(cluster, job, results)
    assert read_tree(results) == expected_tree


def test_report_waits_for_a_sample_that_no_kept_result_has(cluster, results, tmp_path):
    tasks = [*make_samples(tmp_path, "abc"), make_gather("counts", "ab")]
    resume(cluster, cluster.write_job(tasks), results)
    (tmp_path / "c").unlink()
    tasks += [
        make_gather("depths", "abc"),
        make_task("report", "paste in/counts/x in/depths/x > out/x", ["counts/x", "depths/x"]),
    ]
    resume(cluster, cluster.write_job(tasks), results, exit_code=1)
    assert read_tree(results) == {"counts/x": "a\nb\n"}


@pytest.mark.parametrize("kept_samples", ["a", "ab"])
def test_reader_of_a_complete_batch_requires_the_inputs_of_another_batch(cluster, results, kept_samples):
    def make_batch(name, samples):
        commands = {sample: f"[ {sample} != d ] && echo {sample} > out/x" for sample in samples}
        tasks = [make_task(sample, command, ["index/x"], is_result=False) for sample, command in commands.items()]
        return [*tasks, make_gather(name, samples)]

    tasks = [make_task("index", "echo index > out/x", is_result=False), *make_batch("first", kept_samples)]
    resume(cluster, cluster.write_job(tasks), results)
    tasks += [*make_batch("second", "cd"), make_task("report", "cat in/*/x > out/x", ["first/x", "second/x"])]
    resume(cluster, cluster.write_job(tasks), results, exit_code=1)
    assert list(read_tree(results)) == ["first/x"]


def test_report_waits_for_a_sample_whose_earlier_step_fails(cluster, results, tmp_path):
    tasks = make_samples(tmp_path, "ab")
    for step in ("count", "sort"):
        tasks += [make_copy(f"{step}-{name}", f"{name}/x", is_result=False) for name in "ab"]
    tasks.append(make_gather("counts", ["count-a", "count-b"]))
    resume(cluster, cluster.write_job(tasks), results)
    (tmp_path / "a").unlink()
    tasks += [
        make_gather("depths", ["sort-a", "sort-b"]),
        make_task("report", "paste in/counts/x in/depths/x > out/x", ["counts/x", "depths/x"]),
    ]
    resume(cluster, cluster.write_job(tasks), results, exit_code=1)
    assert read_tree(results) == {"counts/x": "a\nb\n"}


@pytest.mark.parametrize(
    ("required_sources", "optional_sources"),
    [(["1b"], ["1a"]), ([], ["1a", "1b", "2a", "2b"])],
    ids=["one-optional-input", "two-steps-per-sample"],
)
def test_report_waits_whatever_the_kept_result_gathers(cluster, results, tmp_path, required_sources, optional_sources):
    tasks = make_samples(tmp_path, "ab")
    tasks += [make_copy(step + name, f"{name}/x", is_result=False) for step in "123" for name in "ab"]
    tasks += [
        make_gather("counts", optional_sources, inputs=[f"{source}/x" for source in required_sources]),
        make_gather("depths", ["3a", "3b"]),
        make_task("report", "paste in/counts/x in/depths/x > out/x", ["counts/x", "depths/x"]),
    ]
    job = cluster.write_job(tasks)
    resume(cluster, job, results)
    for path in (tmp_path / "a", results / "depths/x", results / "report/x"):
        path.unlink()
    resume(cluster, job, results, exit_code=1)
    assert list(read_tree(results)) == ["counts/x"]


@pytest.mark.parametrize("is_indirect", [False, True])
def test_task_that_fails_to_reproduce_is_no_absent_input(cluster, results, is_indirect):
    def write_cohort(samples):
        tasks = []
        for name in samples:
            command = f"echo $HANDOFF_JOB_ID > out/cram; echo {name} > out/x"
            tasks.append(make_task(name, command, is_result=False, outputs=["cram", "x"]))
            tasks += [make_copy(f"qc-{name}", f"{name}/cram"), make_copy(f"call-{name}", f"{name}/x", is_result=False)]
        sources = [f"call-{name}" for name in samples] if is_indirect else samples
        return cluster.write_job([*tasks, make_gather("joint", sources)])

    resume(cluster, write_cohort("abc"), results)
    assert "its outputs differ" in resume(cluster, write_cohort("abcd"), results, exit_code=1)
    assert read_tree(results)["joint/x"].split() == list("abc")
    # The new sample has a current result by now, and is not yet known to vary.
    assert "task d failed" in resume(cluster, write_cohort("abcd"), results, exit_code=1)
    assert read_tree(results)["joint/x"].split() == list("abc")
    resume(cluster, write_cohort("abcd"), results)
    assert read_tree(results)["joint/x"].split() == list("abcd")


def test_second_resume_knows_that_the_step_of_an_added_sample_varies(cluster, results):
    def write_cohort(samples):
        return cluster.write_job(f"""
            axes.sample = {list(samples)}
            [tasks.align]
            for = "sample"
            outputs = ["cram", "gvcf"]
            command = "echo $HANDOFF_JOB_ID > out/cram; echo $sample > out/gvcf"
            [tasks.qc]
            for = "sample"
            inputs = "align/cram"
            outputs = "x"
            results = "x"
            command = "cp in/align/cram out/x"
            [tasks.joint]
            optional_inputs = "align/gvcf"
            outputs = "x"
            results = "x"
            command = "cat in/align/*/gvcf > out/x"
        """)

    resume(cluster, write_cohort("ab"), results)
    assert "Run with --resume again" in resume(cluster, write_cohort("abc"), results, exit_code=1)
    resume(cluster, write_cohort("abc"), results)
    assert read_tree(results) == {"joint/x": "a\nb\nc\n", "qc/a/x": "3\n", "qc/b/x": "3\n", "qc/c/x": "3\n"}
    resume(cluster, write_cohort("abcd"), results)
    resume(cluster, write_cohort("abcde"), results)
    assert read_tree(results)["joint/x"].split() == list("abcde")
