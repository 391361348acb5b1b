"""The worker truncates a user's file that a task has bind-mounted into a directory of in/.

The task puts a site's index beside its input with a file bind mount, and exits within 1 s. With --control, it uses a
symbolic link.
"""

import time

from cluster_helper import IS_CONTROL, Cluster, enter_private_mount_namespace, exit_with_verdict

enter_private_mount_namespace()
with Cluster() as cluster:
    cluster.start_scheduler()
    cluster.start_worker("worker")
    user_path = cluster.directory / "genome.fa.fai"
    content = "chr1\t248956422\t6\t60\t61\n" * 1000
    user_path.write_text(content)
    (cluster.directory / "genome.fa").write_text(">chr1\nACGT\n")
    link_path = "in/files/genome.fa.fai"
    link_command = (
        f"ln -s {user_path} {link_path}"
        if IS_CONTROL
        else (f"rm in/files/genome.fa; touch {link_path}; mount --bind {user_path} {link_path}")
    )
    client = cluster.run_job(f"""
[files]
"genome.fa" = "genome.fa"

[tasks.count]
inputs = ["files/genome.fa"]
outputs = ["count"]
results = ["count"]
command = "{link_command}; wc -l < {link_path} > out/count"
""")
    time.sleep(2)
    print(client.stderr, cluster.read_log("worker"))
    status = user_path.stat()
exit_with_verdict(
    status.st_size != len(content),
    f"the user's file has {status.st_size} of {len(content)} bytes and mode {status.st_mode & 0o777:o}",
)
