# A resume kept a result that was modified through a mapping

- **Found by:** A tester (a model): `k7_mapped_write_keeps_modified_result`. It was a known issue.
- **Symptom:** A program wrote to a mapped result before and after a resume. The next resume kept the modified result.
- **Cause:** Only a write to a clean page faults and changes the times. The first resume recorded a version while the page was dirty.
- **Fix:** `fdatasync` precedes each read that verifies a result. It write-protects the pages, so the next write changes the version.
- **Rejected:** A read lease shows writers on tmpfs too, but only to the file's owner and not on NFS, and its break sends a signal.
  `sync_file_range` does not reach the file below an overlay. So on tmpfs, which never cleans a page, only `--verify` finds such a write.
- **Tests:** `test_second_write_to_a_mapped_page_is_noticed`.
- **Cost:** `--verify --dry-run` of 5,000 results of 2 bytes took 0.16 to 0.22 s instead of 0.07 s. A result with a known version is not opened.
- **Still open:** `tests/known_bugs/resume/mapped_write_on_tmpfs_stays_current.py` shows the write on tmpfs. Reading every result on tmpfs at each resume would
  find it, and has not been tried.
