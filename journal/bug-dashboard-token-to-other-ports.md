# The dashboard's page sent its token to ports that another user may own

- **Found by** the model that wrote the search for the leader; see [dashboard-failover](dashboard-failover.md).
- **Symptom:** a program that listened on the port of a stopped member or of a missing tunnel received the token. That includes the
  page's own port.
- **Fix:** before each request with the token, the server answers a fresh challenge with an HMAC under the token. The HMAC covers the
  member's index, because any local user could otherwise relay the challenge through the tunnel to another member. A page without
  `crypto.subtle` came over plain HTTP from another machine, and contacts no loopback URL.
- **Test:** `test_page_does_not_send_the_token_to_another_program` in `tests/integration/test_dashboard_security.py`.
- **Cost:** a second request for each refresh.
- **Limit:** a user who took the port and also reached the right member could relay the challenge. We assumed that only TLS prevents that.
  [The page now never sends the token](bug-relay-reads-dashboard-token.md).
