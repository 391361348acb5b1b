# A resume kept outdated results when a task listed a new external entry

**Found by:** Testers, which are models, with six scripts: `added_external_entry_keeps_stale_gather`,
`declared_input_of_container_keeps_stale_result`, `swapped_directory_keeps_stale_result`,
`switched_link_in_directory_keeps_stale_result`, `upgrade_trusts_record_of_later_job` and
`upgrade_keeps_result_of_changed_input`.

**Symptom:** `--resume` exited with 0 and kept the result of an earlier reference, or a cohort without a new sample.

**Cause:** A task kept its fingerprint if the change time of the new entry preceded the submit. That assumed that the task had
read the file before, which is false for a gather or a container, and that change times show every switch of a path, which is false
for a renamed directory and for a link inside a directory.

**Fix:** The inference is deleted. If a result, a success or a held job could be kept, the resume is refused until the user passes
`--keep-external` or `--rerun-external`. Evidence is used only to recompute: a container, an entry that has gained a path, and a state
that 0.5.0 recorded and that differs now. `--rerun-external` also revokes what 0.6.0 has accepted.

**Tests:** `test_entries_that_are_declared_later_need_a_choice`, `test_new_entry_of_a_gather_is_not_kept_without_a_choice`,
`test_entry_that_is_declared_later_is_not_trusted_after_a_switch_to_an_older_file`, `test_rerun_external_revokes_the_choice_to_keep`,
`test_directory_that_is_declared_later_is_not_trusted_after_a_switch_of_its_link`, `test_copy_of_the_results_hides_no_change_of_an_unrecorded_file`,
`test_new_entry_of_a_toml_step_that_lists_all_entries_needs_a_choice`, `test_changed_file_without_a_recorded_change_is_not_kept_without_a_choice`
and `test_new_external_entry_recomputes_a_container_that_could_not_see_it`.

**Rejected:** Always recomputing would cost a finished cohort for adding the table that a refusal demands. An unchanged record of 0.5.0
is no proof, because a path's first record may be newer than the job that read it.

**Cost:** One more command when an entry is added. That includes a JSON Lines task that gathers one entry per sample; a script can
always pass `--rerun-external '*'`. The choice covers all tasks of an entry, so if only one sample's file has changed, delete that
sample's results or recompute all.
