"""The memory limit, counted resources, TMPDIR, wrappers, and the defaults of --cpus and --memory."""

import os
import re
import sys
from pathlib import Path

import pytest
from harness import REPOSITORY, read_tree, wait_until

MEBIBYTE = 1 << 20


def make_task(name, command, **keys):
    return {"name": name, "command": command, "outputs": ["x"], "results": ["x"], "retries": 0, **keys}


def make_python_command(program):
    return f'{sys.executable} -c "{program}"'


def get_exit(cluster, name):
    return cluster.get_json("logs", 1, name)["last_report"]["exit"]


@pytest.mark.parametrize("launcher", ["setsid --fork", "ulimit -x unlimited; setsid --fork"])
def test_detached_process_counts_against_memory_limit(start_cluster, results, launcher):
    cluster = start_cluster(worker_count=1)
    allocate = make_python_command("import time; data = b'x' * (200 << 20); time.sleep(600)")
    task = make_task("t", f"{launcher} {allocate}; sleep 20; touch out/x", memory="100MiB")
    cluster.run("run", cluster.write_job([task]), "--results", results, exit_code=1)
    assert get_exit(cluster, "t")["outcome"] == "out_of_memory"


def test_shared_pages_and_address_spaces_count_once(start_cluster, results):
    cluster = start_cluster(worker_count=1)
    allocate = "import os, time; data = b'x' * (100 << 20); "
    # The child of posix_spawn has its parent's address space while it waits to open the FIFO.
    spawn = "os.posix_spawn('/bin/true', ['true'], {}, file_actions=[(os.POSIX_SPAWN_OPEN, 5, 'fifo', os.O_RDONLY, 0)])"
    commands = {
        "fork": make_python_command(allocate + "os.fork(); os.fork(); time.sleep(1)"),
        "vfork": "mkfifo fifo; (sleep 2; : > fifo) & " + make_python_command(allocate + spawn),
    }
    tasks = [make_task(name, f"{command}; touch out/x", memory="160MiB") for name, command in commands.items()]
    cluster.run("run", cluster.write_job(tasks), "--results", results)


def test_memory_variable_has_the_limit(start_cluster, results):
    cluster = start_cluster(worker_count=1)
    command = "echo ${HANDOFF_MEMORY-unset} > out/x"
    tasks = [make_task("limited", command, memory="64MiB"), make_task("unlimited", command)]
    cluster.run("run", cluster.write_job(tasks), "--results", results)
    assert read_tree(results) == {"limited/x": f"{64 * MEBIBYTE}\n", "unlimited/x": "unset\n"}


def test_temporary_directory_is_private_short_and_deleted(start_cluster, tmp_path, results):
    cluster = start_cluster(worker_count=0)
    worker = cluster.start_worker(name="w" * 100, cpus=1)
    use_socket = make_python_command("import multiprocessing.connection as c; c.Listener(family='AF_UNIX').close()")
    command = f'[ -z "$(ls -A "$TMPDIR")" ]; {use_socket}; stat -Lc %a "$TMPDIR" > out/x; realpath $(mktemp) >> out/x'
    tasks = [make_task(f"t{index}", command) for index in range(3)]
    tasks.append(make_task("own", 'echo "$TMPDIR" > out/x', env={"TMPDIR": str(tmp_path)}))
    cluster.run("run", cluster.write_job(tasks), "--results", results)
    outputs = read_tree(results)
    assert outputs.pop("own/x") == f"{tmp_path}\n"
    modes, paths = zip(*map(str.split, outputs.values()), strict=True)
    assert set(modes) == {"700"} and len({Path(path).parent for path in paths}) == 3
    assert all(Path(path).is_relative_to(worker.directory / "jobs") for path in paths)
    wait_until(lambda: not any(map(os.path.exists, paths)))


def test_temporary_files_go_with_a_cancel_and_their_link_with_the_worker(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=0)
    worker = cluster.start_worker(name="w" * 100)
    cluster.submit([{"name": "t", "command": f"mktemp > {tmp_path}/new; mv {tmp_path}/{{new,path}}; sleep 600"}])
    wait_until((tmp_path / "path").exists)
    path = Path((tmp_path / "path").read_text().strip())
    [link] = filter(Path.is_symlink, path.parents)
    assert path.exists()
    cluster.run("cancel", 1)
    wait_until(lambda: not path.exists())
    worker.kill()
    wait_until(lambda: not link.is_symlink())


