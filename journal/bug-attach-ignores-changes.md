# A resume that attached ignored changed variables and files

Found by a tester, which is a model.

**How it showed.** `--resume --rerun-env REF` exited with 0, with one result of each value.

**Cause.** An attach returned before any comparison.

**Fix.** It asks `OutsideChanges`, as the plan and the takeover do, for the tasks of the job and for its kept results.
`run` warns, attaches and exits with 1; `submit` is refused. If no worker is connected, `run` compares again at the end.
The first version refused `run` too, which left a job that needs its kept results without an uploader. Cancelling the job
was rejected: only the user discards work.

**Test.** `tests/integration/test_resume_outside_changes.py`. It replaces
`test_resume_attaches_to_live_job_and_the_next_one_recomputes`, which expected exit code 0 with the stale result.

**Cost.** An attach waits up to 3 s for a worker. `submit` without any worker cannot compare the variables; the next resume
does.
