# A step that has become reproducible stays marked as nondeterministic (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** Three resumes that each added one sample ran 4, 5 and 6 tasks.

**Cause.** `apply_digest` never clears `is_nondeterministic`, and `constant_directory` is not in the fingerprint.

**Open.** No fix was tried. Proposed rule: A rerun with equal bytes after a change of that key clears the mark.

**Test.** In `tests/known_bugs`: `resume/reproducible_step_stays_known_to_vary.py`.
