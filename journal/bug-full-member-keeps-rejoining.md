# A member with a full disk kept rejoining

- **Found by:** A tester (a model).
- **Symptom:** A member with 10 MiB free stayed `catching-up`, and left and rejoined once a second without naming a cause.
- **Cause:** etcd failed before the journal did, and could not write its log. Every exit of etcd led to a new attempt.
- **Fix:** If etcd exits with an error while less than 64 MiB is free, the member exits and names the free bytes.
- **Test:** `test_group_full_member.py`.
- **Cost:** The member must be started again once the disk has room, as after a failed write to its journal.
