# Who owns a result path, and which job a number means

## The problem

Trying 0.2.0 as a new user gave five wrong outcomes with exit code 0:

| Case | Outcome in 0.2.0 |
|---|---|
| A forgotten `submit --resume`, then a newer job without `--resume` | The old job overwrote the newer result |
| Two `run`s that start together | A mixture of results, and two jobs that never end |
| `run --resume` after its client was killed | The live job ran a second time |
| `collect` into a second directory | Half of the results, or none |
| A scheduler on an old backup, with a slow worker | `collect 2` delivered another job's results |

0.2.0 decided file by file, at delivery, whether a job may write. Nothing said beforehand who owns a path, and nothing
checked afterwards that the directory was complete.

## Options

None of these choices is about speed, so they were judged by the cases that they leave open.

| Where ownership lives | Verdict |
|---|---|
| In the scheduler | Two `run --local` have two schedulers, and one directory has different paths on different machines |
| A lock that the client holds | It dies with the client, but the job lives on |
| One lock for the whole directory | Jobs with different paths share a directory, as the manual promises |
| Every path in the manifest | The manifest is append-only, so each resume would add a line per result |
| **A claim file per job, whose liveness the scheduler confirms** | Chosen. A job that this scheduler does not know counts as live while a client has the claim open |

The claim is taken before the resume is planned, so no other job replaces a result between its checksum and the submit.
A second command with overlapping paths waits until the first has a job, and then attaches or is refused.

The reverse direction, one directory per job, does need the scheduler: two collectors that start before the first
delivery see nothing wrong in their own directories. The scheduler journals the random id of the first.

"Every result" includes those that a resume kept. The first design sent their number with the collector's first request.
A resume with nothing to do ends before that request, and `collect` into an empty directory then succeeded. The number
now comes from the graph. Which results they are is one manifest line of index ranges.

The final check first trusted what the same process had verified, apart from its size. An edit of equal length during a
long run then passed. It now hashes every result whose ctime is later than its verification.

## Outdated journals

0.2.0 compared a worker's journal position with the position at the last start. A backup that had grown and been
restarted therefore passed. Each worker's record now keeps the position of the first start after its last session, which
no later growth changes. A worker that has the cluster's id and no record is evidence too. The verdict is journaled,
because a restart loop could otherwise serve clients between two of that worker's connections.

A supervisor's report that its worker has exited ends the wait for that worker's tasks, but not the wait of submits. It
carries no journal position, and systemd may be about to restart the worker that knows better.

Job tokens reach workers in one message per job, not in each assignment, which keeps them off the hot path.

## Copied worker directories

A new process with a known worker id used to prove that the old one was dead. It proves that only if it holds the same
lock file, on the same boot and in the same PID namespace, because only then can it find and kill the old tasks. Any
other process is refused until the old lease has expired. Refusing alone lost the worker, and with it the replicas that
the new process has, at the moment when it could have joined. So a refused successor postpones the loss by a lease.

The cost: a worker of 0.2.0 has no lock id in the journal, so after an upgrade it waits 1.2 leases once if it had
attempts. The stored-format tests that restart such workers take 13 s each.

## Symbolic links

With `r1/align` and `r2/align` linked to one directory, neither job saw the other's claim, and the older job overwrote the
newer one's result.

| Option | Verdict |
|---|---|
| Refuse links below a results directory | Breaks directories that 0.2.0 delivered to |
| A registry of results directories in the user's home | Machines that share the results need not share the home directory |
| A second claim in the link's target | It must be released, evicted and reopened together with the first |
| **A file in the target that names the results directory** | Chosen. It is never removed, because an outdated one only costs a lookup |

Claims are compared by their resolved paths, which also finds two results of one job that a link merges. The work showed
that a dead claim in an enclosing directory was passed over but not evicted, so its job could still overwrite later.
