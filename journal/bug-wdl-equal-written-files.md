# Two written files with equal contents were one file

- **Found by:** A tester (a model), with a script on the real programs.
- **Symptom:** A command appended to one empty list, and the other changed too.
- **Cause:** The name was the digest of the contents.
- **Fix:** The name also covers the expression's declaration and its shard. Neither is a line number, so an edit elsewhere outdates nothing.
- **Rejected:** A counter: one declaration that is passed twice would become two files.
- **Tests:** `test_each_write_call_has_its_own_file` in `test_wdl_files.py`.
- **Cost:** None that we know of.
