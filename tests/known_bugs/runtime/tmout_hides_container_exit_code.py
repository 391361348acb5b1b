"""With TMOUT in the worker's environment, a command that fails in a container counts as successful.

Hardened systems export TMOUT=900 from /etc/profile.d, and a worker that is started from such a login inherits it. This
script uses TMOUT=2 and a command that fails after 4 s. The wrapper is the manual's. With --control, TMOUT is unset.
"""

import shutil

from cluster_helper import IS_CONTROL, Cluster, exit_with_verdict

BUBBLEWRAP_WRAPPER = """bwrap --ro-bind /usr /usr --symlink usr/bin /bin --symlink usr/lib /lib \
  --symlink usr/lib64 /lib64 --dev /dev --proc /proc --unshare-all \
  --bind "$TMPDIR" /tmp --setenv TMPDIR /tmp --bind "$PWD" "$PWD" """
UNSHARE_WRAPPER = "unshare --map-root-user --pid --fork --mount-proc"

with Cluster() as cluster:
    cluster.environment.pop("TMOUT", None)
    cluster.start_scheduler()
    cluster.start_worker("worker", prefix=[] if IS_CONTROL else ["env", "TMOUT=2"])
    client = cluster.run_job(f"""
[tasks.call]
wrapper = '''{BUBBLEWRAP_WRAPPER if shutil.which("bwrap") else UNSHARE_WRAPPER}'''
outputs = ["calls.vcf"]
results = ["calls.vcf"]
retries = 0
command = '''
echo "first half" > out/calls.vcf
sleep 4
exit 3
echo "second half" >> out/calls.vcf
'''
""")
    print(client.stderr)
    result_path = cluster.directory / "job-results/call/calls.vcf"
    content = result_path.read_text() if result_path.exists() else None
exit_with_verdict(
    client.returncode == 0 or content is not None,
    f"the command exited with 3, run exited with {client.returncode}, and the result is {content!r}",
)
