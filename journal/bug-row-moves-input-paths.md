# One new row moved the input paths of all samples

**Found by:** A tester, which is a model: `added_lane_moves_inputs_of_other_samples`.

**Symptom:** The first sample with two lanes moved `in/files/reads` to `in/files/VALUE/reads` for the whole step. The resume realigned the cohort.
A gate of the form `if [ "$(wc -l < in/files/reads)" ...` rejected every sample instead, and the job exited with 0 without results.

**Cause:** The layout of such an input depends on all rows of the step, and nothing compared it with the earlier one.

**Fix:** A resume is refused if a task has not run with its fingerprint, but with the one that it has in the other layout. So that a second change
in the same resume hides nothing, the manifest also records the layouts with which each command was submitted, and a new one is refused. Both hold in
both directions and also for `[external]`. The message names the task and two remedies: undo the rows, or edit the command.

**Test:** `test_row_that_moves_the_inputs_of_other_samples_refuses_the_resume`, which follows both remedies.

**Rejected:** Keeping the recorded paths of unchanged tasks cannot agree with a fresh run. A layout per task would, but breaks every command that
reads `in/files/*/reads` in a mixed cohort.

**Cost:** A command that already finds both layouts needs an edit too, and the step is still recomputed. A move that comes with
a change of every task of the step, such as a new reference, passes in the first resume of a directory of 0.6.0, and if the command has
been submitted with both layouts. The first of these is open: `resume/moved_inputs_pass_first_resume_after_upgrade.py` in `tests/known_bugs` ends
with exit code 0 and no result, as on 0.6.0. That release recorded no layout, and no earlier fingerprint matches in either layout.
