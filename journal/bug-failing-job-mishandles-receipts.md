# A failing job ends before its receipts, or never (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** After a failed rollback, a scheduler restart ended the job without a pending receipt, and the resume repeated that `never` task. The loss
of the exporting worker instead left the job `collecting` with no open task.

**Cause.** `has_exportable_receipt` relies on `storage.writes`, which is empty after a restart. When a later turn fails the receipt's task, nothing
adds the job to `changed_jobs`.

**Open.** No fix was tried. Proposed rule: Derive the pending receipts from journaled state, and review the job whenever they change.

**Tests.** In `tests/known_bugs`: `storage/restart_drops_receipt_of_never_task.py`, `storage/lost_exporter_leaves_job_collecting.py`.
