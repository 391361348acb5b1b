# A resume ignored a file that appeared

Found by a tester, which is a model. A task succeeded while its cell's file was missing or its directory empty. After the data had
arrived, every resume kept that result.

**Cause.** A submit dropped the paths without data, so "absent" could not be told from "not recorded by that release".

**Fix.** An absent path in a cell, in `env` or in a command gets a record with the time 0, unless it has one already. Data in such a
path needs `--rerun-env` or `--ignore-env`. An empty file or a directory that a command names is no data, as those are mostly locks
and working directories. Nor does a path of `env` or a command count that a command redirects to. An attach does not ask about a variable that the
command does not expand, because the job may just have created that log or cache; the next resume does. Without these two rules, existing
tests of such jobs were refused.

If the path has a record with data, a `missing` line names it and the tasks that run without it. Its return outdates only what that job
made from those tasks.

A path that is a result of the job is compared by task. It never counts for its producer, nor for the ancestors that name it too, so a
destination column no longer reruns them in every resume. For any other task, even the first delivery is a change. The exception is a
column that the producer gets as well and that the task's command does not expand, because every step of a row gets it by default.

| Rejected by reasoning | Why |
|---|---|
| Recompute without asking | A cell may name a file that the tasks write. The first resume would repeat the whole job |
| Record the absence at the end of the job | It misses a transfer that ends while the job runs |
| Replace the record of a missing file with an absent one | After an outage of a mount, the choice would be to recompute the whole campaign or to ignore the file |
| Exempt a result always and for every task | It keeps the outdated results of a task that reads it through its cell |

**What failed.** The first fix covered only cells, because the absent paths of `env` and commands are often logs and caches. Another
tester (a model) showed the stale results that this left. It also exempted a result for every task, but only until its first delivery.
And it refused an unchanged resume after `submit` and `collect`, because the submit did not know the results directory, and if the cell
was a dangling link to the result. Now `collect` marks the results among the absent paths, and links are followed.

**Test.** `tests/integration/test_resume_named_paths.py` and `test_resume_appearing_files.py`.

**Cost.** If the tasks create such a path, the first resume asks once, and an attach may need `--ignore-env`. So does the resume after you have supplied a missing file, if
the job is held or another task that names it has a result. An absent path adds one line to the manifest. A result that a command
names is now protected from an overwrite like one that a cell names.

**Open.**

| Script | Why |
|---|---|
| `resume_ignores_file_missing_during_job` | The file has the same size and modification time at both submits, and the client sees nothing in between. Its ctime would show a rename, but not the outage of a mount, and would make a moved data set outdate every result |
| `resume_ignores_result_that_script_reads` | The job file is the same as one whose script ignores a destination column. Asking there would refuse the first resume of each such job, which a tester has reported as a bug |
| `named_results_directory_needs_choice` | The tasks may read any file of a directory that they get, so the refusal is the safe answer |
| `attach_ignores_env_file_that_appears` | The client cannot tell a file that a script reads from a log or cache that the running job has just created. Asking refused existing tests of such jobs |
| `resume_ignores_redirected_file_that_appears` | Likewise for a path that some command redirects to, which is nearly always written by the job |
| `resume_ignores_command_file_that_appears` | See the undo below |
| `accepted_download_hides_later_change` | `--ignore-env` is the only way to keep a result after its file has appeared, and it is permanent; the message says so. By reasoning, a choice for one appearance needs a new kind of record, and would ask twice about each log. It was not tried |

**Undone for commands.** A third tester (a model) showed that an absent path in a command is mostly a destination. A job with
`-o /logs/SAMPLE.log` in 2,000 commands needed a choice with 173 KB of names, a temporary file made an attach fail, and 100,000 tasks
wrote a manifest of 18.8 MB. The exemptions for `>`, `tee` and `touch` cannot cover the options of every tool. Such a path now
counts only if it is a result of the job or has a record already. `tests/integration/test_resume_destinations.py` covers that.

**Further faults** that this tester found. `test_resume_returning_files.py` covers the first two.

| Fault | Fix |
|---|---|
| What a later job made from a result that lacked its file stayed current under `--only` | That job gets a `supplied` line for the tasks of a job with `missing` lines |
| An archived result got no `missing` line | It gets one like any file |
| An ancestor that names a result reran without end if a step in between did not name it | Every ancestor is exempt. Two steps that name each other's results still outdate each other after `--rerun-env` |

**Open.** `mutually_named_results_rerun` shows the last case. Neither step is the other's ancestor, so each delivery is a change for the
other step. `--ignore-env` for one path should end that. No fix was tried.
