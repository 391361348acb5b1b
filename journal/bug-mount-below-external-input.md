# A container could write to a mount below an external input

**Found by** a tester, which is a model, on 0.6.0. A task overwrote the user's file in such a mount.

**Cause.** Apptainer binds a directory recursively, and makes only the top mount read-only.

**Fix.** Each mount point below the input gets a read-only bind of its own. One that an automounter adds after the start stays writable.

The tester also saw that an output which linked to a directory above an external input had the empty mount point in place of that input. Such a link is now refused.

**Tests.** `test_mount_below_an_external_input_is_read_only` and the test after it in `tests/integration/test_containers.py`.
