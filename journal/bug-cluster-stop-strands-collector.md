# `cluster stop` after `wait` strands the collector (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** The collector waited for the scheduler without end, and `run --resume` was refused. The results were right.

**Cause.** `run_wait_command` returns at the job's end, when `collect_results` still needs the scheduler before it releases its claim.

**Open.** No fix was tried. Proposed rule: `wait` returns only once the job's collector has disconnected.

**Test.** In `tests/known_bugs`: `core/cluster_stop_after_wait_strands_collector.py`.
