# The key `container`

## Problem

Real pipelines run each step in an image of its own. With `wrapper`, every step repeated Apptainer's options, the user copied images to the workers, and
no fingerprint knew the image's version.

## Decisions

These were decided by their cases, which are in `tests/integration/test_containers.py`.

| Question | Chosen | Rejected |
|---|---|---|
| Who turns a tag into a digest? | The submitter, with one HEAD request. The digest is in the graph before any fingerprint | Each worker: a tag that moves gives one job two images. The first worker: a resume needs the version before it submits. Apptainer on the submitter: it would pull the image |
| The form on a worker | A directory, for registries and files alike | A SIF file needs FUSE or a set-user-ID program. Without both, as on the test machine, Apptainer unpacks it for every task |
| When it is built | While the attempt is being prepared, in one more slot of the supervisor, so the build is paused and killed with the tasks | As the attempt's first process: its `timeout`, `memory` and the step's estimates would include the pull |
| How long it stays | As long as the worker process, at most a day unused | Across restarts: that needs a sync of every file, and a check against purges of scratch disks |
| Its disk space | It lowers the free space that the worker reports, until it has been unused for 10 s | As long as a job that has used it: a long job with 15 images could wait for its own unused ones. A reservation: a manifest has only the compressed size |
| Isolation | `--cleanenv`, and mounts of the sandbox, a home and `/tmp` | `--containall` also puts `/dev/shm` and `/tmp` on a tmpfs of 64 MB |
| Variables | The reaper sets them from its request file, as under a wrapper | `--env` splits at commas, and the image's scripts run later |
| No Apptainer on a worker | An outcome of its own, which tries each other worker and then fails | A worker error suspends the worker for a growing time, ten times per task, so a job whose image nobody has would take minutes to fail. Failing at once lets one bad machine fail all tasks |

The version of an external directory follows symbolic links, and so fails on a root file system, whose links are absolute or form cycles. An image
directory has a walk of its own that does not.

A step may have a `wrapper` around its container, which [the WDL runner needs](wdl-front-end.md#containers). With the job's default image that stays an error,
because most wrappers start a container of their own.

## Cost

These are single runs of `handoff run --local 1` with the command `true`, on 4 CPUs of a machine with a load of about 90.

| Job | Seconds |
|---|--:|
| 40 tasks without a container | 0.7 |
| 40 tasks in a directory of about 20 files | 2.9 |
| 40 tasks in a directory of 30,000 files and 600 MB, which each attempt walks twice | 6.0 |
| That image from a registry on loopback: 1 task, and 40 tasks | 9.5, 11.7 |
| One task with 100, 1,000 and 5,000 external files, each of which is a mount | 0.8, 1.5, 4.6 |

## The host of a name without one

The source has Docker Hub's host, as the default of `docker://NAME`. The submit needs it to turn a tag into the digest for the fingerprint.

| Option | Why not |
|---|---|
| Ask Apptainer | It has no command that resolves a tag without pulling the image, and the submitter need not have it |
| Let the first worker resolve the tag | Fingerprints are computed before any worker has a task, so a moved tag would keep outdated results |
| Require a host or a digest in the name | Nextflow, Snakemake and WDL pipelines mostly write neither. The host that users do write for Docker Hub does not serve the registry's API, so it would still need the mapping |
