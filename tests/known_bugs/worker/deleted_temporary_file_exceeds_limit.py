"""An anonymous temporary file does not count towards --disk-limit if the task sees its directory at another path.

The task has the wrapper of docs/workers.md, and writes 200 MB to a tempfile.TemporaryFile on a worker with a limit of
50 MB. A deleted file in the /tmp of a container is missed likewise. With --control, the file keeps its name.

Requires: bwrap
Duration: 10 s
"""

from scenario import IS_CONTROL, MEGABYTE, make_task, read_tree, run_scenario

WRAPPER = (
    "bwrap --ro-bind /usr /usr --symlink usr/bin /bin --symlink usr/lib /lib --symlink usr/lib64 /lib64 "
    '--dev /dev --proc /proc --unshare-all --bind "$TMPDIR" /tmp --setenv TMPDIR /tmp --bind "$PWD" "$PWD"'
)
PROGRAM = f"""
import os, tempfile, time
with tempfile.{"NamedTemporaryFile" if IS_CONTROL else "TemporaryFile"}() as file:
    for _ in range(100):
        file.write(bytes(2_000_000))
        time.sleep(0.01)
    time.sleep(2)
    open("out/x", "w").write(str(os.fstat(file.fileno()).st_blocks * 512))
"""


def show_bug(cluster):
    job = [make_task("spill", ["/usr/bin/python3", "-c", PROGRAM], wrapper=WRAPPER)]
    cluster.start_scheduler()
    cluster.start_worker("--disk-limit", 50 * MEGABYTE)
    results = cluster.directory / "results"
    client = cluster.run("run", cluster.write_job(job), "--results", results, exit_code=None)
    if client.returncode == 0:
        return f"the task had allocated_bytes={read_tree(results)['spill/x']} with a limit of {50 * MEGABYTE}"
    assert "disk" in client.stdout + client.stderr, client.stderr


run_scenario(show_bug)
