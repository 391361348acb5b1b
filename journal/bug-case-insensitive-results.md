# One result replaced another on a case-insensitive file system

Found by a tester, which is a model.

**How it showed.** `run` exited with 0, and `TP53.txt` had the bytes of `Tp53.txt`.

**Cause.** Paths were compared byte by byte.

**Fix.** If `.handoff/LOCK` finds `.handoff/lock`, a job is refused whose result paths collide in lower case with each
other or with a recorded result. Paths outside ASCII are tried on the file system itself, against each other. Comparing
inodes after the rename would come too late for the first result.

**Test.** `tests/integration/test_results_directory_states.py`. It imitates the file system; the script of the tester ran
on FUSE. The probe outside ASCII has no test.

**Cost.** On such a file system, one directory per path outside ASCII at each submit.
