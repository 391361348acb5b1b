"""A parameter sheet with the values mean, median and max is refused in every order of its rows.

With --control, the values are other words.
"""

from itertools import permutations

from harness import IS_CONTROL, Cluster, run_scenario

JOB = 'tables = ["methods.csv"]\n[tasks.bin]\nfor = ["method"]\ncommand = \'echo "$method"\'\n'


def show_bug():
    with Cluster(worker_count=0) as cluster:
        cluster.write_file("job.toml", JOB)
        for methods in permutations(["first", "last", "max"] if IS_CONTROL else ["mean", "median", "max"]):
            cluster.write_file("methods.csv", "\n".join(["method", *methods, ""]))
            if cluster.run_command("validate", "job.toml").returncode == 0:
                return None
    return "no order of the rows is accepted, although the error advises moving the row up"


run_scenario(show_bug)
