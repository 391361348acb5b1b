# `events --offset` skipped rows

**Found by** a code review (a model).

**Cause.** The offset was a position in a queue that drops its oldest of 5,000 events.

**Fix.** Each event has an index among all events of its job, which a snapshot keeps, and the offset is that index.

**Cost.** A few bytes per event, and the key `index` in `events --json`.

**Test.** `tests/unit/scheduler/event_pages_test.cc`.
