# `validate` accepted imports that could not be read

**Found by:** A tester, which is a model, with another user's file of mode 0600, and with 256 objects that the credential could only list.

**Cause:** The version of a file needs only `statx`. That of many objects in one directory comes from its listing.

**Fix:** Each file of a `file://` import is checked with `faccessat`. One source of each listed S3 directory is looked up by itself.

**Tests:** `test_unreadable_file_is_refused` and `test_many_objects_that_may_only_be_listed_are_refused`.

**Cost:** Two system calls per file, and one request per listed directory. A permission that differs among the objects of one S3 directory
is still noticed only by the import, which then fails by name. Checking each would undo the listing's gain.
