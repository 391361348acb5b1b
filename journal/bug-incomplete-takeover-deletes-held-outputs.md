# An incomplete submit deleted the held outputs if the corrected job had no hold_on_failure

Found by a developer, which is a model, while fixing the same loss for jobs with that key.

**How it showed.** A corrected job without `hold_on_failure` took over a held job, and its upload failed. The job failed, and
the adopted outputs were deleted, including those of `rerun = "never"` tasks.

**Cause.** The takeover ends the held job before the upload, and only the new job's own key could hold it again.

**Fix.** A job with a takeover and an incomplete submit is held for 24 hours if it has no such key. The journal has both facts.

**Test.** `test_upload_error_after_a_takeover_keeps_the_held_outputs` with `has_hold_key=False`.

**Cost.** Those outputs stay on the workers until a resume, a `cancel`, the deadline or another job's need for space.
