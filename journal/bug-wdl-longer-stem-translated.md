# The path of S10.vcf was translated for S1.vcf

- **Found by:** A tester (a model), with a script on the real programs.
- **Symptom:** A command got a path that did not exist, and exited with 0.
- **Cause:** A stem matched any prefix of the text.
- **Fix:** A dot, a delimiter or the end must follow the stem. The exact path of a `File` that the task does not get is not translated either. Both then fail
  the call.
- **Tests:** `test_path_of_a_file_that_the_call_does_not_get_fails` in `test_wdl_files.py`.
- **Cost:** A path such as `S1_sorted.bam` that is built from `S1.bam` now fails, as the manual said. `basename` avoids that.
