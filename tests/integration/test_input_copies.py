"""Without an overlay, tasks write to copies of their inputs, and the copies cost no job its disk space."""

# ruff: noqa: F811
import pytest
from harness import make_wait_command, read_tree, wait_until
from test_inputs import MEGABYTE, WITHOUT_OVERLAY, make_task, run_tasks, start_worker  # noqa: F401

# The privileges of the worker, and the keys of the tasks.
SETUPS = [*((mode, {}) for mode in WITHOUT_OVERLAY), ("default", {"wrapper": ["env"]})]


def make_producer(size_bytes):
    command = f"head -c {size_bytes} /dev/urandom > out/x"
    return {"name": "p", "command": command, "outputs": ["x"], "disk": f"{size_bytes // 1000 + 100}KB"}


@pytest.mark.parametrize(("mode", "keys"), SETUPS)
def test_no_reader_has_the_inode_of_the_replica(start_worker, results, tmp_path, mode, keys):
    """So neither a slow disk, a crash of the worker, nor a limit of descriptors lets a write reach the saved bytes."""
    cluster = start_worker(mode, "--disk-limit", 40 * MEGABYTE, cpus=8)
    gate, names = tmp_path / "gate", [f"reader{index}" for index in range(8)]
    command = f"stat -c %i in/p/x > out/x; touch {tmp_path}/NAME; {make_wait_command(gate)}"
    readers = [make_task(name, command.replace("NAME", name), ["p/x"], disk="10KB", **keys) for name in names]
    job_id = cluster.submit([make_producer(6 * MEGABYTE), *readers])
    wait_until(lambda: all((tmp_path / name).exists() for name in names))
    [replica] = cluster.workers["worker"].directory.glob(f"jobs/1/*.{6 * MEGABYTE}.*")
    assert replica.stat().st_nlink == 1
    gate.touch()
    cluster.run("collect", job_id, "--results", results)
    # One private copy for the first reader, and one that the others share, which counts once towards the limit.
    assert len(set(read_tree(results).values())) == 2


def test_write_beyond_descriptor_limit_keeps_the_replica(start_worker, run_tasks, tmp_path):
    cluster = start_worker("user_without_namespaces", "--disk-limit", "500MB", prefix=["prlimit", "--nofile=400"])
    names = [str(index) for index in range(300)]
    command = "for name in $(seq 0 299); do echo $name > out/$name; done"
    tasks = [
        {"name": "p", "command": command, "outputs": names},
        make_task("append", 'for path in in/p/*; do echo more >> "$path"; done; touch out/x', ["p/*"]),
        make_task("read", "cat in/p/* | sort -n > out/x", ["p/*", "append/x"]),
    ]
    assert run_tasks(cluster, tasks)["read"].split() == names
    assert cluster.get_status(1)["attempt_count"] == 3


@pytest.mark.parametrize(
    ("change", "show", "expected"),
    [
        ("chmod 755", "%a", {"changer": "755\n", "reader": "644\n"}),
        ("touch -c -d @2000", "%Y", {"changer": "2000\n", "reader": "1000\n"}),
    ],
    ids=["mode", "time"],
)
@pytest.mark.parametrize(("mode", "keys"), SETUPS)
def test_attributes_of_a_shared_file_are_private(start_worker, run_tasks, tmp_path, mode, keys, change, show, expected):
    cluster = start_worker(mode, cpus=3, prefix=["prlimit", "--nofile=400"])
    started, changed = tmp_path / "started", tmp_path / "changed"
    create = "mkdir out/d; cd out/d; seq 300 | xargs touch; head -c 2MB /dev/zero > z; chmod 644 z; touch -d @1000 . *"
    inputs, show = ["p/d", "first/x"], f"stat -c {show} in/p/d/z > out/x"
    tasks = [
        {"name": "p", "command": create, "outputs": ["d"]},
        make_task("first", "touch out/x", ["p/d"], results=[], **keys),  # It gets a private copy.
        make_task("reader", f"touch {started}; {make_wait_command(changed)}; {show}", inputs, **keys),
        make_task(
            "changer", f"{make_wait_command(started)}; {change} in/p/d/z; touch {changed}; {show}", inputs, **keys
        ),
    ]
    assert run_tasks(cluster, tasks) == expected


