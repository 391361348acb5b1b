# One DNS timeout delayed the connections to all members

- **Found by:** A reviewer (a model), from the code.
- **Symptom:** While the name server did not answer for one member's name, the other members' names were not resolved either, even from
  `/etc/hosts`. Each retry queued another lookup, and the end of a command waited for the one in progress.
- **Cause:** Asio runs the lookups of an `io_context` on one thread.
- **Fix:** Each address is resolved on a detached thread, and requests for an address whose lookup is in progress share its result.
- **Test:** `AsyncResolverTest`, with a mock of `getaddrinfo`.
- **Cost:** One thread start per connection to a host name. Numeric addresses need none.
