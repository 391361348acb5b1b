# Declaring the inputs outside the sandbox

## The problem

Release 0.5.0 searched cells, `env` values and commands for absolute paths, recorded their sizes and times at each submit, and asked for
`--ignore-env` or `--rerun-env` where it could not tell an input from a log. Each fix added a case: paths after `>`, `tee` or `touch`,
empty files, paths that are results of the job, paths that appear, return or hang. At that release, 13 scripts still showed a wrong result,
an endless rerun or a hang, and two more lines of the README did. A computed path, a program or a URL was never noticed.

## The options

| Option | Result |
|---|---|
| Search more cleverly | The open cases conflict: a missing path in a command is a destination in one script and a late input in the next |
| Trace the tasks | On prototypes of 0.5.0, ptrace and seccomp notification cost nothing on bwa and 75% on Python's imports, but both disable set-user-ID programs such as Apptainer's. Landlock breaks bubblewrap and Apptainer |
| Declare the inputs, and keep their versions beside the fingerprint, by job | This was the earlier mechanism. Takeovers, attaches and supplied results each needed their own comparison |
| **Declare the inputs, and put their versions into the fingerprint** | The plan of a resume, the takeover and the digests need nothing new. Chosen |

Entries are matched by the code of `[files]`: they are provisional tasks until the graph is finished, and are then moved to arrays of their
own, so the scheduler only copies them into a task's spec. They are not in `HANDOFF_INPUTS`, because declaring an input must not change what
a command reads.

## Declaring an entry later

A version in the fingerprint would recompute a campaign on the day that it declares its reference. Renaming the fingerprints in the manifest
would touch every kind of line, and could not rename those of a held job. Instead the task keeps its fingerprint, and a `declared` line says which
versions that now stands for. The evidence is the change time, or the record of 0.5.0 if there is one.

The first form of that rule, "the earlier inputs are a subset and the others are old", was wrong in three ways:

- A task that gathers an entry gains a path with a new sample, whose file may be old. So the manifest records which step has listed which entry.
- `cat in/external/*` reads a new entry without naming it. Such a command always runs again.
- Switching a symbolic link, or renaming a directory, leaves the file's change time alone. The links and renamed directories on the way count too.

Release 0.5.0 did not record when it submitted a job. For a path that it did not record either, something must stand in:

| Stand-in | Outcome |
|---|---|
| The birth time of the job's first result | Kept stale results in 6 of about 1,100 random sequences of edits, copies and resumes by a tester (a model): a copy gives each result a new birth time. It also misses a change between the submit and the first delivery |
| **The modification time of `.handoff/lock`, or of an older result** | None in those 6 and in 400 further sequences. The first command creates that file, and `cp -a` and `rsync -a` keep its time. A result that is no older than its own birth shows a copy that has lost the times, and counts for nothing |

The price is a needless rerun if the input changed between two jobs of the directory. After a `submit` without `--results`,
the directory is younger than the job, so a change before both the `collect` and the oldest result was missed. The manifest of 0.5.0 does not
tell such a job from others, but each submit with the directory appends a header to `definitions`, and `collect` does not. So the stand-in now
counts only if there are as many headers as jobs. A submit that failed after its append can still make up for a missing header
(`upgrade_keeps_result_of_changed_input`). With the program of 0.5.0, these two histories left the same files and lines, apart from ids and checksums:

1. The input changes, and then a job is submitted with the directory. Its result is right.
2. The job is submitted without the directory and reads the input, which then changes. A submit of the same job with the directory fails, and `collect` fetches the result. It is stale.

| Rule | Why not |
|---|---|
| Outdate a result for every input that 0.5.0 did not record | Recomputes the right result of history 1, and so each campaign that declares its programs |
| Refuse until the user chooses | Stops the same campaigns, for a question that almost none of them has |
| Require the task's fingerprint in `definitions` | The failed submit of history 2 has written it |
| Trust no job with a result that is older than the lock file | History 2 has none. It would recompute right results that `tar` or a worker's clock has dated back |

The version of a directory leaves out `.handoff`. With it, each resume of an upstream job outdated the readers of its results directory, and no
other user could declare that.

## The guard

Without a guard, a job of 0.5.0 would lose its tracking silently. A job without the table is therefore refused at the first resume that would keep
work, if its text has a path. That search decides nothing about a result, so a false positive such as `awk '/chr/'` costs one line, `external = {}`.

## Hung mounts

The storage library reads a version on a thread, with a timeout. That is enough for a worker, but a client with a thread in an uninterruptible FUSE
call cannot exit. So a submit reads paths in up to eight child processes, and fails after 10 s without progress.

## The task index

`HANDOFF_TASK_INDEX` was unset unless the job named it, so every task of an installed script used the same seed. Putting the index into every fingerprint
would rerun a cohort after one removed sample. It is now always set and recorded by fingerprint, and a moved index is a changed variable, with one choice.

## Costs

Three alternating runs each, on a machine with a load of over 100 on 32 cores, so only the order of magnitude holds:

| Case | Without the table | With it |
|---|---|---|
| A dry run of 100,000 tasks with one file each, CPU time | 1.3 to 1.4 s, with the search of 0.5.0 | 4.0 to 4.5 s |
| 2,000 tasks that run `true` on one local worker, elapsed time | 1.4 to 1.8 s | 1.9 to 2.2 s, with one entry that is checked twice per task |

A directory whose symbolic links form a cycle is refused, because its version comes from the listing that an import copies. Release 0.5.0 compared it.
