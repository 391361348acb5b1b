"""An output that a full file system has truncated is saved and delivered with exit code 0.

Another program fills the file system of the first worker while a task runs. The task exports a table with the sqlite3
program, which exits with code 0 after ENOSPC, or with Perl if sqlite3 is not installed. A second worker has ample
space.
With --control, nothing fills the file system.
"""

import os
import shutil

from cluster_helper import IS_CONTROL, Cluster, enter_private_mount_namespace, exit_with_verdict, wait_until

ROW_COUNT = 1_000_000
SQLITE_COMMAND = f"sqlite3 :memory: 'select value from generate_series(1, {ROW_COUNT})' > out/rows.tsv"
PERL_COMMAND = f"""perl -e 'open(OUT, ">", "out/rows.tsv") or die; print OUT "$_\\n" for 1..{ROW_COUNT}; close(OUT)'"""

enter_private_mount_namespace()
with Cluster() as cluster:
    scratch_directory = cluster.mount_tmpfs("scratch", "200m")
    cluster.start_scheduler()
    cluster.start_worker("first", "--directory", scratch_directory / "worker", "default-limit")
    started_path, continue_path = cluster.directory / "started", cluster.directory / "continue"
    client = cluster.start_job(f"""
[tasks.export]
outputs = ["rows.tsv"]
command = '''
touch {started_path}; until [ -e {continue_path} ]; do sleep 0.1; done
{SQLITE_COMMAND if shutil.which("sqlite3") else PERL_COMMAND}
sleep 1
'''

[tasks.count]
inputs = ["export/rows.tsv"]
outputs = ["row_count"]
results = ["row_count"]
command = "wc -l < in/export/rows.tsv > out/row_count"
""")
    wait_until(started_path.exists, 30, "the task's start")
    cluster.start_worker("second")
    if not IS_CONTROL:
        status = os.statvfs(scratch_directory)
        with open(scratch_directory / "file_of_another_program", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, status.f_bavail * status.f_frsize - (3 << 20))
    continue_path.touch()
    exit_code = client.wait(120)
    print(cluster.read_log("job"), cluster.run_command("events", "1").stdout)
    result_path = cluster.directory / "job-results/count/row_count"
    row_count = int(result_path.read_text()) if result_path.exists() else None
exit_with_verdict(
    exit_code == 0 and row_count != ROW_COUNT,
    f"run exited with {exit_code}, and the consumer read {row_count} of {ROW_COUNT} rows",
)
