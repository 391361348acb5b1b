"""Inputs are ordinary, private files, with every method of staging that a worker's privileges allow."""

import hashlib
import os
import random
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from harness import make_wait_command, read_tree, wait_until

MEGABYTE = 1_000_000
AS_USER = ["unshare", "--map-user=1000", "--map-group=1000"]
LAUNCHERS = {
    "default": [],
    "user": AS_USER,
    "root_without_mounts": ["unshare", "--map-root-user", "setpriv", "--bounding-set=-sys_admin"],
    "user_without_namespaces": [
        *AS_USER,
        "--keep-caps",
        "sh",
        "-c",
        'echo 0 > /proc/sys/user/max_user_namespaces; exec setpriv --inh-caps=-all --ambient-caps=-all "$@"',
        "sh",
    ],
}
# LeakSanitizer fails under ptrace.
STRACE = ["strace", "-Dfqq", "--seccomp-bpf", "--env=LSAN_OPTIONS=detect_leaks=0"]
WITH_OVERLAY = ["default", "user"]
WITHOUT_OVERLAY = ["root_without_mounts", "user_without_namespaces"]

# Python statements that change the file at `path`.
CHANGES = {
    "open_read_only_truncating": "os.open(path, os.O_RDONLY | os.O_TRUNC)",
    "chmod_then_truncating": "os.chmod(path, 0o600); os.open(path, os.O_RDONLY | os.O_TRUNC)",
    "reopen_truncating": "os.open(f'/proc/self/fd/{os.open(path, os.O_PATH)}', os.O_RDONLY | os.O_TRUNC)",
    "truncate_and_regrow": "size = os.path.getsize(path); os.open(path, os.O_TRUNC); os.truncate(path, size)",
    "truncate": "os.truncate(path, 1)",
    "write_keeping_time": (
        "old = os.stat(path); open(path, 'r+b', 0).write(b'changed'); os.utime(path, ns=(0, old.st_mtime_ns))"
    ),
    "mmap": "mmap.mmap(os.open(path, os.O_RDWR), 0)[:7] = b'changed'",
    "punch_hole": "subprocess.check_call(['fallocate', '--punch-hole', '--length', '65536', path])",
    "copy_file_range": "file = os.open(path, os.O_RDWR); os.copy_file_range(file, file, 100, 4096, 0)",
    "rename_then_write": "os.rename(path, 'moved'); open('moved', 'r+b', 0).write(b'changed')",
    "link_then_truncating": "os.link(path, 'linked'); os.open('linked', os.O_RDONLY | os.O_TRUNC)",
    "unreadable": "os.chmod(path, 0)",
}


def make_task(name, command, inputs, **keys):
    return {
        "name": name,
        "command": command,
        "inputs": inputs,
        "outputs": ["x"],
        "results": ["x"],
        "retries": 0,
        **keys,
    }


def write_random_file(path, size_bytes):
    """Returns the output of `md5sum <` for the file."""
    data = random.Random(path.name).randbytes(size_bytes)
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(data)
    return f"{hashlib.md5(data).hexdigest()}  -\n"


def get_read_bytes(worker):
    """Returns what the worker's own threads have read. /proc/PID/io would include its finished tasks."""
    return sum(int(path.read_text().split()[1]) for path in Path(f"/proc/{worker.process.pid}/task").glob("*/io"))


def count_moved_pages():
    """Returns how many pages the kernel has compacted or evicted since the machine's start."""
    counters = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    return sum(int(counters.get(name, 0)) for name in ("pgmigrate_success", "pgmigrate_fail", "pgsteal_file"))


