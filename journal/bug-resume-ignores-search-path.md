# A resume kept results after `PATH` had selected another program

**Found by** a code review (a model). After `module load` or `conda activate`, the resume kept the results of the earlier program.

**Cause.** `PATH` and `LD_LIBRARY_PATH` were exempt, so that a new login would not outdate anything.

**Fix.** Both count like other variables, so a change costs one question. Their digest covers the real paths of the existing
directories, each once, which ignores what login scripts repeat and notices a switched `current` link. A record without `PATH` is
from an earlier release, and is compared in neither.

A program that is replaced in its directory is still missed. Hashing the directories would outdate everything after each system
update, and which programs a task runs cannot be seen without tracing it.

A tester, which is a model, found that a running worker missed a switched link, because it resolved the paths only at its start. It now
does so every 250 ms in a thread of its own, and reports a change. The jobs of its attempts then get both values, since a task may have
started its program before the switch. Giving tasks the resolved paths instead would break them once the old version is deleted.

Another tester (a model) resumed within those 250 ms, and kept the earlier program's results. Now the scheduler answers the client's
request for the environment only after each connected worker has resolved its paths again (`CheckEnvironment`). By reasoning, a fixed delay or `inotify` would only
narrow the gap, and the latter misses a change by another client of a network file system. That costs a round trip per resume, and up to 5 s for a worker that has just
been paused or whose search path hangs. After those 5 s, its last report counts.

That check at first reported every difference, so a tester, which is a model, outdated a whole job by removing an unused directory for 1 s.
The next rule reported only a replaced real path. Another tester (a model) showed that it recorded the result of a fallback program for the
complete `PATH`, and missed a directory that appeared or was deleted. Now such a directory counts if it has had a name that a later one
has had too, or in `LD_LIBRARY_PATH` any entry, because the loader has directories of its own. Without a fallback, a task fails instead of
running another program, unless it tests for the program itself. That costs a listing of each directory after its changes, and one question in the
resume of a job that ran during the outage of such a directory.

**Cost.** A resume from a shell with another `PATH` exits with code 2 once, until `--ignore-env PATH` or `--rerun-env PATH`.

**Test.** `tests/integration/test_resume_search_path.py`, `test_switched_search_path.py` and `ComparesSearchPathsUnlessRecordLacksThem`.
