"""Right after exit code 0, a resume without any change recomputes and replaces every result.

The corrected job adopts the nondeterministic task `split` and has to run it again. Its empty logs are unchanged, so
they are not delivered again, and their records stay older than the new digest. With --control, `split` has no
keep_logs.
"""

from harness import IS_CONTROL, Cluster, require_exit_code, run_scenario

JOB = """
hold_on_failure = "1h"

[tasks.split]
outputs = ["first", "second"]
keep_logs = KEEP_LOGS
command = 'od -An -N8 -tx8 /dev/urandom | tee out/first > out/second'

[tasks.train]
inputs = ["split/first"]
outputs = ["model"]
results = ["model"]
command = 'cat in/split/first > out/model # PROGRAM'

[tasks.test]
inputs = ["split/second"]
outputs = ["score"]
results = ["score"]
retries = 0
command = 'PROGRAM in/split/second > out/score'
""".replace("KEEP_LOGS", "false" if IS_CONTROL else "true")


def check_resume():
    with Cluster() as cluster:
        resume = ("run", "job.toml", "--results", "out", "--resume")
        cluster.write_file("job.toml", JOB.replace("PROGRAM", "cta"))
        require_exit_code(cluster.run_command(*resume), 1)
        cluster.write_file("job.toml", JOB.replace("PROGRAM", "cat"))
        require_exit_code(cluster.run_command(*resume), 0)
        model = cluster.read_file("out/train/model")
        require_exit_code(cluster.run_command(*resume), 0)
        if cluster.read_file("out/train/model") != model:
            attempt_count = cluster.query_json("status", 3)["attempt_count"]
            return f"a resume without any change ran {attempt_count} tasks and replaced train/model"


run_scenario(check_resume)
