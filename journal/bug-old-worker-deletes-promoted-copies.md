# A 0.2.0 worker deleted durable replicas of a newer directory

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** Started by mistake, it removed a promoted cache copy as a stray file before the scheduler refused it.

**Cause.** The directory kept version 1 when its file names changed.

**Fix.** A worker writes version 2 with its next identity, and reads both. Earlier releases refuse that directory before
they change it.

**Test.** `test_command_failures.py::test_worker_directory_of_version_1_becomes_version_2`.

**Cost.** A format change: going back to an earlier release needs `--reset`.