@pytest.fixture
def start_worker(start_cluster):
    """Returns a cluster whose only worker has the privileges of `mode`."""

    def start(mode, *arguments, cpus=2, prefix=()):
        if subprocess.run([*LAUNCHERS[mode], "true"]).returncode != 0:
            pytest.skip("this machine has no user namespaces")
        cluster = start_cluster(worker_count=0)
        cluster.launchers["worker"] = [*prefix, *LAUNCHERS[mode]]
        cluster.start_worker(*arguments, name="worker", cpus=cpus)
        log = cluster.read_log("worker")
        if mode in WITH_OVERLAY and "inputs as " in log:
            pytest.skip("this worker cannot mount an overlay")
        assert mode in WITH_OVERLAY or "overlay" not in log
        return cluster

    return start


@pytest.fixture
def run_tasks(results):
    """Runs a job, and returns the text of each task's result."""

    def run(cluster, tasks):
        cluster.run("run", cluster.write_job(tasks), "--results", results)
        return {path.removesuffix("/x"): text for path, text in read_tree(results).items()}

    return run


@pytest.mark.parametrize("source", ["output", "upload", "directory"])
@pytest.mark.parametrize("mode", LAUNCHERS)
def test_no_call_changes_what_another_consumer_reads(start_worker, run_tasks, tmp_path, mode, source):
    cluster = start_worker(mode, cpus=2 * len(CHANGES))
    data = tmp_path / "data" / "x"
    expected = write_random_file(data, 2 * MEGABYTE)
    tasks = [{"files": dict.fromkeys(CHANGES, str(data))}] if source == "upload" else []
    for name, change in CHANGES.items():
        object_name = f"files/{name}" if source == "upload" else f"{name}/x"
        path = f"in/{object_name}/x" if source == "directory" else f"in/{object_name}"
        if source != "upload":
            command = f"cp -r {data.parent if source == 'directory' else data} out/x"
            tasks.append({"name": name, "command": command, "outputs": ["x"]})
        started, changed = tmp_path / f"{name}-started", tmp_path / f"{name}-changed"
        (tmp_path / f"{name}.py").write_text(f"import mmap, os, subprocess, sys\npath = '{path}'\n{change}\n")
        # The first consumer may get a private copy, and the next two share a file.
        inputs = [object_name, f"first-{name}/x"]
        read = f"md5sum < {path} > out/x"
        write = f"{sys.executable} -IS {tmp_path}/{name}.py; touch out/x {changed}"
        tasks += [
            make_task(f"first-{name}", read, [object_name]),
            make_task(f"reader-{name}", f"touch {started}; {make_wait_command(changed)}; {read}", inputs),
            make_task(f"writer-{name}", f"{make_wait_command(started)}; {write}", inputs),
            make_task(f"later-{name}", read, [object_name, f"writer-{name}/x"]),
        ]
    outputs = run_tasks(cluster, tasks)
    assert {name for name, text in outputs.items() if text != ("" if name.startswith("writer") else expected)} == set()
    if mode in WITH_OVERLAY:
        assert cluster.get_status(1)["attempt_count"] == sum("name" in task for task in tasks)


