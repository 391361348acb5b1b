# A declaration swapped URLs that differ in their query

- **Found by:** A tester (a model), with a script on the real programs.
- **Symptom:** A private `File` that selected `URL?version=2` had the bytes of `URL`. The index of an HTTP URL with an escape in its name was not staged.
- **Cause:** `stage_sibling` rebuilt a URL from the staged name, which has no query and no escapes, also for a path that was staged already.
- **Fix:** A staged path stays as it is. A declared source matches by its decoded name.
- **Tests:** `test_private_declaration_selects_one_of_two_queries`, `test_private_declaration_stages_the_index_of_an_input` in `test_wdl_files.py`.
- **Cost:** None.
