# One undeletable file keeps the rest of a sandbox (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** Large files in `TMPDIR` stayed beside an empty file of root, and reduced the disk limit.

**Cause.** `remove_tree` and `unlink_files` return at the first error, and every retry stops at the same entry.

**Open.** No fix was tried. Proposed rule: Continue after an error, and report the first one at the end.

**Test.** In `tests/known_bugs`: `worker/undeletable_file_keeps_deletable_files.py`.
