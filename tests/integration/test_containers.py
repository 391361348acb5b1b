"""The key `container`, with the real Apptainer and workers without privileges."""

import json
import os
import shutil
import subprocess
import tempfile
from contextlib import closing
from pathlib import Path

import pytest
from container_images import Registry, create_image_directory
from handoff import Client, Job
from harness import BINARY, make_wait_command, read_tree, run_handoff, wait_until
from object_store import SERVER_DIRECTORY
from test_background_processes import get_exit, make_tasks
from test_constant_directory import DIRECTORY, make_recording_tasks, normalize_paths
from test_inputs import AS_USER

APPTAINER = SERVER_DIRECTORY.absolute() / "bin/apptainer"
READ_LABEL = "cat /label > out/x"


@pytest.fixture
def launcher(tmp_path):
    """Runs its further arguments as a user with Apptainer on PATH."""
    assert APPTAINER.exists(), f"{APPTAINER} is missing; run packaging/install-test-servers"
    if subprocess.run([*AS_USER, "true"]).returncode != 0:
        pytest.skip("this machine has no user namespaces")
    search_path = f"{APPTAINER.parent}:{os.environ['PATH']}"
    return [*AS_USER, "env", f"PATH={search_path}", f"APPTAINER_CONFIGDIR={tmp_path}/apptainer", "INHERITED=1"]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(worker_count=0)


@pytest.fixture
def start_worker(cluster, launcher):
    def start(name="worker", *arguments, cpus=4):
        cluster.launchers[name] = launcher
        return cluster.start_worker(*arguments, name=name, cpus=cpus)

    return start


@pytest.fixture
def image(tmp_path):
    return create_image_directory(tmp_path / "image", "first")


@pytest.fixture
def registry():
    with closing(Registry()) as registry:
        yield registry


def list_images(worker):
    return sorted((worker.directory / "images").glob("*"))


def test_task_has_its_variables_paths_and_devices(cluster, start_worker, registry, image, tmp_path, results):
    names = ("REF", "TMPDIR", "CUDA_VISIBLE_DEVICES", "HANDOFF_CPUS", "LD_LIBRARY_PATH", "IMAGE_ONLY")
    registry.push_image("1", image, (*(f"{name}=/image" for name in names), "JAVA_TOOL_OPTIONS=-Dimage=1"))
    (database := tmp_path / 'd,b: "1"').write_text("external\n")
    (tmp_path / "undeclared").touch()
    start_worker("a:b, c", "--resource", "gpu=1")
    check = f"""
        [ ! -e {tmp_path}/undeclared ]; [ -z "${{INHERITED:-}}" ]; ! touch in/external/db || false
        touch "$HOME/f" /tmp/f /var/tmp/g "$(mktemp)"; [ "$(cat "$HANDOFF_OUTPUTS")" = out/x ]
    """
    tasks = make_tasks(
        {"variables": "env > out/x", "paths": f'{check}cat "$DB" in/external/db > out/x'},
        env={"REF": "$(hg38) 'a'", "DB": str(database), "LD_LIBRARY_PATH": "/task"},
        inputs=["external/db"],
        resources={"gpu": 1},
    )
    tasks += make_tasks({"own-path": 'echo "$PATH" > out/x'}, env={"PATH": "/bin:/task"})
    tasks += make_tasks({"host": "[ ! -e /label ]; pwd > out/x"}, container=False, constant_directory=True)
    job = [{"container": registry.url + ":1", "external": {"db": str(database)}}, *tasks]
    cluster.run("run", cluster.write_job(job), "--results", results)
    outputs = {path: normalize_paths(text) for path, text in read_tree(results).items()}
    variables = dict(line.split("=", 1) for line in outputs.pop("variables/x").splitlines())
    assert [variables[name] for name in names] == ["$(hg38) 'a'", f"{DIRECTORY}/.tmp0", "0", "1", "/task", "/image"]
    assert variables["JAVA_TOOL_OPTIONS"] == f"-Dimage=1 -Djava.io.tmpdir={DIRECTORY}/.tmp0"
    assert variables["PWD"] == DIRECTORY
    assert outputs == {
        "paths/x": "external\n" * 2,
        "own-path/x": "/var/opt/handoff-id/HASH/bin:/bin:/task\n",
        "host/x": DIRECTORY + "\n",
    }


