# libprotobuf's own log blocked the scheduler

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** With a full stderr, `handoff logs 1` with a Latin-1 name stopped the event loop. A worker with such a
`--name` or `--zone` never joined.

**Cause.** libprotobuf and libevent write to stderr on the calling thread.

**Fix.** Both log through the queue, and the command line refuses names that are not UTF-8 text.

**Test.** `test_command_failures.py::test_name_that_is_not_utf8_is_refused` and `LogDeathTest.ProtobufLogsThroughTheQueue`.

**Cost.** None.