@pytest.mark.parametrize(("name", "path"), [("p/x", "in/p/x"), ("p/d", "in/p/d/x")], ids=["file", "directory"])
def test_write_of_another_task_does_not_repeat_a_never_task(start_worker, run_tasks, tmp_path, name, path):
    cluster = start_worker("root_without_mounts", "--resource", "main=2")
    cluster.start_worker(name="spare")  # For the second copy of the output.
    started, changed, inputs = tmp_path / "started", tmp_path / "changed", [name, "first/x"]
    register = f"echo >> {started}; {make_wait_command(changed)}; wc -c < {path} > out/x"
    tasks = [
        {"name": "p", "command": "mkdir out/d; head -c 2MB /dev/zero | tee out/x > out/d/x", "outputs": ["x", "d"]},
        make_task("first", "touch out/x", [name]),  # It gets a private copy.
        make_task("register", register, inputs, rerun="never"),
        make_task("writer", f"{make_wait_command(started)}; echo >> {path}; touch {changed} out/x", inputs),
    ]
    tasks = [task | {"resources": {"main": 1}} for task in tasks]
    assert run_tasks(cluster, tasks)["register"] == f"{2 * MEGABYTE}\n"
    assert started.read_text() == "\n"


def test_task_that_needs_the_space_of_its_copy_finishes(start_worker, run_tasks):
    cluster = start_worker("root_without_mounts", "--disk-limit", 60 * MEGABYTE)
    consumer = make_task("c", "head -c 30MB /dev/zero > scratch; wc -c < in/p/x > out/x", ["p/x"])
    assert run_tasks(cluster, [make_producer(18 * MEGABYTE), consumer]) == {"c": f"{18 * MEGABYTE}\n"}


def test_write_without_space_for_a_copy_keeps_the_replica(start_worker, results):
    cluster = start_worker("root_without_mounts", "--disk-limit", 40 * MEGABYTE)
    tasks = [
        make_producer(24 * MEGABYTE),
        make_task("writer", "echo more >> in/p/x; touch out/x", ["p/x"], disk="10KB"),
    ]
    cluster.run("run", cluster.write_job(tasks), "--results", results, exit_code=1)
    assert cluster.get_tasks(1)["p"]["attempt_count"] == 1
    assert "corrupt" not in cluster.read_log("worker")


def test_large_directory_leaves_watches_for_kept_logs(start_worker, run_tasks, tmp_path):
    set_limit = 'echo 200 > /proc/sys/user/max_inotify_watches && exec prlimit --nofile=400 "$@"'
    cluster = start_worker("default", prefix=["unshare", "--map-root-user", "sh", "-c", set_limit, "sh"])
    started, finished = tmp_path / "started", tmp_path / "finished"
    tasks = [
        {"name": "p", "command": "mkdir out/d; head -c 3MB /dev/zero | split -b 5000 - out/d/", "outputs": ["d"]},
        make_task("first", "touch out/x", ["p/d"], wrapper=["env"]),
        make_task(
            "reader", f"touch {started} out/x; {make_wait_command(finished)}", ["p/d", "first/x"], wrapper=["env"]
        ),
        make_task("gate", f"{make_wait_command(started)}; touch out/x", []),
        make_task("logger", f"touch {finished} out/x", ["gate/x"], keep_logs=True),
    ]
    run_tasks(cluster, tasks)
    assert cluster.get_status(1)["attempt_count"] == 5


def test_write_through_a_moved_input_does_not_reach_a_reader(start_worker, run_tasks, tmp_path):
    cluster = start_worker("root_without_mounts", cpus=3)
    archive, started, edited = tmp_path / "archive", tmp_path / "started", tmp_path / "edited"
    tasks = [
        {"name": "p", "command": "(echo saved; head -c 2MB /dev/zero) > out/x", "outputs": ["x"]},
        make_task("first", "touch out/x", ["p/x"]),  # It gets a private copy.
        make_task("archive", f"mv in/p/x {archive}; touch out/x", ["p/x", "first/x"]),
        make_task(
            "edit", f"{make_wait_command(started)}; echo edited > {archive}; touch {edited} out/x", ["archive/x"]
        ),
        make_task(
            "read", f"touch {started}; {make_wait_command(edited)}; head -n 1 in/p/x > out/x", ["p/x", "archive/x"]
        ),
    ]
    assert run_tasks(cluster, tasks)["read"] == "saved\n"


