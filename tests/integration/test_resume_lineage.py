"""A result or a check is current only against the bytes that its job has read."""

import contextlib
import os
import random
import re
import shutil
import signal

import pytest
from harness import TIMEOUT_SECONDS, make_wait_command, read_tree, wait_until

FIRST_SEED = int(os.environ.get("HANDOFF_RESUME_SEED", 0))
SEED_COUNT = int(os.environ.get("HANDOFF_RESUME_SEED_COUNT", 4))
NONCE = "$HANDOFF_JOB_ID.$HANDOFF_ATTEMPT"
SHORT_LEASE = ["--lease", "2s"]


def make_task(name, command, inputs=(), is_result=True, **keys):
    outputs = {"outputs": ["x"], "results": ["x"] if is_result else []} if "out/x" in command else {}
    return {"name": name, "array": name, "command": command, "inputs": list(inputs), "retries": 0, **outputs, **keys}


def make_split(**keys):
    return make_task("split", f"echo {NONCE} > out/x", **keys)


def make_copy(name, source="split/x", prefix="true", **keys):
    return make_task(name, f"{prefix}; cat in/{source} > out/x", [source], **keys)


@pytest.fixture
def gate(tmp_path):
    return tmp_path / "gate"


def resume(cluster, job, results, *arguments, **options):
    return cluster.run("run", job, "--results", results, "--resume", *arguments, **options).stderr


@contextlib.contextmanager
def move_results_away(results, names):
    """Lets a job with --only outdate the results of the tasks with these `names`."""
    moved_paths = {results / name: results.with_name(f"moved-{name}") for name in names if (results / name).exists()}
    for path, moved_path in moved_paths.items():
        path.rename(moved_path)
    yield
    for path, moved_path in moved_paths.items():
        moved_path.rename(path)


def check_nothing_remains(cluster, job, results):
    assert cluster.run("run", job, "--results", results, "--resume", "--dry-run").stdout == ""


def wait_for_deliveries(cluster, job_id, count):
    wait_until(lambda: [job["delivered_result_count"] for job in cluster.get_json("jobs")][job_id - 1 :] == [count])


def replace_only_worker(cluster):
    (worker,) = cluster.workers.values()
    worker.kill()
    cluster.start_worker(cpus=4)


def test_check_runs_again_on_the_bytes_of_a_later_job(cluster, results):
    check = make_task("check", "grep -qx 1.1 in/split/x", ["split/x"])
    job = cluster.write_job([make_split(is_result=False), check, make_copy("call", prefix="[ $HANDOFF_JOB_ID != 1 ]")])
    resume(cluster, job, results, exit_code=1)
    resume(cluster, job, results, "--only", "call")
    assert "task check failed" in resume(cluster, job, results, exit_code=1)


def test_failed_check_is_not_approved_by_a_run_of_the_check_alone(cluster, results):
    check = make_task("check", "grep -qvx 1.1 in/split/x", ["split/x"])
    job = cluster.write_job([make_split(is_result=False), check, make_copy("call")])
    resume(cluster, job, results, exit_code=1)
    with move_results_away(results, ["call"]):
        resume(cluster, job, results, "--only", "check")
    resume(cluster, job, results)
    assert read_tree(results) == {"call/x": "3.1\n"}


def test_only_warns_about_outdated_results_that_have_appeared_since_its_submit(cluster, results, gate):
    job = cluster.write_job(
        [make_split(is_result=False), make_copy("train"), make_copy("test", prefix=make_wait_command(gate))]
    )
    resume(cluster, job, results, "--only", "train")
    with move_results_away(results, ["train"]):
        client = cluster.spawn("run", "run", job, "--results", results, "--resume", "--only", "test")
        wait_until(lambda: len(cluster.get_json("jobs")) == 2)
    gate.touch()
    assert client.wait(TIMEOUT_SECONDS) == 0
    assert "warning: results of train are outdated, because" in cluster.read_log("run")
    assert "run --resume without --only" in cluster.read_log("run")
    resume(cluster, job, results)
    assert read_tree(results) == {"train/x": "3.1\n", "test/x": "3.1\n"}
    assert "warning" not in resume(cluster, job, results, "--only", "test")


