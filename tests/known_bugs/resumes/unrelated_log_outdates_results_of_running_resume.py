"""A rerun of an unrelated task with keep_logs outdates what a running resume then delivers to the same directory.

The two jobs share no task, and the unrelated task reproduces its output. The running resume exits with 0, and the same
command then recomputes and replaces its result. With --control, the unrelated task has no keep_logs.
"""

from harness import IS_CONTROL, Cluster, SetupError, require_exit_code, run_scenario, wait_until

MAIN_JOB = """
[tasks.align]
outputs = ["bam"]
results = ["bam"]
command = 'echo reads > out/bam'

[tasks.call]
inputs = ["align/bam"]
outputs = ["vcf"]
results = ["vcf"]
command = 'touch ROOT/started; while [ -e ROOT/blocked ]; do sleep 0.1; done; date +%s%N > out/vcf'
"""
UNRELATED_JOB = f"""
[tasks.report]
keep_logs = {"false" if IS_CONTROL else "true"}
outputs = ["text"]
results = ["text"]
command = 'date +%s%N >&2; echo report > out/text'
"""
OPTIONS = ("--results", "out", "--resume")


def check_resume():
    with Cluster(worker_count=1) as cluster:
        cluster.write_file("main.toml", MAIN_JOB.replace("ROOT", str(cluster.directory)))
        cluster.write_file("unrelated.toml", UNRELATED_JOB)
        for name in ("main.toml", "unrelated.toml"):
            require_exit_code(cluster.run_command("run", name, *OPTIONS), 0)
        for name in ("out/call/vcf", "out/report/text", "started"):
            (cluster.directory / name).unlink()
        blocked_path = cluster.write_file("blocked", "")
        client = cluster.start_process("client", "run", "main.toml", *OPTIONS)
        wait_until((cluster.directory / "started").exists, "task call has started")
        require_exit_code(cluster.run_command("run", "unrelated.toml", *OPTIONS), 0)
        blocked_path.unlink()
        if client.wait(30) != 0:
            raise SetupError(f"the resume of main.toml exited with {client.returncode}")
        delivered_text = cluster.read_file("out/call/vcf")
        require_exit_code(cluster.run_command("run", "main.toml", *OPTIONS), 0)
        if cluster.read_file("out/call/vcf") != delivered_text:
            return "an unchanged --resume recomputed and replaced call/vcf directly after exit code 0"


run_scenario(check_resume)
