"""Only a kill in the worker's own memory cgroup makes a command's SIGKILL count as out of memory."""

import subprocess
import tempfile
from contextlib import closing
from pathlib import Path

import pytest
from harness import Cluster

# Files stand in for the kernel's counts, in a mount namespace of the worker.
MOUNT_SCRIPT = 'mount --bind "$0/vmstat" /proc/vmstat && mount --bind "$0/cgroup" /proc/$$/cgroup && ' + (
    'mount --bind "$0/cgroups" /sys/fs/cgroup && exec "$@"'
)


@pytest.fixture
def counters():
    """A directory in tmpfs. On a busy disk, a write can block for longer than the worker takes a kill for recent."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        yield Path(name)


@pytest.mark.parametrize(
    ("counter", "expected_outcome"), [("vmstat", "failed"), ("cgroups/job/memory.events", "out_of_memory")]
)
def test_kill_counts_only_in_the_cgroup_of_the_worker(tmp_path, counters, counter, expected_outcome):
    (counters / "cgroups/job").mkdir(parents=True)
    (counters / "cgroup").write_text("0::/job\n")
    for name in ("vmstat", "cgroups/job/memory.events"):
        (counters / name).write_text("first 0\noom_kill 0\n")
    launcher = ["unshare", "--mount", "sh", "-c", MOUNT_SCRIPT, counters]
    if subprocess.run([*launcher, "true"], check=False).returncode != 0:
        pytest.skip("cannot mount in a new namespace")
    # The count keeps rising, so it is new however late the worker reads it.
    count_kills = f"for ((count = 1; ; ++count)); do printf 'first 0\\noom_kill %d\\n' $count 1<> {counters}/{counter}"
    with closing(Cluster(tmp_path / "cluster")) as cluster:
        cluster.start_scheduler()
        cluster.launchers["worker-0"] = launcher
        cluster.start_worker()
        with subprocess.Popen(["bash", "-c", f"{count_kills}; done"]) as counting_process:
            try:
                task = {"name": "t", "command": "sleep 0.5; kill -KILL $$", "retries": 0}
                cluster.run("run", cluster.write_job([task]), "--results", tmp_path / "results", exit_code=1)
            finally:
                counting_process.kill()
        assert cluster.get_json("logs", 1, "t")["last_report"]["exit"]["outcome"] == expected_outcome
