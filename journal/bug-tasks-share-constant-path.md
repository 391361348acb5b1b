# All tasks with a container or `constant_directory` had one `$PWD`

**Found by** a reviewer of 0.6.0, and reproduced by a tester. Both are models.

**How it showed.** Two samples derived a shared scratch name from `$PWD`. One's result had the other's bytes, with exit code 0.

**Cause.** Every sandbox was mounted at `/var/opt/handoff-task`. [A path per task](constant-directory.md#why-it-is-not-the-default) had been rejected because two jobs would still collide.

**Fix.** The path is `/var/opt/handoff-id/a/9/6/...`, with 44 bits of the checksum of the task's name as 11 directories. The earlier path leads to the same directory, so a command that names it still works.
Beside each of the 11 directories, the 15 other digits are symbolic links to it. So the path of every other task also leads into this task's sandbox, as in 0.6.0.

| Form of the path | Outcome |
|---|---|
| One directory, `/var/opt/handoff-task-HASH` | Built first. A tester showed that samtools no longer found the reference that a CRAM header named, although the consumer had the same input |
| The same, with links for the producers | Rejected on paper: a header passes through many tasks, and the worker knows none of their names |
| One real path, and a link with the hash in `$PWD` | Rejected on paper: names from `pwd -P` and `getcwd` would collide again |
| `/var/opt/handoff-tasks` with 12 digits | `$TMPDIR` had over 52 bytes, which leaves too few for the name of a socket |

| Further part of the hash | Rejected on paper, because |
|---|---|
| The job's id | A resume is another job, and must write the same bytes |
| The command, or the checksums of the inputs | A change that affects no result would change each result that records its path |

**Not fixed.** Tasks of one name in two jobs, and a backup attempt, have the same path. The latter must: it has to write the same bytes.

**Tests.** `test_path_differs_between_tasks_but_not_between_attempts_or_releases` in `tests/integration/test_constant_directory.py`, and
`test_tasks_have_different_paths_and_also_that_of_earlier_releases` in `tests/integration/test_containers.py`. Both files also have a
`test_path_that_another_task_has_recorded_*`.

**Cost.** A task that recorded its path under 0.6.0, or before its step was renamed, writes other bytes when it is recomputed. Its consumers then run again, or a resume fails once.
A namespace is no longer reused, which cost [about 1 ms per task](constant-directory.md#cost) in an earlier measurement. Each attempt also creates 177 directory entries.
