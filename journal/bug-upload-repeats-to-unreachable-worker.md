# An upload went to an unreachable worker without end

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** The client could not reach one worker, and the other was full of a held job's files. The upload never ended.

**Cause.** A worker with free space won over any that had to evict, however often its pushes had failed.

**Fix.** The client says for how long its pushes have failed. After 1.5 leases, the upload goes to the worker whose last failure
is the oldest, even if that evicts held outputs. It evicts no last copy of an irreplaceable object for this reason.

**Test.** `test_reachability.py::test_upload_evicts_held_outputs_to_avoid_a_closed_port`.

**Cost.** The evicted outputs are recomputed by a later resume. If only irreplaceable ones could make the space, the upload
[fails after 30 leases](bug-client-waits-for-closed-port.md).

**Rejected on paper.** Sorting by failure first. One broken connection would then destroy held outputs.
