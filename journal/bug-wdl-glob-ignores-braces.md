# glob() ignored braces

- **Found by:** A tester (a model), with a script on the real programs.
- **Symptom:** `glob("*.{fastq,fq}.gz")` was empty. In a container, so was a pattern below a link to `/tmp`.
- **Cause:** The pattern came from `$1`, and Bash expands braces before parameters. The expansion runs outside the container.
- **Fix:** The pattern is a word of the script, with every character escaped that is no part of a wildcard or a brace. In a container, its literal directory
  must not lead out of the call's.
- **Tests:** `test_glob_is_the_expansion_of_bash` in `test_wdl_values.py`. `test_paths_of_an_image_are_not_those_of_the_worker` in `test_wdl_cluster.py`.
- **Cost:** None that we know of.
