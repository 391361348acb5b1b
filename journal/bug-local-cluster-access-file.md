# `cluster start` and `cluster stop` trusted the access file too far

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** A start with three schedulers and no etcd left a directory that could not start with one. The `--access`
copy kept one address after the change to a group, and `schedulers` then called a follower the leader. `cluster stop
--directory A` ended the cluster of B, which had inherited A's secret.

**Cause.** The file was written before etcd was looked for, a copy was written only if missing, a handshake counted as
an answer, and the secret alone named the launcher.

**Fix.** etcd is checked first, a copy with the same secret is rewritten, `schedulers` sends a request, and a stop
request names the directory's inode.

**Test.** `test_command_failures.py::test_group_start_without_etcd_leaves_the_directory_usable`,
`test_copy_of_access_file_follows_the_change_to_a_group` and `test_stop_leaves_the_cluster_of_another_directory`.

**What failed.** The first fix took every file with the secret for a copy, and so rewrote that of the directory from which the
secret came. A tester (a model) found that. Now only a file that matched the directory's own before the start, and lies in no
cluster's directory, is rewritten: `test_start_of_a_group_leaves_the_access_file_of_another_directory`.

**Cost.** One more run of `etcd --version` per start of a group.
