"""After a scratch cleaner has removed its empty jobs/, a running worker stores outputs that every user can read.

The worker's directory is the root of a scratch disk, so it has lost+found and stays at mode 0755, and only the mode of
jobs/ protects the data. The worker recreates jobs/ and the job's directory with the umask instead of 0700. The same
happens to any worker directory that is removed as a whole. As root, the script also reads the file as user 65534.

--control: jobs/ is not removed.
"""

import os
import stat
import subprocess

from harness import IS_CONTROL, Cluster, report_verdict, run_script, wait_until

JOB = """
[tasks.call]
outputs = ["variants"]
results = ["variants"]
command = "echo confidential > out/variants"
"""


def is_readable_by_others(path, root):
    directories = [parent for parent in path.parents if parent.is_relative_to(root)]
    return bool(path.stat().st_mode & stat.S_IROTH) and all(
        parent.stat().st_mode & stat.S_IXOTH for parent in directories
    )


def main():
    os.umask(0o022)
    with Cluster() as cluster:
        cluster.root.chmod(0o755)
        directory = cluster.root / "scratch"
        (directory / "lost+found").mkdir(parents=True)
        cluster.start_scheduler()
        cluster.start_worker("w0", directory="scratch")
        if not IS_CONTROL:
            (directory / "jobs").rmdir()
        job_id = cluster.submit_job(JOB)
        wait_until(lambda: cluster.get_status(job_id)["state"] == "collecting", 30, "the task")
        replica = next((directory / f"jobs/{job_id}").glob("0.1.*"))
        for path in (directory, directory / "jobs", replica.parent, replica):
            print(stat.filemode(path.stat().st_mode), path.relative_to(cluster.root))
        if os.geteuid() == 0:
            reader = subprocess.run(
                ["cat", replica.relative_to(directory)],
                cwd=directory,
                user=65534,
                group=65534,
                extra_groups=[],
                capture_output=True,
                text=True,
            )
            print("user 65534 reads:", (reader.stdout or reader.stderr).strip())
        is_exposed = is_readable_by_others(replica, directory)
    return report_verdict(is_exposed, f"other users can read the output: {is_exposed}")


run_script(main)
