"""A correct task uses up its retries, because its tool refuses an input that the worker has hard-linked.

With --control, the task has copy_inputs = true.
"""

from scenario import IS_CONTROL, MEGABYTE, make_task, run_job, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    producer = make_task("pack", f"head -c {2 * MEGABYTE} /dev/urandom | gzip > out/x.gz", outputs=["x.gz"], results=[])
    command = "gunzip in/pack/x.gz; wc -c < in/pack/x > out/x"
    run_job(
        cluster,
        [producer, make_task("unpack", command, "pack/x.gz", wrapper=["env"], copy_inputs=IS_CONTROL)],
        exit_code=None,
    )
    return cluster.get_status(1)["errors"]


run_scenario(show_bug)
