# A member whose `journal/` was a mount point or a symbolic link never rejoined

**Found by:** A tester, which is a model. The member worked until its first restart, and then exited at every start.

**Cause:** A fetched journal replaces `journal/` by a rename, which fails for a mount point. For a link, the member then tried to
move the target's `lost+found` to another file system.

**Fix:** A member refuses a mount point at its first start, and says what to mount instead. A link is replaced, with a warning, and
its target stays as it is.

**Test:** The last two tests of `test_group_resources.py`.

**Cost:** A member's journal cannot have a disk of its own.
