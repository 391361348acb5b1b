# A test could not fill its file system

**Found by** CI, in 1 of 4 runs: `test_zeros_after_a_failed_writeback_are_not_saved` failed with ENOSPC in its setup.

**Cause.** `fill_file_system` read the free space of a tmpfs and then allocated exactly that much. The tmpfs holds the
image of a mounted XFS, whose writeback took a block in between. The product was not involved.

**Fix.** `tests/faults/full_disk.py` measures and allocates until the space is gone, so it also takes blocks that were
freed meanwhile. `test_exhaustion.py` had a copy of the old code and uses the same function. No assertion has changed.
