"""Two live jobs of one results directory do not make their results from different runs of a task."""

import pytest
from harness import make_wait_command, read_tree, wait_until

RANDOM_COMMAND = "date +%s%N > out/o"


def write_job(cluster, gate, split_keys=f'command = "{RANDOM_COMMAND}"', arrays=("train", "test")):
    """`train` waits for `gate`."""
    lines = [f'tasks.split = {{ outputs = "o", {split_keys} }}']
    for array in arrays:
        command = (make_wait_command(gate) + "; " if array == "train" else "") + "cp in/split/o out"
        lines.append(
            f"tasks.{array} = {{ inputs = 'split/o', outputs = 'o', results = 'o', command = '''{command}''' }}"
        )
    lines.append('tasks.other = { outputs = "o", results = "o", command = "touch out/o" }' * ("test" in arrays))
    return cluster.write_job("\n".join(lines))


@pytest.mark.parametrize("options", [[], ["--resume"]])
@pytest.mark.parametrize("is_first_job_complete", [False, True])
def test_job_that_shares_an_ancestor_with_a_live_job_is_refused(
    cluster, results, tmp_path, options, is_first_job_complete
):
    gate = tmp_path / "gate"
    if is_first_job_complete:
        cluster.run("submit", write_job(cluster, gate, arrays=["train"]), "--results", results)
    else:
        cluster.run("submit", write_job(cluster, gate), "--results", results, "--only=train")
    command = ["run", write_job(cluster, gate), "--results", results, *options]
    stderr = cluster.run(*command, "--only=test", exit_code=2).stderr
    assert "job 1 has not ended" in stderr and "task split" in stderr
    cluster.run(*command, "--only=other")
    gate.touch()
    cluster.run("collect", 1, "--results", results)
    assert sorted(read_tree(results)) == ["other/o", "train/o"]


def test_ancestor_is_free_again_after_a_cancel(cluster, results, tmp_path):
    job = write_job(cluster, tmp_path / "gate")
    cluster.run("submit", job, "--results", results, "--only=train")
    cluster.run("cancel", 1)
    cluster.run("run", job, "--results", results, "--only=test")
    assert list(read_tree(results)) == ["test/o"]


@pytest.mark.parametrize(
    ("split_keys", "earlier_array"),
    [
        (f'command = "{RANDOM_COMMAND}", rerun = "equivalent"', "other"),
        (f'command = "{RANDOM_COMMAND}", results = "o"', "split"),
        ('command = "echo 1 > out/o"', "validate"),
    ],
)
def test_jobs_that_cannot_mix_runs_are_concurrent(cluster, results, tmp_path, split_keys, earlier_array):
    gate = tmp_path / "gate"
    arguments = [write_job(cluster, gate, split_keys, ["train", "test", "validate"]), "--results", results, "--resume"]
    cluster.run("run", *arguments, "--only", earlier_array)
    cluster.run("submit", *arguments, "--only=train")
    cluster.run("run", *arguments, "--only=test")
    gate.touch()
    cluster.run("collect", 2, "--results", results)
    files = read_tree(results)
    assert (files["train/o"] == files["test/o"]) == ("equivalent" not in split_keys)


@pytest.mark.parametrize("options", [[], ["--resume"]])
def test_result_of_a_live_job_is_read_only_after_that_job_has_ended(cluster, results, tmp_path, options):
    gate = tmp_path / "gate"
    arguments = [write_job(cluster, gate, f'command = "{RANDOM_COMMAND}", results = "o"'), "--results", results]
    cluster.run("submit", *arguments, "--only=split", "--only=train")
    manifest = results / ".handoff/manifest"
    wait_until(lambda: manifest.exists() and "split/o" in manifest.read_text(), "split/o is recorded")
    assert "job 1 has not ended" in cluster.run("run", *arguments, *options, "--only=test", exit_code=2).stderr
    cluster.run("run", *arguments, *options, "--only=other")
    gate.touch()
    cluster.run("collect", 1, "--results", results)
    cluster.run("run", *arguments, *options, "--only=test")
    files = read_tree(results)
    assert files["split/o"] == files["train/o"] == files["test/o"]


@pytest.mark.parametrize("options", [[], ["--resume"]])
def test_complete_job_is_refused_beside_a_live_selection(cluster, results, tmp_path, options):
    arguments = [write_job(cluster, tmp_path / "gate"), "--results", results]
    cluster.run("submit", *arguments, "--only=train")
    assert "belongs to job 1" in cluster.run("run", *arguments, *options, exit_code=2).stderr
    cluster.run("cancel", 1)
