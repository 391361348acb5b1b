"""Two jobs with `--only` leave results of different runs of a random step if an unrelated variable differs.

With --control, the variable has one value.
"""

from harness import IS_CONTROL, Cluster, require_exit_code, run_scenario

JOB = '[tasks.split]\noutputs = ["x"]\ncommand = "cat /proc/sys/kernel/random/uuid > out/x"\n'
ARRAY = '[tasks.{0}]\ninputs = ["split/x"]\noutputs = ["x"]\nresults = ["x"]\ncommand = "cp in/split/x out/x"\n'


def show_bug():
    with Cluster(worker_count=0) as cluster:
        cluster.write_file("job.toml", JOB + ARRAY.format("train") + ARRAY.format("test"))
        arguments = ["run", "job.toml", "--results", "out", "--local", "1", "--resume", "--only"]
        require_exit_code(cluster.run_command(*arguments, "train", environment={"EDITOR": "vi"}), 0)
        result = cluster.run_command(*arguments, "test", environment={"EDITOR": "vi" if IS_CONTROL else "nano"})
        if result.returncode == 0 and cluster.read_file("out/train/x") != cluster.read_file("out/test/x"):
            return "train and test are from different runs of split, and both jobs exited with 0"


run_scenario(show_bug)
