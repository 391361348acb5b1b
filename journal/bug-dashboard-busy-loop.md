# One request without the token made the dashboard spin and leak a descriptor

- **Found by** a tester, which is a model.
- **Symptom:** after a chunked request with a chunk-size line of 32 KiB, the thread used a whole CPU for ever. 1,100 such requests
  used up the scheduler's descriptors.
- **Cause:** evhttp has no limit for that line. At the read watermark libevent stops reading, so it saw neither the timeout nor the
  `shutdown` that evicts a connection.
- **Fix:** a full input buffer and an eviction both raise an error event, on which evhttp drops the connection. A failed `accept`
  spun too, and is now repeated after 200 ms.
- **Test:** `tests/integration/test_dashboard_security.py`.
