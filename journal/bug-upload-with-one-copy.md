# An upload with one copy is lost with its worker (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** The readers failed and named the input. `status` had no note about the single copy.

**Cause.** `is_saved` accepts one copy of an upload if no second worker has the space.

**Open.** An upload now waits for space that an eviction can free. With no such space it still has one copy, because a refusal would exclude jobs that
run today. Proposed rule: Such an upload goes to the store, or the client stays until a second copy exists.

**Test.** In `tests/known_bugs`: `core/single_copy_upload_is_lost.py`.
