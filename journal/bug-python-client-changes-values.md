# The Python client changed paths, and lost exit codes and job ids

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** A `Path` as `command` became shell text, braces in a `Path` override became placeholders, and a `bytes`
directory became its `repr`. With `SIGCHLD` ignored every exit code was 0. With warnings as errors, `submit_job` raised
after it had submitted.

**Cause.** Paths were converted like any text. `subprocess` reports 0 after `ECHILD`. Warnings were issued before the id
was returned.

**Fix.** A path is always one file. The client refuses to run while `SIGCHLD` is ignored. Only `validate_job` raises a
warning; the other methods show it.

**Test.** `test_arguments.py::test_python_paths_stay_paths`, `test_python_refuses_to_run_without_exit_codes` and
`test_python_warning_does_not_lose_job_id`.

**Cost.** A program that ignores `SIGCHLD` must restore it.
