# An export opens all results of a task at once (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** With 1,500 results and `ulimit -Hn 1024`, none was delivered, and `status` named "Too many open files".

**Cause.** `ExportContext::descriptors` has one descriptor per result.

**Open.** No fix was tried. Proposed rule: An export pins its replicas, and opens each only while it copies it.

**Test.** In `tests/known_bugs`: `storage/export_exceeds_descriptor_limit.py`.
