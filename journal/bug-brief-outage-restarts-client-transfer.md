# Brief outages kept a client's transfer from ending

**Found by** a tester (a model). With an outage of 0.2 s after every 8 MB, neither the upload nor the download of 20 MB ended.

**Cause.** The client reconnected once, at once. If that failed, it reported the failure, which discards the bytes.

**Fix.** A transfer that has begun keeps reconnecting for as long as it has run, within 2 to 30 s. A download tries all holders in
each pass.

**Test.** `tests/faults/test_brief_outages.py`.

**Cost.** If a worker dies during a transfer, the client turns to another version or target that much later. An outage that is longer
than this still restarts the transfer.