def test_wrapper_that_ends_with_a_comment_fails_its_task(start_cluster, results):
    tasks = [
        {"name": "comment", "command": "exit 1", "wrapper": "env A=1  # Sets A.", "retries": 0},
        make_task("quoted", 'echo "$A" > out/x', wrapper="# Sets A.\nenv A='1 # 2'"),
    ]
    cluster = start_cluster(worker_count=1)
    cluster.run("run", cluster.write_job(tasks), "--results", results, exit_code=1)
    assert "ends with a comment" in str(cluster.get_json("logs", 1, "comment")["last_report"])
    assert read_tree(results) == {"quoted/x": "1 # 2\n"}


def test_wrapper_that_skips_the_command_fails_a_task_without_outputs(start_cluster, results):
    cluster = start_cluster(worker_count=1)
    skipped_task = {"name": "skipped", "command": "true", "wrapper": "bash -lc true", "retries": 0}
    cluster.run("run", cluster.write_job([skipped_task]), "--results", results, exit_code=1)
    assert "without running the command" in cluster.get_json("logs", 1, "skipped")["last_report"]["exit"]["message"]
    tasks = [
        {"name": "login", "command": "true", "wrapper": ["bash", "-lc", '"$@"', "bash"]},
        {"name": "deleting", "command": "rm -r .handoff", "wrapper": "env -i"},
        {"name": "read-only", "command": "true", "wrapper": "bwrap --ro-bind / / --dev /dev"},
        {"name": "other-path", "command": "true", "wrapper": "bwrap --ro-bind / / --bind . /mnt --chdir /mnt 2>&1"},
    ]
    cluster.run("run", cluster.write_job(tasks), "--results", results)


def test_documented_wrapper_gives_a_container_the_lists_and_a_temporary_directory(start_cluster, results):
    manual = (REPOSITORY / "docs" / "workers.md").read_text()
    [wrapper] = re.findall(r"^wrapper = '''(bwrap .*?)'''", manual, re.MULTILINE | re.DOTALL)
    only_working_directory = re.sub(r'--bind "\$TMPDIR" /tmp --setenv TMPDIR /tmp', "", wrapper)
    assert only_working_directory != wrapper
    command = (
        'cut -f1 "$HANDOFF_INPUTS" "$HANDOFF_OUTPUTS" > "$TMPDIR/y"; cat "$TMPDIR/y" in/p/x > out/x; [ ! -e /var ]'
    )
    tasks = [
        make_task("p", "echo a > out/x"),
        make_task("documented", command, inputs=["p/x"], wrapper=wrapper),
        make_task("minimal", command, inputs=["p/x"], wrapper=only_working_directory),
    ]
    cluster = start_cluster(worker_count=1)
    cluster.run("run", cluster.write_job(tasks), "--results", results)
    expected_text = "in/p/x\nout/x\na\n"
    assert read_tree(results) == {"p/x": "a\n", "documented/x": expected_text, "minimal/x": expected_text}


@pytest.mark.parametrize(("devices", "expected_units"), [(None, {"0", "1"}), ("4,GPU-6f,7", {"4", "GPU-6f"})])
def test_running_attempts_have_different_units(start_cluster, tmp_path, results, devices, expected_units):
    cluster = start_cluster(worker_count=0)
    cluster.launchers["worker-0"] = ["env", *(["CUDA_VISIBLE_DEVICES=" + devices] if devices else [])]
    cluster.start_worker("--resource", "gpu=2", "--resource", "license=1", cpus=4)
    # A second user of a unit fails to create its lock.
    use_units = (
        f'for unit in ${{CUDA_VISIBLE_DEVICES/,/ }}; do mkdir "{tmp_path}/lock-$unit"; done; sleep 0.2; '
        f'for unit in ${{CUDA_VISIBLE_DEVICES/,/ }}; do rmdir "{tmp_path}/lock-$unit"; done; '
        'echo "$CUDA_VISIBLE_DEVICES;${HANDOFF_RESOURCE_GPU-};${HANDOFF_RESOURCE_LICENSE-}" > out/x'
    )
    tasks = [make_task(f"one{index}", use_units, resources={"gpu": 1}) for index in range(6)]
    tasks += [make_task("two", use_units, resources={"gpu": 2, "license": 1}), make_task("none", use_units)]
    cluster.run("run", cluster.write_job(tasks), "--results", results)
    outputs = {path.removesuffix("/x"): text.strip().split(";") for path, text in read_tree(results).items()}
    assert outputs.pop("none") == ["", "", ""]
    visible_units, units, license_units = outputs.pop("two")
    assert (set(units.split(",")), visible_units, license_units) == (expected_units, units, "0")
    assert {tuple(values) for values in outputs.values()} == {(unit, unit, "") for unit in expected_units}


