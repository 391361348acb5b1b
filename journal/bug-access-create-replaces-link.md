# `access create` replaced a symbolic link

**Found by** a tester (a model). With a link as `--output`, the command exited with 0, and the link's target kept the old addresses.

**Cause.** The new file was renamed onto the link.

**Fix.** The target is replaced instead. A dangling link, a device or a pipe is refused. It costs nothing.

**Test.** `test_command_failures.py::test_access_create_rewrites_the_target_of_a_link`.
