# A worker hashed an output again after its commit

- **Found by** `test_reference_is_read_a_few_times_for_many_tasks[user_without_namespaces-directory]`, which read 6.0 times the size against a bound of 5.5 in 3 of
  about 1,300 runs at load averages of 50 to 90. The kernel had moved no page.
- **Wrong guesses:** exhausted inotify instances, a lost verification and an input that was copied instead of linked. A build that logged every large read showed
  the extra one on the replica itself, before its first consumer.
- **Cause:** an output that is reported before its sync owes a `ReplicaSynced` once the commit is acknowledged. That used the handler of the scheduler's sync request,
  which also verifies a durable replica for a drain. So if the sync ended before the acknowledgement arrived, the whole output was read again.
- **Fix:** the acknowledgement only asks for the report. The test and its bound are unchanged.
- **Test:** `AttemptTest.ReportsSyncOfOutputWithoutVerifyingItAgain` has both orders.
