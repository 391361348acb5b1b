# The upload of a new job waits beside a stopped job (open)

- **Found by:** A model, while it wrote `test_resume_after_refused_collect.py`.
- **Symptom:** One worker has `--disk-limit 8MiB`. A job is stopped before its file of 5 MiB is uploaded, and waits for a collector with a
  result of 2 bytes. In some runs, the upload of the same file by a second job then does not start within 90 s.
- **Test:** `stopped_job_blocks_upload` showed it in 6 of 6 runs, and in none of 3 in which the stopped job was cancelled.
- **Suspected cause:** Admission still books the upload of the stopped job, which will never come. This is not confirmed, and no fix was tried.
