# A second sample sheet made the resume of the first one fail

**Found by:** A tester, which is a model: `second_batch_refuses_resume_of_first`, and a lead about directories of 0.6.0.

**Symptom:** Two sheets shared a job file and a results directory, and only the second had a sample with two files. The unchanged resume of the
first was refused for moved input paths. A directory of 0.6.0 had no `layout` line, so its first resume missed paths that had really moved.

**Cause:** The check of [bug-row-moves-input-paths.md](bug-row-moves-input-paths.md) compared with the last submit, and not with the runs that made the results.

**Fix:** A task that has run with its present fingerprint is not checked. For the others, the resume computes the fingerprints that they have in the
other layout, and looks those up in the manifest, which needs no new record. The `layout` line now has every layout with which a command was submitted.

**Tests:** `test_sheets_that_share_a_directory_keep_their_own_layouts`, `test_directory_of_release_0_6_0_notices_moved_inputs` and
`test_moved_inputs_refuse_the_resume_together_with_another_change`.

**Rejected:** The stored task definitions have no part for the paths of `[files]`, so they cannot tell a moved input from a changed one. Fingerprints alone
miss a move that comes with another change, so the `layout` line stays.

**Cost:** If a step with such an input has a new or changed task that leads to a recorded result, the resume copies the graph for each such column
of each entry, and for up to two groups of them. Other subsets of three or more columns are not tried.
