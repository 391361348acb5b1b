# A resume has the results and the verdict of a fresh run

## Problem

0.2.0 ran only what a missing result needed. A failed task without results was therefore skipped, and the job succeeded.
It also exported `HANDOFF_TASK_INDEX` to every task but fingerprinted it only if the command named it, so a script that
read it kept stale results. `optional_inputs` adds a third case: a result that was made without a failed sample.

## Tasks without results

| Option | Outcome |
|---|---|
| Run them in every resume | Correct, but one check per sample realigns every sample whenever one is added |
| Record their success by fingerprint in the manifest | Chosen. The collector polls, so an interrupted job keeps most records. A later failure revokes the record |

## The task's index

| Option | Outcome |
|---|---|
| Always fingerprint it | A row added at the top reruns every sample, and every result of 0.2.0 is outdated |
| Export it only where the fingerprint covers it: the command, `env` or a small input file names it | Chosen. An installed program that reads it finds it unset, instead of a wrong result later |

## Results that lack an optional input

| Option | Outcome |
|---|---|
| Infer them from the missing digest of the failed producer | Wrong if an earlier job recorded that digest and the producer failed only later |
| A new kind of manifest line | A second fact to keep consistent with the result's line |
| Deliver them under another fingerprint | Chosen. Their digests cannot outdate complete results downstream, and the manifest's format is unchanged |

An input is omitted only if its producer failed without ever committing. That state is final, so all attempts of a
consumer have the same inputs and no rollback rule had to change. A producer that fails to *re*run has lost its output,
and the consumer fails.

## Variables inherited from the worker

`REF=hg38 handoff run --local 1 --resume` kept the results of `REF=hg19`. 0.2.0 promises tasks the worker's whole environment.

| Option | Outcome |
|---|---|
| Export only a list of variables | Modules and conda set arbitrary names, such as `AUGUSTUS_CONFIG_PATH`, and `${REF:-hg19}` would silently take its default |
| Fingerprint the variables that a command or a script names | Misses an installed script, `REF_PATH` in htslib and `LC_ALL` in `sort` |
| Hash the environment into each fingerprint | The client does not know the workers' environment, every result of 0.2.0 is outdated, and nothing can name the variable |
| Record a digest per variable and job, except for a documented list, and compare it with the connected workers | Chosen. Tasks see what they saw before, and a name that the list lacks costs a rerun, never a wrong result |

That rerun is the price: a site's own per-session variable outdates everything until the user passes `--ignore-env`, so the
resume names it before anything is replaced. The list was written from knowledge of Slurm, Lmod, conda and terminals, and
not tried at a real site. The first trial with `bash -l` found `PYENV_SHELL` missing from it. It was also too wide: `*_PID`
matched `MIN_PID`, and `BASH_FUNC_*` a function that the user exports.

The scheduler journals the merged digests of the workers that commit a job's attempts, because the collector may attach
after they have left. Waiting for a worker before the plan would hang `submit --resume` followed by `sbatch`, so such a
resume assumes the latest environment and its collector checks that at the end.

An output that changes together with the environment is no evidence of a random step. Counting it as one would have made
every added sample rerun the cohort after one change of `REF`.

## Modification times

If `a/o` was recomputed while its index `i/o` was kept, the index was the older file, both for consumers and in the results
directory. The same happened after a `touch` or a new copy of a `[files]` input.

| Option | Outcome |
|---|---|
| Rerun the descendants, as Make does | A reference index that is no result would rerun the cohort for each added sample |
| Record each output's time in the manifest and restore it | A line per intermediate output, and none in the manifests of 0.2.0 |
| Date a touched input before the kept results | A file and its index in `[files]` get different limits, which can reverse them |
| Limit a rerun's times to those of its kept descendants, and raise kept results above a newer input | Chosen. It needs only the times on disk |

A task may date its output in the past, as `tar` does. Such a result is raised only if the input is newer than its delivery,
and it never pulls a rerun before that task's own inputs. A rerun with `rerun = "equivalent"` keeps its earlier times.

The time of delivery was first the change time, so a `chmod -R` after a `touch` left an index older than its file. It is now the
birth time, where the file system records one.

## Test

Seeded edits of a sheet, a script, `env` and a check's pattern, with failing samples and deleted results. After each edit
the job runs both afresh and with `--resume`, and the exit codes and results are compared.
