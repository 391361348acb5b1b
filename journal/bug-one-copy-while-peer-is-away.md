# An output had one copy while its peer was suspended or restarting (K4)

- **Found by:** The simulator and testers (models).
- **Symptom:** A consumer read a `never` output with one copy while the only peer was suspended. A worker that got
  SIGTERM deleted its second copy. One loss then failed the job. With a read-only disk on the peer, the job instead
  waited for ever.
- **Cause:** `lacks_second_holder` took a peer that was away for no peer, and a peer with a failing disk for a good one.
- **Fix:** The task stays `saving` for the absence timeout, and then records `single_copy`. A signaled worker takes
  second copies and exits with them. After three disk errors a peer no longer counts.
- **Tests:** `test_restarting_worker_keeps_the_second_copy`,
  `test_output_is_not_read_with_one_copy_while_the_peer_restarts`, `IrreplaceableOutputAwaitsASuspendedReceiver`,
  `JobWithAnInputFileFinishesWhileOneOfTwoDisksFails`.
- **Cost:** With one worker left, `never` tasks wait for up to 10 minutes. Input files do not wait, as the user has the
  originals.
