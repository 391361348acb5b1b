# A running scheduler could not be reached with the access file of its future group

**Found by:** A tester, which is a model, between steps 1 and 3 of "Turn one scheduler into a group".

**Cause:** With three addresses, workers and commands connect only to a member that announces a term. A single scheduler closed
such connections.

**Fix:** It announces term 1, which is below every term of a group. Members get no answer.

**Test:** `test_single_scheduler_is_reachable_with_the_access_file_of_its_future_group`.

**Cost:** A timer of 250 ms in a single scheduler.