def test_rules_of_success_hold_inside(cluster, start_worker, image, tmp_path, results):
    (tmp_path / "db").write_text("a\n")
    start_worker()
    successes = {
        "late-writer": "(sleep 0.2; echo a > out/x) &",
        "put": "echo a > /tmp/f; handoff put x /tmp/f",
        "absolute-link": 'mkdir d; echo a > d/f; ln -s "$PWD/d" e; ln -s ../e/f out/x',
        "temporary-link": "echo a > /tmp/f; ln -s /tmp/f out/x",
        "external-link": "ln -s ../in/external/db out/x",
    }
    failures = {
        "failed-writer": ("(echo a; sleep 0.2; exit 3) > out/x &", "exited with code 3"),
        "write-after-put": ("echo a > /tmp/f; handoff put x /tmp/f; echo b >> /tmp/f", "/tmp/f has changed since"),
        "image-link": ("ln -s /bin/bash out/x", "/bin/bash is neither in the sandbox nor an external input"),
        "missing-program": (["samtools"], "cannot execute samtools in the container"),
    }
    commands = successes | {name: command for name, (command, _) in failures.items()}
    tasks = make_tasks(commands, container=str(image), inputs=["external/db"])
    tasks.append({"name": "absent", "command": "mkdir -p out/d", "optional_outputs": ["d/x"], "container": str(image)})
    job = cluster.write_job([{"external": {"db": "../db"}}, *tasks])
    cluster.run("run", job, "--results", results, exit_code=1)
    assert read_tree(results) == {f"{name}/x": "a\n" for name in successes}
    assert cluster.get_tasks(1)["absent"]["state"] == "finished"
    for name, (_, message) in failures.items():
        assert message in get_exit(cluster, name)["message"], name


def test_moved_tag_changes_the_next_job_only(cluster, start_worker, registry, image, tmp_path, results):
    digest = registry.push_image("latest", image)
    text = f'container = "{registry.url}"\naxes.index = 3\n[tasks.t]\nfor = ["index"]\n'
    job = cluster.write_job(text + f'command = "{READ_LABEL}"\noutputs = ["x"]\nresults = ["x"]\n')
    assert f"image  {registry.url} ({digest})" in cluster.run("validate", job).stdout
    job_id = int(cluster.run("submit", job).stdout)
    registry.push_image("latest", create_image_directory(tmp_path / "other", "second"))
    assert digest in cluster.run("explain", job_id, "t/0").stdout
    start_worker()
    cluster.run("collect", job_id, "--results", results)
    assert list(read_tree(results).values()) == ["first\n"] * 3

    pinned = ["--set", f'container="{registry.url}:latest@{digest}"']
    cluster.run("run", job, *pinned, "--results", tmp_path / "pinned")
    assert registry.layer_download_count == 1
    assert "container" not in cluster.run("run", job, *pinned, "--results", results, "--resume", "--dry-run").stdout

    cluster.run("run", job, "--results", results, "--resume")
    assert list(read_tree(results).values()) == ["second\n"] * 3
    assert registry.layer_download_count == 2
    report = cluster.run("run", job, *pinned, "--results", results, "--resume", "--dry-run").stdout
    assert "the container has changed" in report


def test_image_file_is_unpacked_once(cluster, start_worker, launcher, image, tmp_path, results):
    subprocess.run([*launcher, "apptainer", "--silent", "build", tmp_path / "tools.sif", image], check=True)
    worker = start_worker()
    job = Job("file", external={}, container=os.path.relpath(tmp_path / "tools.sif"))
    for name in "ab":
        job.add_task(name, READ_LABEL, outputs=["x"], results=["x"])
    Client(cluster.access_file, program=BINARY).run_job(job, results)
    assert read_tree(results) == {"a/x": "first\n", "b/x": "first\n"}
    assert cluster.read_log("worker").count("unpacking container") == len(list_images(worker)) == 1

    worker.kill()
    start_worker()
    wait_until(lambda: not list_images(worker))


def test_changed_image_directory_fails_the_task_and_outdates_results(cluster, start_worker, image, tmp_path, results):
    (gates := tmp_path / "gates").mkdir()
    start_worker()
    wait = f"{READ_LABEL}; touch $TMPDIR/started; {make_wait_command(gates / 'changed')}"
    first = make_tasks({"first": READ_LABEL}, container="../image")
    cluster.run("run", cluster.write_job(first), "--results", results)
    job_id = cluster.submit(make_tasks({"t": wait}, container="../image", retries=2, env={"TMPDIR": str(gates)}))
    wait_until((gates / "started").exists)
    (image / "label").write_text("second\n")
    (gates / "changed").touch()
    assert f"container {image} has changed since the submit" in cluster.run("wait", job_id, exit_code=1).stderr
    assert cluster.get_tasks(job_id)["t"]["attempt_count"] == 1
    cluster.run("run", cluster.write_job(first), "--results", results, "--resume")
    assert read_tree(results) == {"first/x": "second\n"}


