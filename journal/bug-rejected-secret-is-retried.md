# A worker kept retrying with a rejected secret

**Found by.** A developer, which is a model, from the code.

**Symptom.** After a change of the secret and a restart of the scheduler, a worker logged one warning and never joined again,
although its access file had the new secret. A collector exited, and left its job in `collecting`.

**Cause.** A reload of the access file ignored a file with another secret.

**Fix.** After a rejection, workers and clients take the file's secret. A worker that has joined and whose file is unchanged keeps
trying, because the scheduler may be the one that has yet to restart. A worker that no scheduler has accepted since its start has no
attempts to lose, and exits with code 1 after 10 s of rejections.

**Test.** `test_secret_change.py` and `test_wrong_secret.py`.

**Cost.** Open data connections outlast the change. The supervisor's report of a crash still uses the first secret, so such a
crash is noticed only after the lease.

**Rejected on paper.** An exit of a worker that has joined, which would end its attempts although the operator may be about to fix its file.
