"""Two jobs with `--only` that run at the same time leave results of different runs of a random step.

With --control, the second job starts after the first has ended.
"""

from harness import IS_CONTROL, Cluster, require_exit_code, run_scenario

JOB = '[tasks.split]\noutputs = ["x"]\ncommand = "sleep 2; cat /proc/sys/kernel/random/uuid > out/x"\n'
ARRAY = '[tasks.{0}]\ninputs = ["split/x"]\noutputs = ["x"]\nresults = ["x"]\ncommand = "cp in/split/x out/x"\n'


def show_bug():
    with Cluster(worker_count=1) as cluster:
        cluster.write_file("job.toml", JOB + ARRAY.format("train") + ARRAY.format("test"))
        arguments = ["job.toml", "--results", "out", "--only"]
        require_exit_code(cluster.run_command("run" if IS_CONTROL else "submit", *arguments, "train"), 0)
        exit_codes = [
            cluster.run_command("run", *arguments, "test").returncode,
            cluster.run_command("wait", "1").returncode,
        ]
        if exit_codes == [0, 0] and cluster.read_file("out/train/x") != cluster.read_file("out/test/x"):
            return "train and test are from different runs of split, and both jobs exited with 0"


run_scenario(show_bug)
