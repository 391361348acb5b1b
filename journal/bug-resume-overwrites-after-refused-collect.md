# A resume overwrote current results with those of an older job

- **Found by:** A tester (a model).
- **Symptom:** Job 1 was submitted without `--results`, and job 2 delivered the same results. `collect 1` refused to replace them. The next
  `run --resume` replaced them with those of job 1, also with `rerun = "never"`, and exited with 0.
- **Cause:** The refused `collect` keeps its claim. A resume let the job of any claim overwrite files, both when it collected a stopped job
  and when it attached to a live one.
- **Fix:** Only the submitter's claim gets that permission from a resume, because it has excluded other jobs since the submit. With a
  collector's claim the resume stops at the file as `collect` does, and the message names `collect --overwrite` and `cancel`.
- **Tests:** `test_resume_after_refused_collect.py`.
- **Cost:** The resume is refused until the user chooses, even if the file in the way is outdated.
- **Rejected on paper:** Releasing the claim of a refused `collect`. The job stays bound to the directory, so the resume is still refused,
  and the job may already have delivered other results there.
