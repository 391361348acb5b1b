# Other local users could read the copies in a `file://` store

**Found by:** A tester, which is a model. With umask 022, the user `nobody` read an intermediate output and an uploaded file of mode 0600 in
`.handoff/store` below a `file://` results URL.

**Cause:** Stored copies were written by the same function as results and records, which follow the umask.

**Fix:** A job's prefix has mode 0700, and each copy 0600. The store's own directory follows the umask, so that several users can share it.

**Test:** `test_copies_in_a_file_store_are_private`, for an explicit and for the default store.

**Cost:** The workers of a cluster that uses a `file://` store must run as one user.

**Rejected:** Making all of `.handoff` private, as in a results directory. The client and the workers both write there, and they may be different
users. So the manifests and definitions at a URL follow the umask like the results. They have names and digests, but no file's contents.
