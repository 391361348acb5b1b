# `cluster start` rewrote another cluster's access file

- **Found by:** A tester (a model).
- **Symptom:** With `B/access` as a link to `A/access`, `cluster start --directory B --schedulers 3` turned A into a group.
- **Cause:** Since [the fix of `access create`](bug-access-create-replaces-link.md), every write of an access file followed links.
- **Fix:** `cluster start` replaces a link in its own directory, as 0.4.0 did. It resolves a link in `--access` before it decides
  whether that file belongs to another cluster. It costs nothing.
- **Test:** `test_local_cluster_changes.py::test_start_leaves_the_linked_access_file_of_another_cluster`.
