"""C35: a job whose tasks take a whole worker starves a task with cpus=2 while that task's job runs another elsewhere.

In the control, the other task ends at once.
"""

from cluster import IS_CONTROL, Cluster, exit_with_verdict, holds_within

WIDE_JOB = "".join(f'[tasks.task{index}]\ncpus = 4\ncommand = "sleep 0.3"\n' for index in range(200))
SMALL_JOB = f"""[tasks.first]
resources = {{ slot = 1 }}
outputs = ["data"]
command = "touch out/data"

[tasks.long]
inputs = ["first/data"]
resources = {{ slot = 1 }}
command = "sleep {0 if IS_CONTROL else 100}"

[tasks.pair]
inputs = ["first/data"]
cpus = 2
command = "true"
"""

with Cluster() as cluster:
    cluster.start_scheduler()
    cluster.start_worker("large", "--cpus", "4")
    cluster.start_worker("small", "--cpus", "1", "--resource", "slot=1")
    cluster.wait_for_workers("large", "small")
    cluster.run_command("submit", cluster.write_file("wide.toml", WIDE_JOB))
    cluster.run_command("submit", cluster.write_file("small.toml", SMALL_JOB))
    has_finished = holds_within(lambda: cluster.get_task_states(2)["pair"] == "finished", 20)
exit_with_verdict(not has_finished, "about 60 wide tasks overtook the task", "the task finished")