def test_check_of_rolled_back_bytes_is_not_recorded(start_cluster, results, gate):
    cluster = start_cluster(worker_count=1, cpus=4, scheduler_arguments=SHORT_LEASE)
    job = cluster.write_job(
        [
            make_task("split", f"if [ {NONCE} = 1.1 ]; then echo good; else echo bad; fi > out/x"),
            make_copy("stats", prefix=f"grep good in/split/x || {make_wait_command(gate)}", is_result=False),
            make_task("check", "grep good in/stats/x", ["stats/x"]),
            make_copy("call", prefix=f"grep bad in/split/x || {make_wait_command(gate)}"),
        ]
    )
    client = cluster.spawn("run", "run", job, "--results", results)
    wait_for_deliveries(cluster, 1, 1)
    cluster.wait_for_task(1, "check", "finished")
    replace_only_worker(cluster)
    wait_until(lambda: read_tree(results) == {"split/x": "bad\n", "call/x": "bad\n"})
    cluster.run("cancel", 1)
    assert client.wait(TIMEOUT_SECONDS) == 1
    gate.touch()
    assert "task check failed" in resume(cluster, job, results, exit_code=1)


@pytest.mark.parametrize("command", ["collect", "resume"])
def test_checks_of_an_ended_job_are_recorded_after_a_restart(cluster, results, gate, command):
    check = make_task("check", make_wait_command(gate), ["split/x"])
    job = cluster.write_job([make_split(), check])
    client = cluster.spawn("run", "run", job, "--results", results)
    wait_for_deliveries(cluster, 1, 1)
    client.kill()
    gate.touch()
    cluster.run("wait", 1)
    cluster.kill_scheduler()
    cluster.start_scheduler()
    if command == "collect":
        cluster.run("collect", 1, "--results", results)
    else:
        assert " and 0 remain" in resume(cluster, job, results)
    check_nothing_remains(cluster, job, results)


def test_collect_into_another_directory_records_nothing(cluster, results, tmp_path):
    job = cluster.write_job([make_split(), make_task("check", "grep -qvx 1.1 in/split/x", ["split/x"])])
    resume(cluster, job, results, exit_code=1)
    resume(cluster, job, tmp_path / "second")
    cluster.run("collect", 2, "--results", results, exit_code=1)
    assert "task check failed" in resume(cluster, job, results, exit_code=1)


@pytest.mark.parametrize("options", [[], ["--only", "align"]])
def test_reader_of_a_log_follows_its_task(cluster, results, options):
    align = make_task("align", f"echo bam > out/x; echo {NONCE} >&2", keep_logs=True)
    job = cluster.write_job([align, make_copy("report", "align/stderr.log")])
    for _ in range(2):
        with move_results_away(results, ["report"] if options else []):
            resume(cluster, job, results, *options)
        resume(cluster, job, results)
        assert read_tree(results)["report/x"] == read_tree(results)["align/stderr.log"]
        check_nothing_remains(cluster, job, results)
        (results / "align/x").unlink()


def test_result_of_a_replaced_kept_result_is_outdated(cluster, results, gate):
    job = cluster.write_job([make_split(), make_copy("test", prefix=make_wait_command(gate))])
    resume(cluster, job, results, "--only", "split")
    client = cluster.spawn("run", "run", job, "--results", results, "--resume", "--only", "test")
    wait_until(lambda: sum(job["task_counts"]["running"] for job in cluster.get_json("jobs")))
    (results / "split/x").unlink()
    assert "job 2 has not ended" in cluster.run("run", job, "--results", results, "--only=split", exit_code=2).stderr
    cluster.run("run", cluster.write_job([make_split()]), "--results", results)
    gate.touch()
    assert client.wait(TIMEOUT_SECONDS) == 1
    resume(cluster, job, results)
    assert read_tree(results) == {"split/x": "3.1\n", "test/x": "3.1\n"}


def test_result_that_moved_to_another_directory_is_outdated_by_its_ancestor(cluster, results, gate, tmp_path):
    job = cluster.write_job([make_split(), make_copy("test", prefix=make_wait_command(gate))])
    resume(cluster, job, tmp_path / "lost", "--only", "split")
    client = cluster.spawn("run", "run", job, "--results", tmp_path / "lost", "--resume")
    wait_until(lambda: sum(job["task_counts"]["running"] for job in cluster.get_json("jobs")))
    client.kill()
    client.wait()
    shutil.rmtree(tmp_path / "lost")
    gate.touch()
    cluster.run("collect", 2, "--results", results, "--overwrite", exit_code=1)
    with move_results_away(results, ["test"]):
        resume(cluster, job, results, "--only", "split")
    resume(cluster, job, results)
    assert read_tree(results) == {"split/x": "3.1\n", "test/x": "3.1\n"}


