# Outputs of one call appeared in two directories

- **Found by:** A tester (a model), with a script on the real programs.
- **Symptom:** A BAM that a call passed on was not beside the index that it had written.
- **Cause:** Files were grouped by the directory of their value.
- **Fix:** The producer gives all its files one directory. The files of a directory stay apart, together, only if one of their names is taken.
- **Tests:** `test_outputs_of_a_call_share_a_directory_unless_names_collide` in `test_wdl_files.py`.
- **Cost:** A command that lists an input's directory sees the files of the producer's other subdirectories that it gets.
