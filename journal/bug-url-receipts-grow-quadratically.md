# The receipts at a results URL grow quadratically (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** 6,000 + 6,000 tasks with empty outputs wrote 585 MB of receipts, and the resume took 743 MiB. A results directory needs 2 MB.

**Cause.** `add_receipt_digests` stops its search only at tasks with receipts, which intermediate tasks never get.

**Open.** No fix was tried. Proposed rule: Each digest is exported once per job.

**Test.** In `tests/known_bugs`: `scale/url_receipts_grow_quadratically.py`.