@pytest.mark.parametrize("mode", LAUNCHERS)
def test_usual_tools_work_on_inputs(start_worker, run_tasks, mode):
    make_data = """
        awk 'BEGIN { srand(1); for (i = 1; i <= 60000; i++)
            print "c\\t" i "\\t" i + 1 "\\t" rand() rand() rand() rand() }' > out/t.bed
        gzip -1k out/t.bed; xz -0k out/t.bed; bgzip -l1 < out/t.bed > out/b.bed.gz; tabix -p bed out/b.bed.gz
        (printf '@SQ\\tSN:c\\tLN:99999\\n'
         awk '{ print $4 "\\t0\\tc\\t" $2 "\\t9\\t1M\\t*\\t0\\t0\\tA\\t*" }' out/t.bed) |
            samtools view -1 -o out/r.bam; samtools index out/r.bam
        sqlite3 out/t.db 'create table t(a, b, c, d)' '.mode tabs' '.import out/t.bed t'
        mkdir out/d; cp out/t.bed.gz out/t.bed out/d
    """
    names = ["t.bed", "t.bed.gz", "t.bed.xz", "b.bed.gz", "b.bed.gz.tbi", "r.bam", "r.bam.bai", "t.db", "d"]
    commands = {
        "gunzip": "rm t.bed; gunzip t.bed.gz; wc -l < t.bed",
        "gunzip_in_directory": "rm d/t.bed; gunzip d/t.bed.gz; wc -l < d/t.bed",
        "gzip": "rm t.bed.gz; gzip -1 t.bed; zcat t.bed.gz | wc -l",
        "bgzip": "bgzip -d b.bed.gz; wc -l < b.bed",
        "xz": "rm t.bed; xz -d t.bed.xz; wc -l < t.bed",
        "tar": "tar -c . | (sleep 0.3; tar -xO ./t.bed) | wc -l",
        "rsync": "rsync -aH --remove-source-files . ../../copy; wc -l < ../../copy/t.bed",
        "samtools": "samtools view -c r.bam c; samtools index r.bam",
        "tabix": "tabix b.bed.gz c | wc -l; tabix -f -p bed b.bed.gz",
        "sqlite3": "sqlite3 t.db 'create index i on t(b)' 'select count(*) from t'",
    }
    retries = 0 if mode in WITH_OVERLAY else 1
    tasks = [{"name": "p", "command": make_data, "outputs": names}] + [
        make_task(name, f"exec > out/x 2>&1; cd in/p; {command}", ["p/*"], retries=retries)
        for name, command in commands.items()
    ]
    assert run_tasks(start_worker(mode, cpus=4), tasks) == dict.fromkeys(commands, "60000\n")


@pytest.mark.parametrize("size_bytes", [100, 2 * MEGABYTE])
@pytest.mark.parametrize("mode", WITH_OVERLAY)
def test_other_consumers_change_no_attribute(start_worker, run_tasks, tmp_path, mode, size_bytes):
    show = "stat -c '%h %a %z %y' in/p/x"
    first = f"{show} > before; touch {tmp_path}/started; {make_wait_command(tmp_path / 'changed')}; {show} | cmp before"
    outputs = run_tasks(
        start_worker(mode),
        [
            {"name": "p", "command": f"head -c {size_bytes} /dev/zero > out/x", "outputs": ["x"]},
            make_task("first", f"ls -A -I '.tmp[0-9]*' > out/x; {first}; stat -c %h in/p/x >> out/x", ["p/x"]),
            make_task("gate", f"{make_wait_command(tmp_path / 'started')}; touch out/x", []),
            make_task("second", f"chmod 400 in/p/x; touch in/p/x out/x {tmp_path}/changed", ["p/x", "gate/x"]),
        ],
    )
    assert outputs["first"].split() == ["in", "out", "1"]


@pytest.mark.parametrize("is_reader_first", [True, False])
@pytest.mark.parametrize("mode", WITHOUT_OVERLAY)
def test_changed_modification_time_is_private(start_worker, run_tasks, tmp_path, mode, is_reader_first):
    commands = {"reader": "true", "changer": "touch -h -d @2000 in/p/x"}
    first, second = ("reader", "changer") if is_reader_first else ("changer", "reader")
    started, changed, show = tmp_path / "started", tmp_path / "changed", "stat -c %Y in/p/x > out/x"
    tasks = [
        {"name": "p", "command": "head -c 2MB /dev/urandom > out/x; touch -d @1000 out/x", "outputs": ["x"]},
        make_task(first, f"{commands[first]}; touch {started}; {make_wait_command(changed)}; {show}", ["p/x"]),
        make_task("gate", f"{make_wait_command(started)}; touch out/x", []),
        make_task(second, f"{commands[second]}; touch {changed}; {show}", ["p/x", "gate/x"]),
    ]
    assert run_tasks(start_worker(mode), tasks) == {"reader": "1000\n", "changer": "2000\n", "gate": ""}


