# One damaged handshake ended a collector

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** A flipped bit in the ClientHello gave "rejected the secret", and the job stayed in `collecting`.

**Cause.** The binder covers the whole message, so damage looks like another secret, which was final.

**Fix.** A client gives up at the third rejection of one attempt to connect.

**Test.** `test_command_failures.py::test_client_repeats_damaged_handshake`.

**Cost.** A wrong secret takes three handshakes.
