# A scheduler restart discards an output that is within its reservation (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** A `never` task succeeded, was discarded "because earlier tasks need the disk space", and ran again.

**Cause.** `derive_booking` forgets scratch peaks, so `restore_sessions` restores a smaller reservation, and `handle_attempt_finished` sees an
overrun.

**Open.** No fix was tried. Proposed rule: A restart restores the reservation that was granted.

**Test.** In `tests/known_bugs`: `core/restart_discards_output_within_reservation.py`.
