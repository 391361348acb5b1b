# A snapshot of over 2 GiB could not be restored

**Found by:** A tester, which is a model, ran 520 failing jobs within the documented retention. The snapshot had 2.19 GB and replaced the
journal, and every later start aborted.

**Cause:** A snapshot was parsed as one Protocol Buffers message. Retention counted jobs and tasks, not bytes.

**Fix:** Batches are encoded and parsed record by record (`protocol/journal_batch.h`), with the same bytes, so such a
directory opens again. That also covers one turn's batch, which a takeover of 50,000,000 outputs would have pushed past
2 GiB by calculation. Ended jobs keep at most 128 MiB of reports and events with their task lists, and the snapshot interval
counts those bytes. The limit of a control frame is 2 GiB instead of 256 MiB, which a `Hello` reaches at about 6,000,000
replicas by calculation.

**Test:** `SnapshotSizeTest` and `FrameLimitTest`. The snapshot of 4 GiB there is a sparse mapping, because real records of
that size would need several times as much memory under TSan.

**Cost:** Jobs with many large reports lose their task lists earlier.

**Not covered:** No worker with millions of replicas was run. Its `Hello` may take longer than the 10 s that it waits for the
`Welcome`, and above about 45,000,000 replicas it still exceeds one frame.
