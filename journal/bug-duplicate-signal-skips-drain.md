# One stop that delivered two signals skipped the drain

**Found by** a tester, which is a model (`sigterm_with_sighup_skips_drain`, `timeout_command_skips_drain`).

**Symptom.** A worker exited at once with "a second signal ended the drain" when systemd ended its login session, and in about one stop of ten under
`timeout`. The scheduler took the exit for a crash, so the worker's outputs were recomputed or given up.

**Cause.** Any signal but SIGHUP that followed another counted as the user's second request. systemd sends SIGTERM and SIGHUP, which a signalfd returns in the
order of their numbers. timeout(1) signals its child and then its process group. `InterruptHandler` had the same rule, so by reading, a duplicate killed `run` or
`pool` in the midst of its cleanup.

**Fix.** `SignalFilter` drops signals within a second of the first, for workers and clients. A second Ctrl-C counts at once, because its `si_code` shows that the
terminal has sent it. Ignoring only a leading SIGHUP would not have covered `timeout` or `sudo`.

**Tests.** `tests/integration/test_repeated_signals.py` and `SignalFilterTest`.

**Cost.** A script that wants to end a drain must wait a second between its two signals.
