# A deposed leader served old state on `/metrics`

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** After a pause, it called itself the leader and a cancelled job running.

**Cause.** The dashboard trusted the list of members from the last tick before the pause.

**Fix.** A list that is older than 500 ms does not make its own member the leader.

**Test.** `test_deposed_leader.py`, which repeats the race three times.

**Cost.** A leader whose member thread stalls that long omits the jobs from that sample.
