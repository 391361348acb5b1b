"""A repeated `reproduce` keeps a download that was made from a result which has been recomputed since.

With --control, the result is not recomputed between the two commands.
"""

from harness import IS_CONTROL, Cluster, require_exit_code, run_scenario

JOB = """
[tasks.sample]
outputs = ["reads"]
results = ["reads"]
command = "cat /proc/sys/kernel/random/uuid > out/reads"

[tasks.index]
inputs = ["sample/reads"]
outputs = ["index"]
command = "cp in/sample/reads out/index"

[tasks.fetch]
outputs = ["panel"]
retries = 0
command = "sleep 1; test ! -e OUTAGE_PATH && touch out/panel"

[tasks.call]
inputs = ["sample/reads", "index/index", "fetch/panel"]
retries = 0
command = "false"
"""


def show_bug():
    with Cluster(worker_count=1) as cluster:
        outage_path = cluster.directory / "outage"
        cluster.write_file("job.toml", JOB.replace("OUTAGE_PATH", str(outage_path)))
        run = ["run", "job.toml", "--results", "out", "--resume"]
        reproduce = ["reproduce", "job.toml", "call", "--results", "out", "--directory", "debug"]
        require_exit_code(cluster.run_command(*run, is_quiet=True), 1)
        outage_path.touch()
        require_exit_code(cluster.run_command(*reproduce, is_quiet=True), 1)
        outage_path.unlink()
        if not IS_CONTROL:
            (cluster.directory / "out/sample/reads").unlink()
        require_exit_code(cluster.run_command(*run, is_quiet=True), 1)
        require_exit_code(cluster.run_command(*reproduce), 0)
        if cluster.read_file("debug/work/in/sample/reads") != cluster.read_file("debug/work/in/index/index"):
            return "index/index was made from other bytes than those of sample/reads beside it"


run_scenario(show_bug)
