# A resume of a held job that mirrors deleted all of its outputs

- **Found by:** A tester (a model).
- **Symptom:** Without any fault, the resume took over no task, ran the `rerun = "never"` task again, and then failed because it
  differed from a delivered result.
- **Cause:** The takeover required that task's output for possible reruns, and mirroring had deleted it on purpose.
- **Fix:** If the held job mirrors, a task counts as a possible rerun only if a needed output of it lacks its copies, or if such a
  task is its ancestor. A job that adopts a `never` task from it mirrors too.
- **Test:** `test_resume_takes_over_the_tasks_of_a_job_that_mirrors`.
- **Cost:** The new job keeps two copies of its needed outputs, even if the disks have grown.
