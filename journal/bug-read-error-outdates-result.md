# An error in reading a result replaced that result

**Found by:** A tester, which is a model: `small_temporary_directory_outdates_result`.

**Symptom:** With too little space in `TMPDIR`, `--resume --verify` took an intact directory in S3 for modified, and ran its `rerun = "never"` task again.

**Cause:** At a URL every error but an outage or a refusal counted as a mismatch, and in a results directory every error did.

**Fix:** One function decides for both. A system error fails the resume unless it says that an entry is gone, or has another type or an impossible name.

**Test:** `test_unreadable_result_is_not_recomputed`, with injected `EIO` and `EMFILE`.

**Cost:** A result that the user may not read fails the resume until its mode is corrected or it is moved away.
