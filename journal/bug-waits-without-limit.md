# Two waits for a copy have no limit (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** A `never` task on an unreachable worker, and a consumer of a recomputable output in a deleted store, both still waited after 65 leases.

**Cause.** `restart_unreachable_waits` renews the wait while the worker is connected. Without `.handoff-store`, workers report an outage, which
`handle_stored_download_failure` retries forever.

**Open.** No fix was tried. Proposed rule: After a timeout, recompute what can be recomputed. For a `never` output, a failure would delete the only
copy, so it needs a way out of the worker that does not use the data port.

**Tests.** In `tests/known_bugs`: `core/closed_data_port_blocks_never_task.py`, `storage/deleted_store_blocks_recomputation.py`.