def test_directory_beyond_the_limit_of_watches_needs_no_second_copy(start_worker, run_tasks):
    set_limit = 'echo 200 > /proc/sys/user/max_inotify_watches && exec "$@"'
    prefix = ["unshare", "--map-root-user", "sh", "-c", set_limit, "sh"]
    cluster = start_worker("default", "--disk-limit", 50 * MEGABYTE, prefix=prefix)
    create, count = "mkdir out/d; head -c 20MB /dev/zero | split -b 100000 - out/d/", "cat in/p/d/* | wc -c > out/x"
    keys = {"wrapper": ["env"], "disk": "100KB"}
    tasks = [
        {"name": "p", "command": create, "outputs": ["d"], "disk": "42MB"},
        make_task("first", count, ["p/d"], **keys),  # It gets a private copy.
        make_task("second", count, ["p/d", "first/x"], **keys),
        make_task("writer", f"for path in in/p/d/*; do echo >> $path; done; {count}", ["p/d", "second/x"], **keys),
    ]
    expected_sizes = {"first": 20 * MEGABYTE, "second": 20 * MEGABYTE, "writer": 20 * MEGABYTE + 200}
    assert {name: int(text) for name, text in run_tasks(cluster, tasks).items()} == expected_sizes


def test_copy_leaves_reserved_space_on_a_small_file_system(start_cluster, run_tasks, tmp_path):
    """The disk limit exceeds the file system, as after another program has written to it."""
    cluster = start_cluster(worker_count=0)
    (directory := cluster.directory / "worker").mkdir()
    mount = f'mount -t tmpfs -o size={95 * MEGABYTE} tmpfs {directory} && exec "$@"'
    cluster.launchers["worker"] = ["unshare", "--map-root-user", "--mount", "sh", "-c", mount, "sh"]
    cluster.start_worker("--disk-limit", 300 * MEGABYTE, name="worker")
    command = "head -c 50MB /dev/zero > scratch; wc -c < in/p/x > out/x"
    consumer = make_task("c", command, ["p/x"], disk="51MB", wrapper=["env"])
    assert run_tasks(cluster, [make_producer(30 * MEGABYTE), consumer]) == {"c": f"{30 * MEGABYTE}\n"}
    assert cluster.get_status(1)["attempt_count"] == 2


@pytest.mark.parametrize(
    ("size_mb", "command", "keys"),
    [
        (40, "echo row >> in/p/x", {"disk": "100KB"}),
        (22, "for _ in {1..60}; do head -c 1MB in/p/x >> scratch; sleep 0.03; done", {}),
    ],
    ids=["writes_input", "needs_space"],
)
def test_never_task_runs_once_on_a_tight_disk(start_worker, run_tasks, tmp_path, size_mb, command, keys):
    cluster = start_worker("root_without_mounts", "--disk-limit", 100 * MEGABYTE, "--resource", "main=1")
    cluster.start_worker(name="spare")  # For the second copy of the output.
    counter = tmp_path / "counter"
    consumer = make_task("c", f"echo >> {counter}; {command}; touch out/x", ["p/x"], rerun="never", **keys)
    run_tasks(cluster, [task | {"resources": {"main": 1}} for task in (make_producer(size_mb * MEGABYTE), consumer)])
    assert counter.read_text() == "\n"


@pytest.mark.parametrize("cpus", [1, 3])
def test_tasks_may_change_the_mode_of_an_input_without_space_for_a_copy(start_worker, run_tasks, cpus):
    cluster = start_worker("root_without_mounts", "--disk-limit", 40 * MEGABYTE, cpus=cpus)
    command = "stat -c %a in/p/x > out/x; chmod MODE in/p/x; sleep 0.4; stat -c %a in/p/x >> out/x"
    modes = ["400", "440", "444", "644", "700"]
    tasks = [make_task(f"t{mode}", command.replace("MODE", mode), ["p/x"], disk="10KB") for mode in modes]
    outputs = run_tasks(cluster, [make_producer(24 * MEGABYTE), *tasks])
    assert outputs == {f"t{mode}": f"755\n{mode}\n" for mode in modes}
