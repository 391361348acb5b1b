# Workers without a mount declare intact results lost (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** Six exported results were recomputed and replaced after the loss of their worker. In a resume, kept results counted as "missing or
differs".

**Cause.** `download_stored_copy` checks the mount only for a store, and `confirm_loss` believes any two reporters.

**Open.** No fix was tried. Proposed rule: A worker reports a file as missing only if it sees the manifest of its URL.

**Tests.** In `tests/known_bugs`: `storage/unmounted_workers_declare_results_lost.py`, `storage/unmounted_workers_lose_kept_results.py`.
