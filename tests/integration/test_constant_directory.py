"""Where the worker can create a mount namespace, every attempt with `constant_directory` has the same path."""

import os
import re
import subprocess

import pytest
from harness import make_wait_command, read_tree, wait_until
from test_inputs import LAUNCHERS
from test_inputs import make_task as make_default_task

DIRECTORY = "/var/opt/handoff-id/HASH/work"
LARGE_SOURCE = {"name": "large", "command": "head -c 2MB /dev/urandom > out/x", "outputs": ["x"]}
SAM = "@SQ\tSN:1\tLN:8\nread\t0\t1\t1\t60\t4M\t*\t0\t0\tACGT\tIIII\n"


def normalize_paths(text):
    """Replaces the part of each constant path that depends on the task's name."""
    return re.sub(r"(?<=/var/opt/handoff-id/)([0-9a-f]/){11}", "HASH/", text)


def make_task(name, command, inputs, **keys):
    return make_default_task(name, command, inputs, constant_directory=True, **keys)


def start_worker(cluster, name="worker", launcher=(), cpus=2):
    if subprocess.run([*launcher, "unshare", "--map-current-user", "--mount", "true"]).returncode != 0:
        pytest.skip("this machine has no user namespaces")
    cluster.launchers[name] = list(launcher)
    return cluster.start_worker(name=name, cpus=cpus)


def run_tasks(cluster, tasks, results):
    cluster.run("run", cluster.write_job(tasks), "--results", results)
    return {path.removesuffix("/x"): normalize_paths(text.strip()) for path, text in read_tree(results).items()}


def test_cram_file_is_the_same_on_another_worker(start_cluster, tmp_path):
    (tmp_path / "reads.sam").write_text(SAM)
    (tmp_path / "ref.fa").write_text(">1\nACGTACGT\n")
    files = {"files": {name: str(tmp_path / name) for name in ("reads.sam", "ref.fa")}}
    command = 'samtools sort -T "$TMPDIR/sort" -O cram --reference in/files/ref.fa -o out/x in/files/reads.sam'
    cluster = start_cluster(worker_count=0)
    for mode, inputs in ("default", ["files/*"]), ("user", ["files/*", "large/x"]):
        start_worker(cluster, mode, LAUNCHERS[mode])
        job = cluster.write_job([files, LARGE_SOURCE, make_task("t", command, inputs)])
        cluster.run("run", job, "--results", tmp_path / mode)
        cluster.run("worker", "drain", mode, "--wait")
    assert (tmp_path / "default/t/x").read_bytes() == (tmp_path / "user/t/x").read_bytes()


@pytest.mark.parametrize("mode", ["default", "user"])
def test_paths_are_constant_and_private(start_cluster, results, mode):
    cluster = start_cluster(worker_count=0)
    start_worker(cluster, launcher=LAUNCHERS[mode])
    command = """
        [ -z "$(ls -A out)$(ls -A "$TMPDIR")" ]; [ "$(stat -c %a "$TMPDIR")" = 700 ]; grep -q out/x "$HANDOFF_OUTPUTS"
        echo "$(env pwd -P) $PWD $TMPDIR $HANDOFF_TASK_NAME" > "$TMPDIR/f"; ln "$TMPDIR/f" f
    """
    endings = {"move": "mv f out/x", "link": 'ln -s "$PWD/f" out/x', "put": 'handoff put x "$PWD/f"'}
    tasks = [
        make_task(f"{name}-{index}", command + ending, ["large/x"] if index == 0 else [])
        for index in range(8)
        for name, ending in endings.items()
    ]
    assert run_tasks(cluster, [LARGE_SOURCE, *tasks], results) == {
        task["name"]: f"{DIRECTORY} {DIRECTORY} {DIRECTORY}/.tmp0 {task['name']}" for task in tasks
    }


@pytest.mark.parametrize("mode", ["default", "user"])
def test_path_differs_between_tasks_but_not_between_attempts_or_releases(start_cluster, tmp_path, results, mode):
    cluster = start_cluster(worker_count=0)
    start_worker(cluster, launcher=LAUNCHERS[mode])
    # Release 0.6.0 has documented the path without a hash.
    command = (
        f"pwd -P >> {tmp_path}/$HANDOFF_TASK_NAME; ((HANDOFF_ATTEMPT == 2)); touch /var/opt/handoff-task/work/out/x"
    )
    tasks = [make_task("a", command, [], retries=1), make_task("b", command, ["large/x"], retries=1)]
    run_tasks(cluster, [LARGE_SOURCE, *tasks], results)
    assert (tmp_path / "a").read_text() == "/var/opt/handoff-id/a/9/6/f/a/f/7/0/5/a/f/work\n" * 2
    assert (tmp_path / "b").read_text() == "/var/opt/handoff-id/4/b/2/2/1/2/e/3/1/a/c/work\n" * 2


def make_recording_tasks(**keys):
    """The second task reads and links to its input at the path that the first one has recorded."""
    return [
        LARGE_SOURCE,
        make_default_task("align", 'echo "$(pwd -P)/in/large/x" > out/x', ["large/x"], results=[], **keys),
        make_default_task(
            "call",
            'path=$(cat in/align/x); [[ $path != $PWD/* ]]; [ -s "$path" ]; '
            'echo found > f; ln -s "${path%/in/*}/f" out/x',
            ["large/x", "align/x"],
            **keys,
        ),
    ]


@pytest.mark.parametrize("keys", [{}, {"copy_inputs": True}], ids=["overlay", "copies"])
@pytest.mark.parametrize("mode", ["default", "user"])
def test_path_that_another_task_has_recorded_leads_into_the_own_directory(start_cluster, results, mode, keys):
    cluster = start_cluster(worker_count=0)
    start_worker(cluster, launcher=LAUNCHERS[mode])
    assert run_tasks(cluster, make_recording_tasks(constant_directory=True, **keys), results) == {"call": "found"}


