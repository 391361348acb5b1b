# A job without `[external]` was resumed although it read an absolute path

**Found by:** Testers, which are models: `guard_misses_attached_absolute_path` and `guard_exempts_cell_read_in_place`.

**Symptom:** The file had changed, and `--resume` exited with 0 and the earlier result, without the documented refusal.

**Cause:** A path counted only after the end of a word or a separator, so `-f/data/x`, `@/data/x`, `//data/x`, `~/x` and `$HOME/x` did not.
A cell that `[files]` uploads was exempt in every step, also in one that reads it in place.

**Fix:** Those forms count, and the suggested entry has the expanded home directory. A cell is exempt only in the steps that descend
from its upload, whose fingerprints cover its content.

**Tests:** `ExternalTableTest.SuggestsEachAbsolutePathOrUrl`, `SuggestsPathsInTheHomeDirectoryWithoutTheirExpansion` and
`SuggestsAnUploadedCellForTheStepsThatDoNotDescendFromTheUpload`, and `test_cell_that_another_step_uploads_needs_an_entry_where_it_is_read_in_place`.

**Rejected:** Exempting only the steps that list the upload would refuse every pipeline, because later steps get all columns. Looking
for the variable in the command misses a script that reads it.

**Cost:** Such jobs need the table, or `external = {}`, for their next resume. Descent is decided per step, not per task.
