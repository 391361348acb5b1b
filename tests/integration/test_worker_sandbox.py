"""What a task sees, and what it can do to its inputs and outputs."""

import re

import pytest
from harness import make_wait_command, read_tree


def make_task(name, command, **keys):
    """Returns a task whose only output, x, is a result."""
    return {"name": name, "command": command, "outputs": ["x"], "results": ["x"], "retries": 0, **keys}


def make_producer(command):
    return {"name": "p", "command": command, "outputs": ["x"]}


@pytest.fixture
def run_job(start_cluster, results):
    """Runs tasks on one worker, and returns the text of each task's result."""

    def run(*tasks, cpus=2, worker_arguments=()):
        cluster = start_cluster(worker_count=1, cpus=cpus, worker_arguments=worker_arguments)
        cluster.run("run", cluster.write_job(list(tasks)), "--results", results)
        return {path.removesuffix("/x"): text for path, text in read_tree(results).items()}

    return run


def test_task_inherits_no_descriptor_signal_state_or_access_file(run_job):
    outputs = run_job(
        make_task("descriptors", "exec ls /proc/self/fd > out/x"),
        make_task("signals", "grep SigBlk /proc/self/status > out/x; (yes || echo $? >> out/x) | true"),
        make_task("environment", "echo ${HANDOFF_ACCESS-unset} $HANDOFF_WORKER $HANDOFF_ATTEMPT $HANDOFF_CPUS > out/x"),
    )
    assert outputs["descriptors"].split() == ["0", "1", "2", "3"]  # ls has the directory open.
    assert outputs["signals"].split() == ["SigBlk:", "0" * 16, "141"]
    assert outputs["environment"] == "unset worker-0 1 1\n"


def test_path_lists_keep_declared_order(run_job):
    producer = {"name": "p", "command": "touch out/2 out/10 out/a/b", "outputs": ["2", "10", "a/b"]}
    consumer = make_task("c", 'cut -f1 "$HANDOFF_INPUTS" "$HANDOFF_OUTPUTS" > out/x', inputs=["p/*"])
    assert run_job(producer, consumer)["c"].split() == ["in/p/2", "in/p/10", "in/p/a/b", "out/x"]


def test_sandbox_holds_nothing_of_earlier_attempts(run_job):
    changes = [
        "mkdir -p out/a/b tmp; touch .hidden in/y ../z",
        "chmod 500 in",
        "rm -r in; ln -s out in",
        "echo text",
    ] * 3
    listing = "listing=$(find . -mindepth 1 -perm -700 | LC_ALL=C sort; find . -type f -not -name x; cat ../stdout)"
    tasks = [make_task("t0", "touch out/x")] + [
        make_task(f"t{index + 1}", f'{listing}; echo "$listing" > out/x; {change}', inputs=[f"t{index}/x"])
        for index, change in enumerate(changes)
    ]
    outputs = run_job(*tasks, cpus=1)
    for index in range(len(changes)):
        temporary_directory, *other_paths = outputs[f"t{index + 1}"].split()
        assert re.fullmatch(r"\./\.tmp\d+", temporary_directory)
        assert other_paths == ["./in", f"./in/t{index}", f"./in/t{index}/x", "./out"]


def test_input_is_executable(run_job):
    producer = make_producer("printf '#!/bin/sh\\necho ran > out/x' > out/x")
    assert run_job(producer, make_task("c", ["in/p/x"], inputs=["p/x"])) == {"c": "ran\n"}


@pytest.mark.parametrize("size", [100, 1_000_000])
@pytest.mark.parametrize("write", ["echo >> in/p/x", "truncate -s 1 in/p/x", "chmod 0 in/p/x"])
def test_write_to_input_reaches_no_other_consumer(run_job, tmp_path, size, write):
    read = (
        f"touch {tmp_path}/reading; {make_wait_command(tmp_path / 'written')}; chmod +r in/p/x; wc -c < in/p/x > out/x"
    )
    outputs = run_job(
        make_producer(f"head -c {size} /dev/zero > out/x"),
        make_task("reader", read, inputs=["p/x"]),
        make_task(
            "writer",
            f"{make_wait_command(tmp_path / 'reading')}; {write}; touch out/x {tmp_path}/written",
            inputs=["p/x"],
        ),
        make_task("later", "wc -c < in/p/x > out/x", inputs=["p/x", "writer/x"]),
    )
    assert outputs == {"reader": f"{size}\n", "writer": "", "later": f"{size}\n"}


