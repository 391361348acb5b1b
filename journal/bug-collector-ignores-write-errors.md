# The collector confirmed results that were not written

Found by two testers, which are models.

**How it showed.** On a full sshfs, `run` exited with 0 and a result had 53,248 of 100,000 bytes. After a failed writeback
on XFS, a directory result had 130 of 401 files. Both times the workers deleted their copies.

**Cause.** The descriptor that wrote a download was closed without a check, and the later `fsync` used a new descriptor,
which has no error. `unpack_result` discarded the archive's checksum, and libarchive takes a block of zeros for the end.

**Fix.** Each download and each unpacked file is synced and closed through the descriptor that wrote it, and both results
count. The checksum of the bytes that were unpacked must be the result's. `write_file` and `replace_file_durably` check
their `close` too. The manifest and the claims already synced their own descriptors.

**Test.** `tests/integration/test_client_write_errors.py` injects the errors with strace.

**Cost.** A result is synced twice, and an archive reaches the disk before it is unpacked. The syncs run on other threads,
because one on the download's thread would stall 63 other downloads. Passing the open descriptors to the installing thread
would have saved a sync, but needs up to 2,048 descriptors.

A local run with 3,000 small results took 6.5, 6.8 and 3.9 s, against 5.5, 4.4 and 3.6 s for release 0.4.0, alternately. The machine
was overloaded and the build had other changes too, so this does not isolate the cost of the syncs.
