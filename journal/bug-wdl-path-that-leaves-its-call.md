# A path of one call's working directory named a file of another

- **Found by:** A tester (a model), with a script on the real programs.
- **Symptom:** With `--constant-directory`, a call that got the printed `$PWD/calls.vcf` of another read its own file. `String path = output_file` put a deleted
  path into `outputs.json`.
- **Cause:** All calls had the same working directory, and only the paths of inputs were marked in `String` outputs.
- **Fix:** The working directory has the CRC-32 of the task's name. A `String` that is exactly a `File` output of its call gets that file's value.
- **Tests:** `test_printed_working_directory_names_no_file_of_another_call`, `test_string_output_with_the_path_of_a_file_output` in `test_wdl_files.py`.
- **Cost:** Such a `String` fails the workflow's outputs unless the `File` is delivered too.
