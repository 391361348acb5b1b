"""After the advised `constant_directory = true`, every added sample still recomputes the whole cohort.

`index` records its absolute path, as `samtools dict` does. The first resume therefore fails and advises that key. With
it, the step writes the same bytes in every job, but the manifest keeps it marked as nondeterministic, so each later
resume outdates all results that descend from it. With --control, the key is set from the first run on.

Duration: 5 s
"""

from scenario import IS_CONTROL, count_lines, make_task, run_job, run_scenario


def show_bug(cluster):
    counter = cluster.directory / "counter"
    cluster.start_scheduler()
    cluster.start_worker()

    def resume_job(sample_count, has_constant_directory, exit_code=0):
        job = [make_task("index", "pwd > out/x", results=[], constant_directory=has_constant_directory)]
        command = f"echo run >> {counter}; cp in/index/x out/x"
        job += [make_task(f"align{index}", command, "index/x") for index in range(sample_count)]
        counter.unlink(missing_ok=True)
        run_job(cluster, job, "--resume", exit_code=exit_code)
        return count_lines(counter)

    resume_job(1, IS_CONTROL)
    resume_job(2, IS_CONTROL, exit_code=None)
    # These two resumes may recompute everything. The second one shows that the step is reproducible.
    resume_job(2, True)
    resume_job(3, True)
    if (task_counts := [resume_job(sample_count, True) for sample_count in (4, 5, 6)]) != [1, 1, 1]:
        return f"three resumes that each add one sample ran {task_counts} align tasks, expected [1, 1, 1]"


run_scenario(show_bug)