def test_unrelated_resume_outdates_nothing(cluster, results, gate):
    job = cluster.write_job([make_split(is_result=False), make_copy("a", prefix=make_wait_command(gate))])
    gate.touch()
    resume(cluster, job, results)
    (results / "a/x").unlink()
    gate.unlink()
    client = cluster.spawn("run", "run", job, "--results", results, "--resume")
    wait_until(lambda: "submitted job 2" in cluster.read_log("run"))
    resume(cluster, cluster.write_job([make_task("other", "echo > out/x")]), results)
    gate.touch()
    assert client.wait(TIMEOUT_SECONDS) == 0
    check_nothing_remains(cluster, job, results)


def test_unreproduced_task_is_recorded_once_even_without_a_collector(cluster, results, gate):
    split = make_task("split", f"{make_wait_command(gate)}; echo {NONCE} > out/x", is_result=False)
    job = cluster.write_job([split, make_copy("a"), make_copy("b")])
    gate.touch()
    resume(cluster, job, results)
    (results / "a/x").unlink()
    gate.unlink()
    client = cluster.spawn("run", "run", job, "--results", results, "--resume")
    wait_until(lambda: "submitted job 2" in cluster.read_log("run"))
    client.kill()
    gate.touch()
    cluster.run("wait", 2, exit_code=1)
    resume(cluster, job, results)
    assert read_tree(results) == {"a/x": "3.1\n", "b/x": "3.1\n"}
    cluster.run("collect", 2, "--results", results, exit_code=1)
    check_nothing_remains(cluster, job, results)


def test_rerun_that_changes_only_a_log_leaves_the_finished_job_current(start_cluster, results, gate):
    cluster = start_cluster(worker_count=1, cpus=4, scheduler_arguments=SHORT_LEASE)
    align = make_task("align", f"echo bam > out/x; echo {NONCE} >&2", keep_logs=True)
    job = cluster.write_job([align, make_copy("call", "align/x", make_wait_command(gate))])
    client = cluster.spawn("run", "run", job, "--results", results)
    wait_for_deliveries(cluster, 1, 3)
    replace_only_worker(cluster)
    wait_until(lambda: read_tree(results)["align/stderr.log"] == "1.2\n")
    gate.touch()
    assert client.wait(TIMEOUT_SECONDS) == 0
    check_nothing_remains(cluster, job, results)


def test_restored_directory_with_a_superseded_result_is_reported(start_cluster, results, gate, tmp_path):
    cluster = start_cluster(worker_count=1, cpus=4, scheduler_arguments=SHORT_LEASE)
    late = make_copy("late", prefix=make_wait_command(gate))
    job = cluster.write_job([make_split(is_result=False), make_copy("early"), late])
    client = cluster.spawn("run", "run", job, "--results", results)
    wait_for_deliveries(cluster, 1, 1)
    shutil.copytree(results, tmp_path / "backup")
    replace_only_worker(cluster)
    wait_until(lambda: read_tree(results) == {"early/x": "1.2\n"})
    wait_for_deliveries(cluster, 1, 1)
    client.send_signal(signal.SIGINT)
    client.wait(TIMEOUT_SECONDS)
    shutil.rmtree(results)
    (tmp_path / "backup").rename(results)
    gate.touch()
    assert "restored from a backup" in cluster.run("collect", 1, "--results", results, exit_code=1).stderr
    resume(cluster, job, results)
    assert read_tree(results) == {"early/x": "2.1\n", "late/x": "2.1\n"}


@pytest.mark.parametrize("is_link", [False, True])
def test_result_that_is_replaced_by_an_older_file_is_reported(cluster, results, gate, tmp_path, is_link):
    resume(cluster, cluster.write_job([make_split()]), results)
    backup = (results / "split").rename(tmp_path / "backup")
    if is_link:
        (results / "split").mkdir()
        (results / "split/x").symlink_to(backup / "x")
    split = make_split() if is_link else make_split(env={"VERSION": "2"})
    job = cluster.write_job([split, make_task("late", make_wait_command(gate))])
    client = cluster.spawn("run", "run", job, "--results", results, "--resume")
    wait_for_deliveries(cluster, 2, 0 if is_link else 1)
    if is_link:
        (backup / "x").unlink()
    else:
        shutil.rmtree(results / "split")
        backup.rename(results / "split")
    gate.touch()
    assert client.wait(TIMEOUT_SECONDS) == 1
    assert "were deleted or modified" in cluster.read_log("run")


