# A resume deleted the `never` output that the job was held to keep

- **Found by:** The model that wrote [the hold for rollback inputs](bug-rollback-input-evicted.md), as a case that it had left.
- **Symptom:** Only a lost result caused the rerun, and the results that derive from the `never` output were delivered. The resume deleted
  that output. If the rerun then wrote other bytes, the resume failed, and the next one ran the `never` task again.
- **Cause:** The client skips the tasks with current results, so no task of the new job read the output, and it ended with the held job.
- **Fix:** The scheduler refuses such a resume and keeps the hold (`check_rollback_inputs_kept`). The message names the task whose results
  must be moved away, after which the resume takes the output over. Jobs that are held for another reason are not affected.
- **Test:** `test_resume_that_skips_the_consumer_of_the_kept_output_is_refused`.
- **Cost:** The resume is refused even if its rerun would repeat its bytes.
- **Rejected:** Selecting those tasks automatically. The client does not know which outputs the held job still has, so it could run a
  `never` task again and replace current results.
