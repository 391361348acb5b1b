# A resume ignored a file that appeared

Found by a tester, which is a model. A task succeeded while its cell's file was missing or its directory empty. After the data had
arrived, every resume kept that result.

**Cause.** A submit dropped the paths without data, so "absent" could not be told from "not recorded by that release".

**Fix.** A cell's absent path gets a record with the time 0, unless it has one already. Data in such a path needs `--rerun-env` or
`--ignore-env`. A cell that names a result of the job is exempt.

| Rejected by reasoning | Why |
|---|---|
| Recompute without asking | A cell may name a file that the tasks write. The first resume would repeat the whole job |
| Record the absence at the end of the job | It misses a transfer that ends while the job runs |
| The same for `env` and the command | Their absent paths are mostly logs and caches that the tasks create, so most first resumes would be refused |

**Test.** `tests/integration/test_resume_named_paths.py`.

**Cost.** If the tasks create a cell's path, the first resume asks once. So does the resume after you have supplied a missing file, if
the job is held or another task of that row has a result. A cell's absent path adds one line to the manifest.

**Open.** `resume_ignores_env_file_that_appears`. A file that was recorded, was missing during a later job and returned unchanged
does not outdate that job's results either.

`resume_ignores_result_that_appears` and `named_result_never_becomes_current`, found by another tester (a model), are open too. The
exemption of a result holds for every task, and only until its first delivery. It should hold always, but only for the producer and its
ancestors. That needs a comparison by task instead of by path, and was not tried. By reasoning, exempting a result always and for every
task would keep the outdated results of a task that reads it through its cell.

**Second attempt.** That tester also showed that the first fix refused an unchanged resume after `submit` and `collect`, because the
submit did not know the results directory, and if the cell was a dangling link to the result. Now `collect` marks the results among the
absent paths, and links are followed. A cell that names the results directory still needs a choice once the user puts a file there.
