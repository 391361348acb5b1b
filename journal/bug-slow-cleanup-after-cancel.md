# The cleanup after a cancel can take over 30 s (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** A worker wrote 520 MB to a disk of 10 MB/s before it deleted them. With 800,000 input files, `jobs/` was empty after 46 to 50 s, where
`rm -r` took 9 to 14 s.

**Cause.** `SyncQueue` cannot cancel a request, and deletes wait for it. `RemoveSandbox` releases each sandbox's entries in one thread, and the
unpacked copy only afterwards.

**Open.** No fix was tried. Proposed rule: A delete cancels the file's pending syncs, and trees are removed in parallel.

**Tests.** In `tests/known_bugs`: `worker/cancel_waits_for_sync_of_outputs.py`, `scale/cancel_of_large_directory_exceeds_30_s.py`.
