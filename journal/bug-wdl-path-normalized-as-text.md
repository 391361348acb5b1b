# Paths and URLs were normalized as text

- **Found by:** A tester (a model), with a script on the real programs.
- **Symptom:** `reads/../reference.txt` named another file if `reads` was a link. `day1//counts.txt` and `day1/counts.txt` of a bucket became one file. An HTTP
  URL's query and escapes became part of the name. A relative path left its index if it passed through a split.
- **Cause:** `abspath`, `normpath` and `basename` were applied to values, and a staged path that existed was taken for the same file.
- **Fix:** Each `File` has a location, which the client computes and the records carry. `..` is resolved as the kernel does it, also in a call's outputs, and a
  URL is only split. Two locations never share a path.
- **Rejected:** The real path as the location: moving data behind a symbolic link would outdate every result. A directory keeps its first spelling instead.
- **Tests:** `test_sources_keep_their_identity_and_their_siblings`, `test_names_of_urls_have_no_query_or_escapes`,
  `test_urls_that_differ_in_a_slash_are_two_files` in `test_wdl_files.py`.
- **Cost:** One `realpath` per directory of sources.