def test_idle_unpacked_directory_yields_to_a_disk_hint(start_worker, run_tasks):
    cluster = start_worker("root_without_mounts", "--disk-limit", 20 * MEGABYTE)
    list_copies = f"ls -d {cluster.workers['worker'].directory}/jobs/1/staged-*"
    wait_for_removal = f"while {list_copies}; do sleep 0.05; done; touch out/x"
    tasks = [
        {"name": "p", "command": "mkdir out/d; head -c 5MB /dev/urandom > out/d/f", "outputs": ["d"], "disk": "11MB"},
        make_task("private", "touch out/x", ["p/d"], disk="10KB"),  # The first reader gets a private copy.
        make_task("shared", f"{list_copies} > out/x", ["p/d", "private/x"], disk="10KB"),
        make_task("large", wait_for_removal, ["shared/x"], disk="12MB", timeout="20s"),
        make_task("last", "touch out/x", ["p/d", "large/x"], disk="10KB"),
    ]
    assert "staged-" in run_tasks(cluster, tasks)["shared"]


def test_copies_for_a_retry_take_no_space_from_its_disk_hint(start_worker, run_tasks, tmp_path):
    cluster = start_worker("root_without_mounts", "--disk-limit", 20 * MEGABYTE)
    started, finished = tmp_path / "started", tmp_path / "finished"
    retry = f"((HANDOFF_ATTEMPT > 1)); head -c 1900000 /dev/zero > out/x; sleep 1; touch {finished}"
    tasks = [
        {"name": "p", "command": "head -c 6MB /dev/urandom > out/x", "outputs": ["x"], "disk": "6100KB"},
        make_task("reserver", f"touch out/x {started}; {make_wait_command(finished)}", ["p/x"], disk="8MB"),
        make_task("gate", f"{make_wait_command(started)}; touch out/x", [], disk="10KB"),
        make_task("retried", retry, ["p/x", "gate/x"], disk="2MB", retries=1),
    ]
    run_tasks(cluster, tasks)
    assert cluster.get_status(1)["attempt_count"] == 5


@pytest.mark.parametrize("mode", LAUNCHERS)
def test_large_input_can_become_output(start_worker, run_tasks, tmp_path, mode):
    expected = write_random_file(tmp_path / "data" / "x", 2 * MEGABYTE)
    commands = {
        "move": "mv in/p/x out/x",
        "link": "ln in/p/x out/x",
        "relative": "ln -s ../in/p/x out/x",
        "absolute": "ln -s $PWD/in/p/x out/x",
        "put": "handoff put x in/p/x",
        "link_via_tmpdir": "ln in/p/x $TMPDIR; ln $TMPDIR/x out",
        "background_writer": "(sleep 0.5; cat in/p/x) > out/x &",
        "moved_parent": "rmdir out; mv in/p/d out",
        "directory_move": "mv in/p/d out/x",
        "directory_link": "ln -s $PWD/in/p/d out/x",
        "directory_with_link": "mkdir out/x; ln -s $PWD/in/p/x out/x",
        "directory_with_move": "mkdir out/x; mv in/p/x out/x",
    }
    producer = {"name": "p", "command": f"cp -r {tmp_path}/data out/d; cp out/d/x out", "outputs": ["x", "d"]}
    tasks = [producer]
    for name, command in commands.items():
        path = f"in/{name}/x/x" if name.startswith("directory") else f"in/{name}/x"
        tasks.append(make_task(name, command, ["p/*"], results=[]))
        tasks.append(make_task(f"read_{name}", f"md5sum < {path} > out/x", [f"{name}/x"]))
    assert run_tasks(start_worker(mode), tasks) == {f"read_{name}": expected for name in commands}


