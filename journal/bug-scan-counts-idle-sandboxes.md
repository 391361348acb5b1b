# The disk scan counted idle sandboxes as orphans

- **Found by:** A tester (a model).
- **Symptom:** `orphan_count` rose without a leak when a scan met the end of a job.
- **Cause:** The pool forgot the job's idle sandboxes before their directory was removed.
- **Fix:** It forgets them afterwards.
- **Test:** `test_scan_during_the_end_of_a_job_counts_no_orphans`.
- **Cost:** None.
