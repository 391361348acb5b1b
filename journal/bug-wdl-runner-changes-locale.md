# The runner changed the locale of its command

- **Found by:** A tester (a model), with a script on the real programs.
- **Symptom:** On a worker without a locale, `grep` omitted a row with Latin-1 bytes.
- **Cause:** Python sets `LC_CTYPE=C.UTF-8` for itself, and children inherit that.
- **Fix:** The runner and the client restore the variable from `/proc/self/environ`.
- **Rejected:** `PYTHONCOERCECLOCALE=0` in the task's `env`: the command would get that variable, and it does not cover `--local`.
- **Tests:** `test_command_has_the_locale_of_its_worker` in `test_wdl_values.py`.
- **Cost:** None that we know of.
