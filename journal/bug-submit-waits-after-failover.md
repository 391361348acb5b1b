# After a failover, a silent worker delayed a submit by 1.2 leases

- **Found by:** A tester (a model).
- **Cause:** After any start, the scheduler creates no job until its workers have reported, because one of them may prove the journal
  outdated. A new leader did the same.
- **Fix:** A leader that has completed that wait journals the id of the group's generation, and the later leaders of that generation
  skip it. A restore of all members brings the mark back, but founds a generation with another random id. A takeover still waits,
  because it would see no holders and end the held job.
- **Tests:** `FailoverSubmitTest`, and `test_failover_submit.py` on real processes.
- **Cost:** One journal record per generation.
