# A copy of an input took the space of a disk hint

**Found by** a model that reviewed `7f3acb2`, which had fixed this for optional copies only.

**How it showed.** On a disk of 20 MB, a task with a hint of 8.1 MB was killed as it wrote 8 MB, and ran again. Another task had touched
their shared input of 7 MB and was still running, so the worker had copied that input instead of linking it.

**Cause.** Such a copy is made from the attempt's reservation, which is extended afterwards. If the disk had no space for that, the
attempt started anyway.

**Fix.** An attempt with a hint then waits until the space is free. If the running attempts end and it still is not, it ends as not
started, which uses no retry, and its next sandbox gets a link.

**Test.** `test_copy_of_an_input_that_cannot_be_linked_takes_no_space_from_a_hint` in `tests/faults/test_disk_hints.py`. The test after it
checks that hints which fill the disk exactly still run.

**Cost.** On a fully reserved disk, such an attempt and the later ones wait even if the hint is generous.

**Not fixed.** An attempt that is alone on its worker still starts with too little space, for example on a file system that allows no
links to inputs. Refusing it was rejected on paper, because a task with a generous hint would then fail although it fits.