def test_results_directory_inside_a_directory_result_is_never_replaced(cluster, results, gate):
    site = make_task("site", f"mkdir out/x; echo {NONCE} > out/x/index")
    job = cluster.write_job([site])
    resume(cluster, job, results)
    nested_job = cluster.write_job([make_task("t", f"{make_wait_command(gate)}; echo a > out/x")])
    client = cluster.spawn("run", "run", nested_job, "--results", results / "site/x/nested")
    wait_until(lambda: "submitted job 2" in cluster.read_log("run"))
    assert "results directory of another job" in resume(cluster, job, results, exit_code=2)
    gate.touch()
    assert client.wait(TIMEOUT_SECONDS) == 0
    assert "results directory of another job" in resume(cluster, job, results, exit_code=1)
    assert read_tree(results / "site/x/nested") == {"t/x": "a\n"}


class RandomPipeline:
    """Each output and log lists the executions that it descends from. Each check saves the list that it has read."""

    TASK_COUNT = 6
    CHECK_COUNT = 2

    def __init__(self, generator, directory):
        self.directory = directory
        self.versions = [0] * self.TASK_COUNT
        self.tasks = []
        sources = []
        for index in range(self.TASK_COUNT + self.CHECK_COUNT):
            name = f"t{index}"
            inputs = generator.sample(sources, min(len(sources), generator.randint(1, 2)))
            start = f"test ! -e {directory}/fail-{name}; "
            read_inputs = "find -L in -type f -exec cat {} +"
            if index >= self.TASK_COUNT:
                self.tasks.append(make_task(name, f"{start}{read_inputs} > {directory}/checked-{name}", inputs))
                continue
            nonce = NONCE if generator.random() < 0.3 else "0"
            command = f"{start}(echo {name} $VERSION {nonce}; {read_inputs}) | sort -u > out/x"
            keeps_logs = generator.random() < 0.3
            if keeps_logs:
                command += f"; (cat out/x; echo log-{name} - {NONCE}) >&2"
            self.tasks.append(make_task(name, command, inputs, generator.random() < 0.5, keep_logs=keeps_logs))
            sources += [f"{name}/x", f"{name}/stderr.log"] if keeps_logs else [f"{name}/x"]
        read_tasks = {source.split("/")[0] for task in self.tasks for source in task["inputs"]}
        self.selectable_names = [
            task["name"] for task in self.tasks if task.get("results") or task["name"] not in read_tasks
        ]

    def format_job(self, is_held):
        versions = [*self.versions, *[0] * self.CHECK_COUNT]
        tasks = [{**task, "env": {"VERSION": str(version)}} for task, version in zip(self.tasks, versions, strict=True)]
        return [{"name": "job", **({"hold_on_failure": "1h"} if is_held else {}), "priority": 0}, *tasks]

    def check_lineage(self, results):
        texts = [*read_tree(results).values(), *(path.read_text() for path in self.directory.glob("checked-*"))]
        executions = {tuple(line.split()) for text in texts for line in text.splitlines()}
        assert len(list(self.directory.glob("checked-*"))) == self.CHECK_COUNT
        assert all(version in ("-", str(self.versions[int(name[-1])])) for name, version, _ in executions), executions
        assert len({name for name, _, _ in executions}) == len(executions), sorted(executions)


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT))
def test_results_logs_and_checks_of_a_finished_resume_have_one_lineage(cluster, results, seed):
    generator = random.Random(seed)
    pipeline = RandomPipeline(generator, cluster.directory)
    for _ in range(12):
        if generator.random() < 0.2:
            pipeline.versions[generator.randrange(pipeline.TASK_COUNT)] += 1
        for path in sorted(results.glob("t*/*")):
            if generator.random() < 0.15:
                path.unlink()
        job = cluster.write_job(pipeline.format_job(is_held=seed % 2 == 1))
        options = ["--only", generator.choice(pipeline.selectable_names)] if generator.random() < 0.4 else []
        if generator.random() < 0.4:
            marker = cluster.directory / f"fail-t{generator.randrange(len(pipeline.tasks))}"
            marker.touch()
            resume(cluster, job, results, *options, exit_code=None)
            marker.unlink()
            continue
        # Each failure reveals at least one nondeterministic task.
        for _ in range(pipeline.TASK_COUNT + 1):
            arguments = ["run", job, "--results", results, "--resume", *options]
            process = cluster.run(*arguments, exit_code=None)
            if names := re.findall(r"--only=(\w+)", process.stderr):
                with move_results_away(results, names):
                    process = cluster.run(*arguments, exit_code=None)
            if process.returncode == 0:
                break
            assert "its outputs differ" in process.stderr
        assert process.returncode == 0
        if not options:
            pipeline.check_lineage(results)
            check_nothing_remains(cluster, job, results)
