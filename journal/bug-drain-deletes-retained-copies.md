# A drain deleted what a job still kept

- **Found by:** Testers (models), on real processes; K3 came from simulator seed 40288018.
- **Symptom:** SIGTERM to all workers deleted everything that a held job kept, both copies of a `rerun = "never"` output
  included. So did `worker drain` beside a paused peer. After `disks_full`, a drain deleted the last copy of an input
  file. After a scheduler restart, a drain could also stall.
- **Cause:** The drain asked `can_drop_replica`, which says that a job can run without a replica, and not that the
  replica is redundant. Copies were queued only at the start of a drain.
- **Fix:** `is_retained` names what must survive. A drain ends only when each such object has a safe copy elsewhere,
  moves last copies first, and queues its replicas again whenever it sends nothing.
- **Tests:** `test_retention.py`, `PinnedScenarioTest.DrainKeepsTheLastCopyOfAnInputFile`. The simulator's check of held
  outputs no longer excuses drains.
- **Cost:** A worker with a held job's last copies waits out `--drain-timeout`, and `worker drain` waits until a peer
  has room or the hold ends.
