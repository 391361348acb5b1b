# `--rerun-env` kept results that were made from outputs of the old value

Found by testers, which are models.

**How it showed.** After `--ignore-env`, a result descended from an adopted task, or from a kept `rerun = "equivalent"`
result. `--rerun-env` kept it for good.

**Cause.** A result had only the environment and the file states of its own job. The descendants of an outdated result were
outdated only in memory.

**Fix.** A `supplied` line records which outputs a job got despite an ignored change, and from which job. A result has the
changes of those that it descends from. Revoking the descendants at the submit was rejected, because it misses `--only` and
a deleted ancestor. Giving the earlier token to the whole result was rejected, because a file that changed between the two
jobs would outdate it for ever.

**Test.** `tests/integration/test_resume_outside_changes.py`.

**Cost.** 17 bytes of manifest per such task. The client does not know which tasks the scheduler adopts, so after a
takeover `--rerun-env` also recomputes those that could have been.
