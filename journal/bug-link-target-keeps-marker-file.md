# A link's target keeps its marker file (open)

**Found by** a code review (a model). `.handoff/link-HASH` and `.handoff/lock` stay in the target of a symbolic link below a results directory.

**Cause.** The marker lets a job that writes to the target find the claims of the linking directory, and nothing removes it.

**Why it is open.** Nothing was built. The marker must outlive every claim of that directory, including those of crashed clients, and
removing `lock` lets two clients lock different files of that name. A mistake there lets two jobs own one result path, while the
leak is two small files per target and directory.

**Test.** `link_target_keeps_marker_file` in `tests/known_bugs`.
