"""Loses a worker while a job runs, so that `split` writes other bytes and `align` repeats one of its two results."""

from harness import Cluster, SetupError, require_exit_code, wait_until

JOB = """
hold_on_failure = "1h"

[tasks.split]
outputs = ["reads"]
command = 'date +%s%N > out/reads'

[tasks.align]
inputs = ["split/reads"]
outputs = ["bam", "version", "index"]
results = ["bam", "version"]
rerun = "RERUN_MODE"
command = 'echo $(cat in/split/reads) $(date +%s%N) > out/bam; cp out/bam out/index; echo 1.0 > out/version'

[tasks.call]
inputs = ["align/index"]
outputs = ["vcf"]
results = ["vcf"]
retries = 0
command = '''
echo started >> ROOT/starts
until [ -e ROOT/released ]; do sleep 0.1; done
test ! -e ROOT/fails
cp in/align/index out/vcf
'''
"""
COMMAND = ("run", "job.toml", "--results", "out", "--resume")


def check_resume_after_loss(rerun_mode, is_held):
    """Returns a description if an unchanged resume replaces a result directly after a command has exited with 0."""
    with Cluster(worker_count=1, scheduler_options=["--lease", "2s"]) as cluster:
        cluster.write_file("job.toml", JOB.replace("ROOT", str(cluster.directory)).replace("RERUN_MODE", rerun_mode))
        cluster.write_file("starts", "")
        client = cluster.start_process("client", *COMMAND)
        paths = [cluster.directory / "out" / name for name in ("align/bam", "align/version", "call/vcf")]
        wait_until(lambda: paths[0].exists() and paths[1].exists() and cluster.read_file("starts"), "call has started")
        cluster.workers["worker-0"].kill()
        cluster.start_worker("replacement")
        wait_until(lambda: cluster.read_file("starts").count("started") > 1, "call has started again")
        if is_held:
            cluster.write_file("fails", "")
        cluster.write_file("released", "")
        if client.wait(30) != int(is_held):
            raise SetupError(f"run exited with {client.returncode}, expected {int(is_held)}")
        if is_held:
            (cluster.directory / "fails").unlink()
            require_exit_code(cluster.run_command(*COMMAND), 0)
        delivered_texts = {path: path.read_text() for path in paths}
        cluster.run_command(*COMMAND, "--dry-run")
        result = cluster.run_command(*COMMAND)
        replaced_names = [path.name for path, text in delivered_texts.items() if path.read_text() != text]
        if replaced_names or result.returncode != 0:
            return f"an unchanged --resume exited with {result.returncode} and replaced {replaced_names}"
