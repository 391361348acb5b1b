"""Which tasks a named result outdates."""

import resource

import pytest
from test_resume_lineage import make_task, resume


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
