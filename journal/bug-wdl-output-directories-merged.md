# The output directories of one call were merged

- **Found by:** A tester (a model), with a script on the real programs.
- **Symptom:** A consumer that listed the directory of a file from `tumor/` also got those from `normal/`. The outputs `stdout()` and `_/stdout` were one file.
- **Cause:** The fix of [separated outputs](bug-wdl-outputs-of-one-call-separated.md) gave all files of a call one directory. `_` also stood for the sandbox.
- **Fix:** Directories stay apart. Only an input that is passed on joins the top of the working directory, if a file there is named like its index and no second
  input directory qualifies. A top directory `_` of the command becomes `__`.
- **Rejected:** Moving the index to its input, which separates it from the other outputs of its directory.
- **Tests:** `test_directories_of_a_call_stay_apart`, `test_outputs_with_unusual_names_are_distinct_files` in `test_wdl_files.py`.
- **Cost:** A call that passes on inputs from two directories, and indexes both, must link them into its working directory.
