# Outputs of a job that mirrors, or is held, stayed on one machine

- **Found by:** A tester (a model).
- **Symptom:** Two workers shared a machine. A job that mirrored kept an output and its `rerun = "never"` input there, beside an
  empty machine, and the loss of the first failed it. A held job's `never` output got no copy on a machine that joined.
- **Cause:** An output got a third copy, and an eviction cost for it, only once its input was deleted, and nothing queued it then.
  Released inputs filled the other machine and yielded to no third copy. `queue_replication` skipped what is kept for a takeover.
- **Fix:** Every retained output of a job that mirrors needs a second machine. Its third copy displaces released inputs whose
  descendants are on two machines. `queue_replication` includes every retained object.
- **What failed:** Without the displacement, three equal workers still lost the job. With a strict margin, a disk stayed full of inputs
  whose outputs awaited third copies on that same disk, so such inputs count towards the margin.
- **Tests:** `SecondMachineTest`.
- **Cost:** One more transfer for each such output. A disk that is over half full takes large third copies only in place of
  released inputs, as [the usual limit](bug-copies-on-one-machine.md) applies otherwise.