@pytest.mark.parametrize("source", ["file", "directory"])
@pytest.mark.parametrize("mode", ["default", "user_without_namespaces"])
def test_reference_is_read_a_few_times_for_many_tasks(start_worker, run_tasks, results, tmp_path, mode, source):
    size_bytes = 20 * MEGABYTE
    cluster = start_worker(mode, "--disk-limit", 4 * size_bytes, cpus=1)
    expected = write_random_file(tmp_path / "data" / "x", size_bytes)
    name, path = ("data/x", "in/p/r") if source == "file" else ("data", "in/p/r/x")
    tasks = [{"name": "p", "command": f"cp -r {tmp_path}/{name} out/r", "outputs": ["r"]}]
    for index in range(12):
        inputs = ["p/r", f"t{index - 1}/x"] if index else ["p/r"]
        tasks.append(make_task(f"t{index}", f"md5sum < {path} > out/x", inputs))
    # Compaction removes pages from the worker's mapping, as an eviction does, and the worker must then verify again.
    # So a job with too many reads is repeated if the kernel has moved pages meanwhile. So is one with a
    # single extra read, which the worker needs if another program's sync cleans an archive's pages as it is written.
    for _ in range(8):
        moved_count, earlier_bytes = count_moved_pages(), get_read_bytes(cluster.workers["worker"])
        assert set(run_tasks(cluster, tasks).values()) == {expected}
        read_count = (get_read_bytes(cluster.workers["worker"]) - earlier_bytes) / size_bytes
        if read_count < 5.5 or (read_count >= 6.5 and count_moved_pages() == moved_count):
            break
        shutil.rmtree(results)
        wait_until(lambda: not cluster.workers["worker"].list_job_entries())
    assert read_count < 5.5


@pytest.mark.parametrize(("mode", "link_count"), [("default", 500), ("user_without_namespaces", 0)])
def test_gather_beyond_descriptor_limit_links_replicas_only_behind_overlay(start_worker, run_tasks, mode, link_count):
    cluster = start_worker(mode, "--disk-limit", "500MB", prefix=["prlimit", "--nofile=400"])
    names = [str(index) for index in range(500)]
    producer = {"name": "p", "command": "for name in $(seq 0 499); do echo $name > out/$name; done", "outputs": names}
    count_linked = f"find {cluster.workers['worker'].directory}/jobs/1 -maxdepth 1 -type f -links 2 | wc -l"
    outputs = run_tasks(cluster, [producer, make_task("c", f"(cat in/p/* | sort -n; {count_linked}) > out/x", ["p/*"])])
    assert outputs["c"].split() == [*names, str(link_count)]


def test_gather_beyond_descriptor_limit_needs_no_space_for_copies(start_worker, run_tasks):
    cluster = start_worker("user_without_namespaces", "--disk-limit", "40MB", prefix=["prlimit", "--nofile=400"])
    names = [f"{index:03}" for index in range(500)]
    producer = {"name": "p", "command": "head -c 35MB /dev/zero | split -b 70000 -d -a 3 - out/", "outputs": names}
    consumer = make_task("c", "cat in/p/* | wc -c > out/x", ["p/*"], disk="100KB")
    assert run_tasks(cluster, [producer | {"disk": "36MB"}, consumer]) == {"c": f"{35 * MEGABYTE}\n"}


@pytest.mark.parametrize("mode", ["default", "user_without_namespaces"])
def test_sparse_files_stay_sparse(start_worker, run_tasks, mode):
    command = "mkdir out/d; echo a > f; truncate -s 20M f; echo b >> f; truncate -s 30M f; cp f out/d; handoff put p f"
    producer = {
        "name": "p",
        "command": f"{command}; ln f out/f; md5sum < f > out/sum",
        "outputs": ["d", "p", "f", "sum"],
    }
    check = "cd in/p; for f in d/f p f; do md5sum < $f | cmp sum; done; du -k d/f p f | cut -f1 > ../../out/x"
    outputs = run_tasks(start_worker(mode), [producer, make_task("a", check, ["p/*"]), make_task("b", check, ["p/*"])])
    assert max(int(kilobytes) for text in outputs.values() for kilobytes in text.split()) < 100