@pytest.mark.parametrize("command", ["mv in/p/x out/x", "ln in/p/x out/x", "ln -s ../in/p/x out/x"])
def test_input_can_become_output(run_job, command):
    later = make_task("later", "cat in/c/x in/p/x > out/x", inputs=["c/x", "p/x"])
    outputs = run_job(make_producer("echo a > out/x"), make_task("c", command, inputs=["p/x"]), later)
    assert outputs == {"c": "a\n", "later": "a\na\n"}


def test_outputs_can_link_to_inputs_and_to_each_other(run_job):
    command = "echo b > out/file; ln -s file out/link; mkdir out/d; ln -s ../file ../../in/p/x out/d"
    linker = {"name": "l", "command": command, "inputs": ["p/x"], "outputs": ["file", "link", "d"], "retries": 0}
    consumer = make_task("c", "cat in/l/link in/l/d/file in/l/d/x > out/x", inputs=["l/link", "l/d"])
    assert run_job(make_producer("echo a > out/x"), linker, consumer) == {"c": "b\nb\na\n"}


def test_output_behind_linked_directory_stays_with_its_owner(run_job, tmp_path):
    (tmp_path / "data").mkdir()
    (tmp_path / "data" / "x").write_text("original")
    assert run_job(make_task("t", f"rmdir out; ln -s {tmp_path}/data out")) == {"t": "original"}
    assert (tmp_path / "data" / "x").read_text() == "original"


@pytest.mark.parametrize("command", ["ln -s {} out/x", "mkdir out/x; ln -s {} out/x/link"])
def test_link_target_beyond_disk_limit_is_not_copied(start_cluster, tmp_path, command):
    with (tmp_path / "sparse").open("w") as file:
        file.truncate(200_000_000)
    cluster = start_cluster(worker_count=1, worker_arguments=["--disk-limit", "50MB"])
    cluster.run("run", cluster.write_job([make_producer(command.format(tmp_path / "sparse"))]), exit_code=1)
    assert "the sandbox needs 2000" in cluster.get_json("logs", 1, "p")["last_report"]["exit"]["message"]


def test_leftover_process_cannot_change_output(run_job, tmp_path):
    # The writer belongs to another task, so the worker neither waits for it nor kills it.
    writer = (
        f"touch out/x; {make_wait_command(tmp_path / 'link')}; exec >> {tmp_path}/link; touch {tmp_path}/opened; "
        f"{make_wait_command(tmp_path / 'consuming')}; echo late; touch {tmp_path}/written"
    )
    overlap = make_task("overlap", writer)
    producer = make_producer(
        f"echo early > out/x; ln -s $PWD/out/x {tmp_path}/link; {make_wait_command(tmp_path / 'opened')}"
    )
    consume = f"touch {tmp_path}/consuming; {make_wait_command(tmp_path / 'written')}; cat in/p/x > out/x"
    assert run_job(overlap, producer, make_task("c", consume, inputs=["p/x"]))["c"] == "early\n"


def test_put_takes_stdin_and_directory_and_refuses_unknown_name(run_job):
    command = (
        "echo a | handoff put s -; mkdir d; echo b > d/f; handoff put d d; ! handoff put other d/f; echo c > out/s"
    )
    producer = {"name": "p", "command": command, "outputs": ["s", "d"], "retries": 0}
    assert run_job(producer, make_task("c", "cat in/p/s in/p/d/f > out/x", inputs=["p/*"])) == {"c": "a\nb\n"}


@pytest.mark.parametrize(
    ("command", "expected_outcome", "expected_text"),
    [
        ("true", "missing_output", "out/x"),
        ("mkfifo out/x", "missing_output", "neither a regular file nor a directory"),
        (["no-such-program"], "failed", "cannot execute no-such-program"),
    ],
)
def test_failure_names_its_cause(cluster, command, expected_outcome, expected_text):
    cluster.run("run", cluster.write_job([{**make_producer(command), "retries": 0}]), exit_code=1)
    report = cluster.get_json("logs", 1, "p")["last_report"]["exit"]
    assert report["outcome"] == expected_outcome
    assert expected_text in report["message"]


@pytest.mark.parametrize("command", ["ln -s /dev/stdout out/x", "mkdir out/x; ln -s /dev/stderr out/x/log"])
def test_link_to_a_descriptor_does_not_deliver_the_log_of_the_worker(cluster, results, command):
    job_id = cluster.submit([{"name": "t", "command": command, "outputs": ["x"], "results": ["x"], "retries": 0}])
    assert "/dev/std" in cluster.run("collect", job_id, "--results", results, exit_code=1).stderr
    assert not (results / "t/x").exists()
