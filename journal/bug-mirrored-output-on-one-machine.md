# Outputs of a job that mirrors, or is held, stayed on one machine

- **Found by:** A tester (a model).
- **Symptom:** Two workers shared a machine. A job that mirrored kept an output and its `rerun = "never"` input there, beside an
  empty machine, and the loss of the first failed it. A held job's `never` output got no copy on a machine that joined.
- **Cause:** An output got a third copy, and an eviction cost for it, only once its input was deleted, and nothing queued it then.
  Released inputs filled the other machine and yielded to no third copy. `queue_replication` skipped what is kept for a takeover.
- **Fix:** Every retained output of a job that mirrors needs a second machine. `queue_replication` includes every retained object.
- **Tests:** `SecondMachineTest`.
- **Cost:** One more transfer for each such output.
- **Still open:** [The usual limit](bug-copies-on-one-machine.md) applies, so a disk that released inputs fill over half gets no large
  third copies, and three equal workers can still lose the job with one machine
  (`tests/known_bugs/space/released_inputs_block_third_copies.py`).
- **What failed:** Third copies displaced the released inputs whose descendants were on two machines. With a strict margin, a disk
  stayed full of inputs whose outputs awaited third copies on that same disk. With such inputs counted towards the margin, third
  copies filled the disk and a task evicted the input. The rule also missed the inputs of rollbacks, and an output that could never
  fit used up every scan. It [lost outputs that 0.4.0 keeps](bug-third-copy-evicts-input.md), and was removed.

**Since then.** The rule for [protected objects](protected-objects.md) has replaced this mechanism. Tests of that rule have replaced the scripts that this entry names.
