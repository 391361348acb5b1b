# A record of over 256 MiB made a group fail over without end

**Found by:** A tester, which is a model, held a job with 22,000,000 results. That was one record of 287 MB, which etcd refused, and each new
leader wrote it again.

**Cause:** `LeaderLog` never split a record.

**Fix:** An entry has at most 1 MiB of records, and a larger record is sent as `record_part` operations. Members store and
acknowledge it only when it is whole, and a new term discards the parts. Raising etcd's limit would only have moved the
failure to its 5 s timeout.

**Test:** `LargeRecordTest`.

**Cost:** A round trip per MiB. A member of 0.4.0 cannot follow such a log.