@pytest.mark.parametrize("values", [["gpu"], ["GPU=1"], ["gpu=-1"], ["gpu=1", "gpu=2"], ["gpu=3"]])
def test_bad_resource_option_is_refused(start_cluster, tmp_path, values):
    cluster = start_cluster(worker_count=0)
    cluster.environment["CUDA_VISIBLE_DEVICES"] = "0,1"
    options = [f"--resource={value}" for value in values]
    assert "--resource" in cluster.run("worker", "--directory", tmp_path / "w", *options, exit_code=1).stderr


def make_cgroup_launcher(directory, membership, files):
    """The command runs in a mount namespace in which the test's files replace those of the kernel."""
    for name, value in files.items():
        (directory / "cgroups" / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / "cgroups" / name).write_text(f"{value}\n")
    (directory / "membership").write_text(membership + "\n")
    script = f"mount --bind {directory}/cgroups /sys/fs/cgroup; mount --bind {directory}/membership /proc/$$/cgroup"
    return ["unshare", "--map-root-user", "--mount", "sh", "-ec", f'{script}; exec "$@"', "sh"]


@pytest.mark.parametrize(
    ("membership", "files"),
    [
        (
            "0::/a/b",
            {"a/memory.max": 300 * MEBIBYTE, "a/b/memory.max": "max", "a/cpu.max": "max 100000"}
            | {"a/b/cpu.max": "50000 100000"},
        ),
        (
            "4:memory:/container\n2:cpu,cpuacct:/a\n0::/",
            {"memory/memory.limit_in_bytes": 300 * MEBIBYTE, "cpu/a/cpu.cfs_quota_us": 100000}
            | {"cpu/a/cpu.cfs_period_us": 100000, "cpu/cpu.cfs_quota_us": -1, "cpu/cpu.cfs_period_us": 100000},
        ),
    ],
)
def test_defaults_respect_cgroup_limits(start_cluster, tmp_path, membership, files):
    cluster = start_cluster(worker_count=0)
    cluster.launchers["worker-0"] = make_cgroup_launcher(tmp_path, membership, files)
    cluster.start_worker(cpus=0)
    [worker] = cluster.get_json("workers")
    assert (worker["cpus"], worker["memory_bytes"]) == (1, 300 * MEBIBYTE)


def test_temporary_cluster_respects_cgroup_limits(stopped_cluster, tmp_path, results):
    cluster = stopped_cluster
    files = {"memory.max": 300 * MEBIBYTE, "cpu.max": "100000 100000"}
    cluster.launchers["run"] = make_cgroup_launcher(tmp_path, "0::/", files)
    job_file = cluster.write_job([make_task("t", "xargs -0 < /proc/$PPID/cmdline > out/x")])
    assert cluster.spawn("run", "run", job_file, "--results", results, "--local", 1).wait() == 0
    worker_command = read_tree(results)["t/x"]
    assert " --cpus 1 " in worker_command and f" --memory={300 * MEBIBYTE} " in worker_command


def test_reused_sandbox_has_no_logs_or_lists_of_the_previous_attempt(start_cluster, tmp_path, results):
    cluster = start_cluster(worker_count=1, cpus=1)
    changes = ['echo old; seq 99 >> "$HANDOFF_OUTPUTS"', f'ln "$HANDOFF_OUTPUTS" {tmp_path}/link-$$', "chmod 0 ../std*"]
    command = 'cat ../stdout "$HANDOFF_OUTPUTS" > out/x; [[ $(stat -c %A ../stdout) = -rw* ]]'
    tasks = [make_task(f"t{index}", f"{command}; {change}") for index, change in enumerate(changes * 7)]
    cluster.run("run", cluster.write_job(tasks), "--results", results)
    assert set(read_tree(results).values()) == {path.read_text() for path in tmp_path.glob("link-*")} == {"out/x\n"}
