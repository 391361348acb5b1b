# The worker changed files that it had not created

A tester, which is a model, found both cases. The tests are in `tests/faults/test_user_files.py`.

| Case | Cause | Fix |
|---|---|---|
| A file that a task had bind-mounted on its input was truncated, and the job's directory stayed | Sandbox reuse and removal recognized only mounted directories | Both check files too, at one `statx` for each recycled file |
| `bin/handoff` and `probe` of the user in `--directory` were replaced | Only `jobs/` was checked | A directory without an identity is refused if it has such an entry, and only a symbolic link is ever replaced |
