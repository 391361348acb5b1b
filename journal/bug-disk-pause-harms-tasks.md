# The pause for the disk limit deadlocks or repeats tasks (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** With a FUSE mount in one sandbox, all tasks stayed stopped while the worker stayed `active`. With 40 MB free, a `never` task that wrote
outside its sandbox was killed and repeated.

**Cause.** `DiskWatchdog` pauses all tasks while a measurement is late, and counts writes to any path meanwhile. `DiskMeter::update_entry` blocks in
`fstatat` on the mount point, whose daemon is paused.

**Open.** No fix was tried. Proposed rule: A measurement never enters another file system, a pause has a timeout, and only writes to the worker's file
system count.

**Tests.** In `tests/known_bugs`: `worker/disk_pause_deadlocks_on_fuse_mount.py`, `worker/disk_pause_repeats_never_task.py`.