def test_container_command_sees_inputs_outside_its_namespace(start_worker, run_tasks):
    cluster = start_worker("default")
    worker_root = f"/proc/{cluster.workers['worker'].process.pid}/root"
    producer = {"name": "p", "command": f"head -c {2 * MEGABYTE} /dev/zero > out/x", "outputs": ["x"]}
    consumer = make_task("c", f'docker() {{ wc -c < "{worker_root}$PWD/$1"; }}; docker in/p/x > out/x', ["p/x"])
    assert run_tasks(cluster, [producer, consumer]) == {"c": f"{2 * MEGABYTE}\n"}


@pytest.mark.parametrize("mode", ["default", "user_without_namespaces"])
def test_copy_inputs_gives_private_files_without_namespace(start_worker, run_tasks, mode):
    producer = {"name": "p", "command": f"head -c {2 * MEGABYTE} /dev/urandom > out/x", "outputs": ["x"]}
    consumer = make_task("c", "(stat -c %h in/p/x; readlink /proc/self/ns/mnt) > out/x", ["p/x"], copy_inputs=True)
    assert run_tasks(start_worker(mode), [producer, consumer])["c"].split() == ["1", os.readlink("/proc/self/ns/mnt")]


def test_supervisor_does_not_freeze_a_slow_mount(start_worker):
    """A worker has no lease while it tests its first overlay, and the supervisor stops tasks every 250 ms."""
    prefix = [*STRACE, "--trace=mount", "--inject=mount:delay_exit=300ms"]
    cluster = start_worker("default", prefix=prefix)
    assert [row["state"] for row in cluster.get_json("workers")] == ["active"]


def test_input_is_verified_again_after_a_delayed_start(start_cluster, results, tmp_path):
    cluster = start_cluster(worker_count=0)
    sandbox = cluster.directory / "worker/jobs/1/sandbox-1"
    # The worker makes this call between staging the inputs and starting the command.
    delay = ["--trace=/^rename", f"--trace-path={sandbox}/tmp", "--inject=/^rename:delay_enter=3s"]
    cluster.launchers["worker"] = [*STRACE, *delay]
    cluster.start_worker(name="worker")
    (tmp_path / "u").write_text("saved")
    job = cluster.submit([{"files": {"u": str(tmp_path / "u")}}, make_task("c", "cp in/files/u out/x", ["files/u"])])
    staged_path = sandbox / "work/in/files/u"
    wait_until(lambda: staged_path.exists() and staged_path.read_text() == "saved")
    staged_path.write_text("wrong")
    cluster.run("collect", job, "--results", results)
    assert read_tree(results) == {"c/x": "saved"}


@pytest.mark.parametrize("size_bytes", [100, 2 * MEGABYTE])
@pytest.mark.parametrize("mode", ["default", "user_without_namespaces"])
def test_modification_times_survive_transfer_and_scheduler_restart(start_worker, results, tmp_path, mode, size_bytes):
    cluster = start_worker(mode)
    expected = {"files/u": 1_500_000_000_000_000_001}
    expected |= {
        f"p/{name}": 1_600_000_000_000_000_001 + index for index, name in enumerate(["bam", "put", "bai", "d/x"])
    }
    write_random_file(tmp_path / "u", size_bytes)
    os.utime(tmp_path / "u", ns=(0, expected["files/u"]))
    commands = [f"cd out; mkdir d; head -c {size_bytes} /dev/urandom | tee bam put bai > d/x; touch -d @1 d"]
    commands += [
        f"touch -d @{time_ns // 10**9}.{time_ns % 10**9:09} {path[2:]}"
        for path, time_ns in expected.items()
        if path.startswith("p/")
    ]
    names = ["bam", "put", "bai", "d"]
    tasks = [
        {"files": {"u": str(tmp_path / "u")}},
        {"name": "p", "command": "; ".join([*commands, "handoff put put put"]), "outputs": names, "results": names},
        make_task("gate", f"touch {tmp_path}/started out/x", ["p/bam"]),
        make_task("c", f"cd in; stat -c %.9Y {' '.join(expected)} > ../out/x", ["files/u", "p/*"], cpus=3),
    ]
    cluster.run("submit", cluster.write_job(tasks))
    wait_until((tmp_path / "started").exists)
    cluster.kill_scheduler()
    cluster.start_scheduler()
    cluster.launchers["late"] = LAUNCHERS[mode]
    cluster.start_worker(name="late", cpus=3)
    cluster.run("collect", 1, "--results", results)
    assert (results / "c" / "x").read_text().replace(".", "").split() == [str(time_ns) for time_ns in expected.values()]
    del expected["files/u"]
    assert {path: (results / path).stat().st_mtime_ns for path in expected} == expected


