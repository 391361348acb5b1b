# An outdated journal reuses a job id that no worker has seen (open)

**Found by:** A model that listed the documented limits. `tests/known_bugs/documented/outdated_journal_reuses_job_id.py` shows it.

**Cause:** The operator restores a backup of the whole state directory, and no worker has seen the later job.

**Why there is no fix:** Take two runs that are equal up to the backup. In one, a job is submitted before the restore; in the other,
none is. The scheduler then has the same files and gets the same messages in both, so it cannot choose different ids. With
consecutive ids, it must give the next one in the second run. Only ids from a clock or a random source avoid that, and they would
break every script and habit that relies on job 1, 2, 3. A file outside the state directory would be set back by a restore of the
machine, and is missing after a move.

Collectors are not affected, because they send the job's token with its id.
