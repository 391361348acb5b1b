# Open: the edit of a step that names its result of 0.4.0 is refused after an unchanged resume too

**Found by** a tester (a model): `upgrade_refuses_edit_after_resume`, a variant of `upgrade_refuses_edit_of_named_result`.

**Cause.** The path's first record follows the result, so `check_named_results` takes it for a new input of the edited task.

**Why it is open.** No fix was tried. The manifest does not say which task named a path. The same lines result if another job has named it and the edited task now reads it, where a resume would overwrite its own input (`test_reader_in_another_job_does_not_expose_a_result`). Telling them apart needs a new kind of record.

**Workaround.** Delete the outdated result.
