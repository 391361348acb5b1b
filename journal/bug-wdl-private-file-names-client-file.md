# A private File delivered the client's file instead of the computed one

- **Found by:** A tester (a model), with a script on the real programs.
- **Symptom:** A task named its output in a private `File`. If the client had that path, its old file was delivered, with exit code 0.
- **Cause:** The fix of [untracked declarations](bug-wdl-declared-file-not-tracked.md) staged every private path with a `/` that existed at the submit.
- **Fix:** A private relative path is in the working directory. It is a source only if it is built from the path of a `File`, as `bam + ".bai"`. A private
  absolute path stays tracked, but is not replaced if the worker has the same contents there. So the command may write it, or read the files beside it.
- **Tests:** `test_private_declaration_names_the_file_that_the_command_writes`, `test_private_declaration_stages_the_index_of_an_input` in `test_wdl_files.py`.
- **Cost:** Each call compares such an absolute path with its upload, which reads both once.
