# Brief outages kept a client's transfer from ending

**Found by** a tester (a model). With an outage of 0.2 s after every 8 MB, neither the upload nor the download of 20 MB ended.

**Cause.** The client reconnected once, at once. If that failed, it reported the failure, which discards the bytes.

**Fix.** A transfer that has begun keeps reconnecting for as long as it has run, within 2 to 30 s. A download tries all holders in
each pass.

**Test.** `tests/faults/test_brief_outages.py`.

**Cost.** If a worker dies during a transfer, the client turns to another version or target that much later.

**Longer outages.** They restarted the transfer: with 20 of 24 MB received, a download moved 44 MB. The collector now keeps the open file and
its hash state, and the next try continues from any holder of the same bytes. Hashing the file again at each try would need no state, but would
read it twice a second during an outage. It keeps at most 256 such files, for their descriptors.

An upload still restarts. Its bytes are on the worker, and the scheduler deletes them at the reported failure to choose another target. Keeping them
needs a rule for when a target that the client cannot reach is given up after all, which was not built.