def test_default_path_is_unique_and_valid_outside_the_task(start_cluster, tmp_path, results):
    """This process reads through `$PWD` as the Docker daemon would, while both tasks run."""
    cluster = start_cluster(worker_count=0)
    start_worker(cluster)
    scratch = f'{tmp_path}/scratch-$(pwd | md5sum | cut -d" " -f1)'
    command = f"""
        echo $HANDOFF_TASK_NAME | tee f > {scratch}; ln -s "$PWD" {tmp_path}/$HANDOFF_TASK_NAME.link
        {make_wait_command(tmp_path / "gate")}; cat {scratch} > out/x
    """
    job_id = cluster.submit([make_default_task(name, command, []) for name in "ab"])
    for name in "ab":
        wait_until((tmp_path / f"{name}.link").is_symlink)
        assert (tmp_path / f"{name}.link/f").read_text() == f"{name}\n"
    (tmp_path / "gate").touch()
    cluster.run("collect", job_id, "--results", results)
    assert read_tree(results) == {"a/x": "a\n", "b/x": "b\n"}


def test_only_the_key_decides_the_path(start_cluster, results):
    cluster = start_cluster(worker_count=0)
    worker = start_worker(cluster)
    cases = {
        "plain": ("", [], {}),
        "copies": ("", ["large/x"], {"copy_inputs": True}),
        "daemon": ("# docker", ["large/x"], {}),
        "third-attempt": ("((HANDOFF_ATTEMPT == 3))", [], {"retries": 2}),
    }
    tasks = [LARGE_SOURCE, make_default_task("default-wrapper", "pwd > out/x", [], wrapper=["env"])]
    for name, (ending, inputs, keys) in cases.items():
        tasks.append(make_task(name, f"pwd > out/x; {ending}", inputs, **keys))
        tasks.append(make_default_task(f"default-{name}", f"pwd > out/x; {ending}", inputs, **keys))
    outputs = run_tasks(cluster, tasks, results)
    assert [outputs.pop(name) for name in cases] == [DIRECTORY] * len(cases)
    assert len(outputs) == 5 and all(path.startswith(f"{worker.directory}/jobs/") for path in outputs.values())


@pytest.mark.parametrize("mode", ["default", "user"])
def test_task_without_the_key_has_the_namespaces_of_its_worker(start_cluster, results, mode):
    """Set-user-ID programs need the worker's user namespace, and a daemon that gets `$PWD` its mounts."""
    cluster = start_cluster(worker_count=0)
    worker = start_worker(cluster, launcher=LAUNCHERS[mode])
    task = make_default_task("t", "readlink /proc/self/ns/{user,mnt} > out/x", [])
    expected_namespaces = [os.readlink(f"/proc/{worker.process.pid}/ns/{name}") for name in ("user", "mnt")]
    assert run_tasks(cluster, [task], results)["t"].split() == expected_namespaces


def test_worker_without_namespaces_uses_the_real_path(start_cluster, results):
    cluster = start_cluster(worker_count=0)
    cluster.launchers["worker"] = LAUNCHERS["user_without_namespaces"]
    worker = cluster.start_worker(name="worker")
    assert run_tasks(cluster, [make_task("t", "pwd > out/x", [])], results)["t"].startswith(f"{worker.directory}/jobs/")


def test_namespace_shows_what_the_worker_sees(start_cluster, tmp_path, results):
    """The worker has a private /var/opt, and its mounts do not propagate."""
    (parent := tmp_path / "opt/data").mkdir(parents=True)
    (parent / "f").write_text("directory\n")
    (tmp_path / "opt/file").write_text("file\n")
    (tmp_path / "opt/link").symlink_to("data/f")
    (mount_point := tmp_path / "mount").mkdir()
    script = f'mount --bind {tmp_path}/opt /var/opt && exec "$@"'
    cluster = start_cluster(worker_count=0)
    worker = start_worker(cluster, launcher=["unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh"], cpus=1)
    enter = ["nsenter", f"--target={worker.process.pid}", "--user", "--mount", "--preserve-credentials"]
    changes = [
        ["sh", "-c", f"echo new > {tmp_path}/opt/new"],
        [*enter, "mount", "--bind", parent, mount_point],
    ]
    # A task that is already prepared has the mounts of that moment.
    idle_steps = ["true"] * 4
    steps = [
        "cat /var/opt/{data/f,file,link} > out/x",
        f"mount -t tmpfs task {tmp_path}/opt/data",
        *[f"cat {parent}/f > out/x"] * 4,
        f"touch {tmp_path}/0.ready; {make_wait_command(tmp_path / '0.changed')}",
        *idle_steps,
        "cat /var/opt/new > out/x",
        f"touch {tmp_path}/1.ready; {make_wait_command(tmp_path / '1.changed')}",
        *idle_steps,
        f"cat {mount_point}/f > out/x",
    ]
    tasks = [
        make_task(f"t{index:02}", f"[[ $PWD = /var/opt/* ]]; touch out/x; {step}", [f"t{index - 1:02}/x"][:index])
        for index, step in enumerate(steps)
    ]
    job_id = cluster.submit(tasks)
    for index, change in enumerate(changes):
        wait_until((tmp_path / f"{index}.ready").exists)
        subprocess.run(change, check=True)
        (tmp_path / f"{index}.changed").touch()
    cluster.run("collect", job_id, "--results", results)
    lines = "".join(text for _, text in sorted(read_tree(results).items())).split()
    assert lines == ["directory", "file", "directory", *["directory"] * 4, "new", "directory"]
    assert sorted(os.listdir(tmp_path / "opt")) == ["data", "file", "link", "new"]
