# A File that a task declared itself was not tracked

- **Found by:** A tester (a model), with a script on the real programs.
- **Symptom:** `--resume` kept the results of an old file, if a default such as `bundle + "/db.txt"` or a private declaration named it.
- **Cause:** Only a literal default without an argument became a source. The command read the others in place.
- **Fix:** The compiler folds each default and private declaration of type `File`, and uploads the files that exist. The runner stages those, and the siblings
  whose paths were built from an input. It fails for a path that names an untracked file of the worker.
- **Rejected:** Requiring every declared file to exist: tasks also declare paths of their image, and names that their command creates. Staging a private name
  without `/`: a command that appends to `log` would start with the submitter's `log`.
- **Tests:** `test_files_of_defaults_and_private_declarations_are_tracked`, `test_default_that_cannot_be_tracked_fails` in `test_wdl_files.py`.
  `test_paths_of_an_image_are_not_those_of_the_worker` in `test_wdl_cluster.py`.
- **Cost:** One look-up per declared URL at the submit. A `File` that only the workers have must now be a `String`.
