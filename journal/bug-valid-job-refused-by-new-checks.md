# Two new checks refuse jobs that 0.6.0 accepted

- **Found by:** Testers (models) who attacked the fixes.
- **Symptom:** A title of several rows with a row such as `Sample,Blood` is refused as a first header. `let "lane = 7"; echo $((lane * 2))` is refused
  if the rows of the task disagree on a column `lane`. Both messages name a remedy.
- **Cause:** Such a title has the form of [an earlier table](bug-second-header-drops-samples.md). The search for assignments does not look into a quoted word.
- **Fixed:** `env lane=7`, also with a path, options or a preceding command, an unquoted `let`, and `pytest -v lane`. The test is `LookupWithoutDollarSignIsUse`.
  A first version took any argument after `env` for an assignment of the shell, which hid a later use. It now counts only for that command.
- **Open.** The checks stay, because each replaced a silent wrong result.
- **Tests:** `title_with_column_name_is_refused`, `variable_set_by_let_is_taken_for_column`.
