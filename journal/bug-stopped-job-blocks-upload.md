# The upload of a new job waited beside a stopped job

- **Found by:** A model, while it wrote `test_resume_after_refused_collect.py`.
- **Symptom:** One worker has `--disk-limit 8MiB`. A job is stopped before its file of 5 MiB is uploaded, and waits for a collector with a
  result of 2 bytes. The upload of the same file by a second job then did not start.
- **Cause:** Admission kept the space for the stopped job's upload and tasks, which never come. Its uncollected result also kept the
  stall from disregarding admission.
- **Fix:** A stopped job needs no further space, like one that has only results left. The same holds for the moves of a drain.
- **Test:** `StoppedJobTest.BooksNoSpaceForAnUploadThatItHasGivenUp`.
- **Cost:** None. No task of a stopped job becomes ready again, and its running attempts stay booked.
