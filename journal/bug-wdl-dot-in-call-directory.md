# sub() matched the dot in a task's name

- **Found by:** A tester (a model), with a script on the real programs.
- **Symptom:** `basename(sub(align.bam, "\\..*$", ""))` named every sample after the workflow.
- **Cause:** The value of the `File` was `/handoff-call/WORKFLOW.CALL/...`.
- **Fix:** The dots of the task's name become hyphens, which no WDL identifier has.
- **Tests:** `test_directory_of_a_call_has_no_dot` in `test_wdl_files.py`.
- **Cost:** None that we know of.
