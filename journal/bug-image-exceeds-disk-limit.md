# A task's own image is missing from its reservation (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** The worker stored 74 MiB with a limit of 60 MiB.

**Cause.** By reading only: the reservation is granted before the image is unpacked, and `AttemptHost::set_free_disk_bytes` subtracts the image only
from the space that is still free.

**Open.** No fix was tried. Proposed rule: The worker checks the reservation again after the unpacking.

**Test.** In `tests/known_bugs`: `worker/image_and_outputs_exceed_disk_limit.py`.
