# A new secret did not reach every holder of the old one

- **Found by:** A tester (a model).
- **Symptoms:** After a change of the secret, an attached `run` ignored later addresses and hung; a killed worker was lost only
  after its lease; `cluster stop` found no cluster; and the documented rolling restart of a group never showed two followers.
- **Causes:** Copies of a `SchedulerClient` share the TLS key, but each compared the file with its own secret. The supervisor
  kept its first secret. The stop socket is named after the secret. Members with different secrets cannot connect.
- **Fix:** A client compares the file with the key in use. The supervisor reports with the file's secret and with its first one.
  `cluster start` stores the socket's name in `DIR/stop-socket`, which `cluster stop` tries second, with the directory's id.
  The manual now says to stop all three members, which `test_secret_change.py` covers.
- **Tests:** `test_access_changes.py`, `test_local_cluster_changes.py`.
- **Cost:** One more file in the directory of a local cluster. One that an earlier release started lacks it.
- **Rejected:** Naming the socket after the directory. A copy of the access file could then no longer stop the cluster.
- **Links:** Another tester (a model) showed that `cluster stop` missed the socket's file through a link to `DIR/access`. It now
  resolves the link, unless `--directory` is given.
- **Open:** A copy of `DIR/access` with the new secret names neither the directory nor the old secret, so `cluster stop` finds no cluster
  through it. `--directory DIR` works. A socket named after the address was rejected: an old access file with the same port
  would stop another cluster, unless the launcher also checked the secret, and any user could take that predictable name.
  `tests/known_bugs/operator/secret_change_hides_cluster_from_access_copy.py` shows it.
