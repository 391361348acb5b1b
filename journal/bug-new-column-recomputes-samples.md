# The advice for a new column cannot be followed (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** `columns = ["lane"]` was refused because of the samples with two lanes, and `columns = []` recomputed the others.

**Cause.** `ArrayVariables` by default includes a column for each task whose rows agree, but `require_column` demands that all tasks agree on a listed
one.

**Open.** No fix was tried. Proposed rule: A listed column that the command does not read follows the default's rule.

**Test.** In `tests/known_bugs`: `resume/new_column_realigns_single_lane_samples.py`.
