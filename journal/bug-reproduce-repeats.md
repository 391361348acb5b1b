# A repeated `reproduce` installed an outdated input, or was refused

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** After a failure and an edit of the job, `work/in` had the earlier job's bytes, with exit code 0. After an
interruption during the copy, the repeat exited with 2.

**Cause.** Any file in `.recomputed` counted as an input, and `work` counted as the user's file.

**Fix.** A repeat first removes the downloads that are not current. While `.recomputed` exists and `run` does not,
`work` and `bin` belong to the command. Downloads move after the copies, and SIGINT works in that phase.

**Test.** `test_command_failures.py::test_repeated_reproduce_does_not_install_input_of_earlier_job` and
`test_reproduce_continues_after_failed_copy`.

**Cost.** A repeat reads its downloads once more.
