"""`--only` without `--resume` reruns a random step whose result exists, fails, and outdates the untouched results.

With --control, that job is left out.
"""

from harness import IS_CONTROL, Cluster, require_exit_code, run_scenario

JOB = '[tasks.split]\noutputs = ["x"]\nresults = ["x"]\ncommand = "cat /proc/sys/kernel/random/uuid > out/x"\n'
ARRAY = '[tasks.{0}]\ninputs = ["split/x"]\noutputs = ["x"]\nresults = ["x"]\ncommand = "cp in/split/x out/x"\n'


def show_bug():
    with Cluster(worker_count=1) as cluster:
        cluster.write_file("job.toml", JOB + ARRAY.format("train") + ARRAY.format("test"))
        arguments = ["run", "job.toml", "--results", "out"]
        require_exit_code(cluster.run_command(*arguments, "--only", "split", "--only", "train"), 0)
        original_model = cluster.read_file("out/train/x")
        if not IS_CONTROL and cluster.run_command(*arguments, "--only", "test").returncode == 0:
            return None
        require_exit_code(cluster.run_command(*arguments, "--resume"), 0)
        if cluster.read_file("out/train/x") != original_model:
            return "the resume replaces split and train, although the failed job has delivered nothing"


run_scenario(show_bug)
