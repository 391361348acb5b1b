# Closing a worker's terminal ended its drain

A tester, which is a model, found that the tasks were killed at once. The shell and the kernel each send SIGHUP, and the worker took
the second for an operator's request to end the drain. SIGHUP now never counts as the second signal, so only SIGTERM or SIGINT ends a
drain early. The test is `tests/faults/test_terminal_hangup.py`.
