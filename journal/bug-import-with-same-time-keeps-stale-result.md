# A resume kept the results of an import that had other bytes

- **Found by:** A tester (a model): `k7_import_with_same_time_keeps_stale_result`. It was a known issue.
- **Symptom:** A `file://` import was replaced by a file with the same size and modification time. Even `--resume --verify` kept its results.
- **Cause:** The fingerprint has only those two.
- **Fix:** A submit records the change time of each imported file. If it differs at a resume, or with `--verify`, the client reads the file and
  compares it with the digest that the manifest has for the import. Equal bytes keep the results. Other bytes refuse the resume until the
  file is restored or touched.
- **Rejected:** The change time in the version would outdate every result of 0.6.0, and again after each `chmod` or restore. Rerunning the import
  under its old fingerprint would record it as nondeterministic, and with it all imports, because they share a command. The inode is left
  out, because some FUSE mounts do not keep it.
- **Still open:** Imported directories, external inputs and image files, for which the client has no checksum that it can reproduce, and a change before
  the first resume of an earlier release's results, unless that has `--verify`.
- **Tests:** `test_resume_refuses_a_file_with_other_bytes_and_the_same_version`.
- **Cost:** Up to two more `stat` calls per import and submit. After a `chmod` or a restore, the next resume reads those files once.
- **Expected failures:** In `tests/known_bugs`, `resume/imported_directory_with_same_times_stays_current.py`, `resume/external_input_with_same_time_stays_current.py`
  and `worker/image_file_with_same_time_stays_current.py`. Without a checksum, a new change time cannot be told from a `chmod`, a new hard link or a
  restore, each of which would then refuse or recompute a cohort. A checksum would make each first submit read all external inputs.
- **Takeover:** A tester (a model) found that a held job's import may have no digest yet, so its readers were adopted, even with `--verify`. A submit now records
  the change time of such a file for its own job, and a takeover reruns the import and its descendants if that differs. A `chmod` during the hold costs
  the same. The test is `test_takeover_adopts_no_reader_of_a_replaced_file_with_the_same_version`.
