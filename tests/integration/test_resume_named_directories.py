"""Which modified results a path with an expansion protects, and which tasks a named result outdates."""

import resource

import pytest
from harness import read_tree
from test_resume_lineage import make_task, resume


def deliver_and_modify(cluster, results, pattern, output="x"):
    """Returns a job whose step `check` names `pattern` in `results`, after it has modified the result of `align`."""
    align = make_task("align", f"echo bam > out/{output}", outputs=[output], results=[output])
    job = cluster.write_job([align, make_task("check", f"sample=S1; echo ok > out/x; true {results}/{pattern}")])
    resume(cluster, job, results)
    (results / "align" / output).write_text("modified\n")
    return job


def check_refusal(cluster, job, results, name):
    message = resume(cluster, job, results, exit_code=2)
    assert "has been modified" in message
    assert "delete that result" in message
    assert read_tree(results)[name] == "modified\n"


# A command can derive any name from one with another extension, as in ${index%.bai}.bam.
@pytest.mark.parametrize(
    "pattern", ["$sample", "$sample.bam", "align/*.bam", "align/*.bai", "align/{x.log,x.bam}", "$sample/x.bam"]
)
def test_path_that_may_name_a_modified_result_protects_it(cluster, results, pattern):
    job = deliver_and_modify(cluster, results, pattern, "x.bam")
    check_refusal(cluster, job, results, "align/x.bam")
    (results / "align/x.bam").unlink()
    resume(cluster, job, results)
    assert read_tree(results)["align/x.bam"] == "bam\n"


def test_link_with_the_extension_protects_a_modified_result(cluster, results):
    job = deliver_and_modify(cluster, results, "$sample.log")
    (results / "S1.log").symlink_to("align/x")
    check_refusal(cluster, job, results, "align/x")


def write_gather_job(cluster, results, sample_count, has_unrelated_reader=False):
    """Every task has the path of the report in `env`. `reader` is neither its ancestor nor its descendant."""

    def make_step(name, inputs=(), is_result=False):
        environment = {"REPORT": f"{results}/report/x"}
        return make_task(name, "echo 1 > out/x", inputs, is_result, env=environment, array=name.rstrip("0123456789"))

    tasks = [make_step(f"align{index}") for index in range(sample_count)]
    tasks.append(make_step("merge", [f"align{index}/x" for index in range(sample_count)]))
    tasks += [make_step(f"call{index}", ["merge/x"]) for index in range(sample_count)]
    if has_unrelated_reader:
        tasks.append(make_step("reader", ["merge/x"], is_result=True))
    tasks.append(make_step("report", [f"call{index}/x" for index in range(sample_count)], is_result=True))
    return cluster.write_job(tasks)


@pytest.mark.parametrize("has_unrelated_reader", [False, True])
def test_delivery_is_no_change_for_many_ancestors(cluster, results, has_unrelated_reader):
    """The ancestors are enough for the client to replace its searches with a bitmap."""
    job = write_gather_job(cluster, results, 20, has_unrelated_reader)
    resume(cluster, job, results)
    message = resume(cluster, job, results, exit_code=2 if has_unrelated_reader else 0)
    assert ("--rerun-env" in message) == has_unrelated_reader


def test_dry_run_with_a_named_result_does_not_take_quadratic_time(cluster, results):
    def measure_cpu_seconds():
        job = write_gather_job(cluster, results, 20_000)
        start = resource.getrusage(resource.RUSAGE_CHILDREN)
        resume(cluster, job, results, "--dry-run")
        end = resource.getrusage(resource.RUSAGE_CHILDREN)
        return end.ru_utime + end.ru_stime - start.ru_utime - start.ru_stime

    seconds_without_result = measure_cpu_seconds()
    resume(cluster, write_gather_job(cluster, results, 1), results)
    assert measure_cpu_seconds() < 8 * seconds_without_result


@pytest.mark.parametrize("has_unrelated_reader", [False, True])
def test_only_descendants_may_name_an_outdated_result_in_a_large_graph(cluster, results, has_unrelated_reader):
    resume(cluster, cluster.write_job([make_task("index", "echo 1 > out/x")]), results)
    command = f"true {results}/index/x; echo 1 > out/x"
    tasks = [make_task("index", "echo 2 > out/x")]
    tasks += [make_task(f"call{index}", command, ["index/x"]) for index in range(20)]
    if has_unrelated_reader:
        tasks += [make_task("first", "echo 1 > out/x"), make_task("reader", command, ["first/x"])]
    resume(cluster, cluster.write_job(tasks), results, exit_code=2 if has_unrelated_reader else 0)
    assert read_tree(results)["index/x"] == ("1\n" if has_unrelated_reader else "2\n")
