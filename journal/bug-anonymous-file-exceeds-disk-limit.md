# An anonymous temporary file is not counted in a container (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** A `tempfile.TemporaryFile` reached 600 MB with a limit of 100 MB.

**Cause.** `DiskMeter::find_open_files` selects descriptors by the prefix of their path, which is `/tmp` in the task's mounts.

**Open.** No fix was tried. Proposed rule: Select deleted files by their device.

**Test.** In `tests/known_bugs`: `worker/deleted_temporary_file_exceeds_limit.py`.