@pytest.mark.parametrize("mode", sorted(WITH_OVERLAY))
def test_link_to_a_descriptor_in_an_overlay_is_an_error_of_the_task(start_worker, results, mode):
    cluster = start_worker(mode)
    producer = {"name": "p", "command": f"head -c {2 * MEGABYTE} /dev/urandom > out/x", "outputs": ["x"]}
    job_file = cluster.write_job([producer, make_task("t", "ln -s /dev/stdout out/x", ["p/x"])])
    assert "/dev/stdout" in cluster.run("run", job_file, "--results", results, exit_code=1).stderr
    assert cluster.get_tasks(1)["t"]["attempt_count"] == 1


@pytest.mark.parametrize("mode", WITH_OVERLAY)
def test_reused_sandbox_shows_nothing_of_earlier_attempts(start_worker, run_tasks, mode):
    changes = [
        "true",
        "echo changed > in/p/x; touch in/p/new",
        "rm -r in",
        "rmdir out; mv in/p/d out; rm out/x",
        'rmdir "$TMPDIR"; mv in/p/d "$TMPDIR"',
        'mv in/p/x "$TMPDIR"',
        "true",
    ]
    producer = "mkdir out/d; head -c 2MB /dev/zero > out/x; echo a > out/d/x"
    tasks = [{"name": "p", "command": producer, "outputs": ["x", "d"]}]
    show = 'state=$(find in/p out -mindepth 1 | sort; ls; ls -A "$TMPDIR"/; wc -c < in/p/x)'
    for index, change in enumerate(changes):
        inputs = ["p/*", f"t{index - 1}/x"] if index else ["p/*"]
        tasks.append(make_task(f"t{index}", f"{show}; {change}; echo $state > out/x", inputs))
    outputs = run_tasks(start_worker(mode, cpus=1), tasks)
    assert set(outputs.values()) == {"in/p/d in/p/d/x in/p/x in out 2000000\n"}


@pytest.mark.parametrize("mode", WITH_OVERLAY)
def test_small_input_beside_a_large_one_is_an_ordinary_file(start_worker, run_tasks, mode):
    producer = """
        cd out; head -c 2MB /dev/zero > large; echo 'echo a' > s; touch -d @1000 s; echo a | gzip > z.gz; touch empty
    """
    commands = {
        "move": ("mv in/p/s out/x", "echo a\n"),
        "link": ("ln in/p/s out/x", "echo a\n"),
        "append": ("echo b >> in/p/s; cp in/p/s out/x", "echo a\nb\n"),
        "execute": ("in/p/s > out/x", "a\n"),
        "gunzip": ("gunzip in/p/z.gz; mv in/p/z out/x", "a\n"),
        "attributes": ("stat -c '%h %s %Y' in/p/s | cat - in/p/empty > out/x", "1 7 1000\n"),
    }
    tasks = [{"name": "p", "command": producer, "outputs": ["large", "s", "z.gz", "empty"]}]
    tasks += [make_task(name, command, ["p/*"]) for name, (command, _) in commands.items()]
    assert run_tasks(start_worker(mode), tasks) == {name: expected for name, (_, expected) in commands.items()}