def test_submit_refuses_a_missing_image(registry, image, tmp_path):
    cases = [
        ({"container": "missing.sif"}, 'key "container": cannot use container missing.sif: No such file'),
        ({"container": "ubuntu:24.04"}, "an image in a registry starts with docker://"),
        ({"container": registry.url + ":2"}, f"{registry.url}:2: the registry has no such image"),
        ({"container": registry.url + "@sha256:12"}, "does not have the form docker://"),
        ({"container": f"oras://{registry.authority}/tools"}, "takes docker:// or a path"),
        ({"container": "image/etc"}, f"cannot use container image/etc: {image}/etc is a directory without bin/sh"),
        ({"container": True}, '"container" must be'),
    ]
    for keys, message in cases:
        (job := tmp_path / "job.jsonl").write_text(json.dumps({"name": "t", "command": "true", **keys}))
        assert message in run_handoff("validate", job, exit_code=2).stderr


@pytest.mark.parametrize("cause", ["registry", "directory", "file", "program"])
def test_what_no_worker_has_fails_without_retries(cluster, start_worker, registry, image, tmp_path, cause):
    (tmp_path / "text.sif").write_text("Bootstrap: scratch\n")
    container, message = {
        "registry": (f"{registry.url}@sha256:{'0' * 64}", "the registry has no such image"),
        "directory": (str(image), "No such file or directory"),
        "file": (str(tmp_path / "text.sif"), "neither a SIF nor a SquashFS image"),
        "program": (str(image), "the program apptainer is not on the worker's PATH"),
    }[cause]
    tasks = make_tasks(dict.fromkeys("abcdef", READ_LABEL), container=container, retries=9, retry_delay="1h")
    job_id = cluster.submit(tasks)
    if cause == "directory":
        shutil.rmtree(image)
    if cause == "program":
        cluster.launchers["worker"] = ["env", f"PATH={tmp_path}"]
        cluster.start_worker(name="worker")
    else:
        start_worker()
    text = cluster.run("wait", job_id, exit_code=1).stderr
    assert f"cannot use container {container}: " in text and message in text
    assert [task["attempt_count"] for task in cluster.get_tasks(job_id).values()] == [1] * len(tasks)
    assert cluster.read_log("worker").count("unpacking container") <= 1


def test_tasks_leave_a_worker_without_apptainer(cluster, start_worker, image, tmp_path, results):
    cluster.launchers["lacking"] = ["env", f"PATH={tmp_path}"]
    cluster.start_worker(name="lacking")
    start_worker(cpus=2)
    tasks = make_tasks(dict.fromkeys("abcdefgh", READ_LABEL), container=str(image))
    cluster.run("run", cluster.write_job(tasks), "--results", results)
    assert list(read_tree(results).values()) == ["first\n"] * len(tasks)
    assert max(task["attempt_count"] for task in cluster.get_tasks(1).values()) > 1


def test_cancel_waits_for_no_download_and_unused_image_yields_its_space(
    cluster, start_worker, registry, image, results
):
    (image / "padding").write_bytes(b"x" * 30_000_000)
    registry.push_image("latest", image)
    image_bytes = sum(path.lstat().st_size for path in image.rglob("*"))
    worker = start_worker("worker", "--disk-limit", image_bytes + 30_000_000)
    tasks = make_tasks({"t": READ_LABEL}, container=registry.url)
    registry.serves_layers.clear()
    job_id = cluster.submit(tasks)
    wait_until(lambda: registry.layer_download_count == 1)
    cluster.run("cancel", job_id)
    cluster.run("run", "--array", "1-4", "--", "true")
    registry.serves_layers.set()
    cluster.run("run", cluster.write_job(tasks), "--results", results)
    assert len(list_images(worker)) == 1

    wait_for_removal = f"while ls {worker.directory}/images/*; do sleep 0.1; done"
    cluster.run("run", cluster.write_job([{"name": "large", "command": wait_for_removal, "disk": "40MB"}]))


def test_wrapper_runs_outside_the_container(launcher, image, tmp_path, results):
    wrapper = "[ ! -e /label ]; echo host > from-wrapper &&"
    (task,) = make_tasks({"t": "cat from-wrapper /label > out/x"}, wrapper=wrapper)
    (job := tmp_path / "job.jsonl").write_text(f'{{"container": "image"}}\n{json.dumps(task)}')
    assert 'has a "wrapper", and the job has a default' in run_handoff("validate", job, exit_code=2).stderr
    job.write_text(json.dumps(task | {"container": "image"}))
    subprocess.run([*launcher, BINARY, "run", job, "--results", results, "--local", "1"], check=True)
    run_handoff("reproduce", job, "t", "--directory", tmp_path / "debug")
    subprocess.run([*launcher, tmp_path / "debug/run"], check=True)
    assert (results / "t/x").read_text() == (tmp_path / "debug/work/out/x").read_text() == "host\nfirst\n"


def test_reproduce_runs_in_the_container(launcher, image, tmp_path):
    command = 'echo "$(cat /label) $PWD $REF" > "$TMPDIR/f"; cat "$TMPDIR/f" > out/x'
    (task,) = make_tasks({"t": command}, container="image", env={"REF": "hg38"})
    (tmp_path / "job.jsonl").write_text(json.dumps(task))
    run_handoff("reproduce", tmp_path / "job.jsonl", "t", "--directory", tmp_path / "debug")
    subprocess.run([*launcher, tmp_path / "debug/run"], check=True)
    assert normalize_paths((tmp_path / "debug/work/out/x").read_text()) == f"first {DIRECTORY} hg38\n"


def test_new_external_entry_recomputes_a_container_that_could_not_see_it(
    cluster, start_worker, results, image, tmp_path
):
    start_worker()
    (mask := tmp_path / "mask").write_text("mask")
    command = f"(cat {mask} || true) > out/x"
    for external, expected_text in [({}, ""), ({"mask": str(mask)}, "mask")]:
        tasks = make_tasks({"call": command}, container=str(image), inputs=[f"external/{name}" for name in external])
        cluster.run("run", cluster.write_job([{"external": external}, *tasks]), "--results", results, "--resume")
        assert read_tree(results) == {"call/x": expected_text}


def test_mount_below_an_external_input_is_read_only(cluster, launcher, image, tmp_path, results):
    (mount_point := tmp_path / "data/run 1").mkdir(parents=True)
    (volume := tmp_path / "volume").mkdir()
    (volume / "reads").write_text("original\n")
    script = f'mount --bind {volume} "{mount_point}" && exec "$@"'
    prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh", *launcher]
    command = "cd in/external/data/run*; (echo sorted > reads) || true; cat reads > $OLDPWD/out/x"
    tasks = make_tasks({"t": command}, inputs=["external/data"], container=str(image))
    job = cluster.write_job([{"external": {"data": str(tmp_path / "data")}}, *tasks])
    subprocess.run([*prefix, BINARY, "run", job, "--results", results, "--local", "1"], cwd=tmp_path, check=True)
    assert (volume / "reads").read_text() == "original\n"
    assert read_tree(results) == {"t/x": "original\n"}


def test_link_to_a_directory_with_an_external_input_is_refused(cluster, start_worker, image, results):
    start_worker()
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        Path(directory, "ref").write_text("reference\n")
        tasks = make_tasks({"t": f"ln -s {directory} out/x"}, inputs=["external/ref"], container=str(image))
        job = cluster.write_job([{"external": {"ref": f"{directory}/ref"}}, *tasks])
        cluster.run("run", job, "--results", results, exit_code=1)
    assert "contains the external input" in get_exit(cluster, "t")["message"]


def test_tasks_have_different_paths_and_also_that_of_earlier_releases(cluster, start_worker, image, results):
    start_worker()
    command = "old=/var/opt/handoff-task; [ -x $old/bin/handoff ]; pwd -P > f; ln -s $old/work/f $old/work/out/x"
    cluster.run(
        "run", cluster.write_job(make_tasks(dict.fromkeys("ab", command), container=str(image))), "--results", results
    )
    paths = set(read_tree(results).values())
    assert [normalize_paths(path) for path in paths] == [f"{DIRECTORY}\n"] * 2


def test_path_that_another_task_has_recorded_leads_into_the_own_sandbox(cluster, start_worker, image, results):
    start_worker()
    cluster.run("run", cluster.write_job(make_recording_tasks(container=str(image))), "--results", results)
    assert read_tree(results) == {"call/x": "found\n"}
