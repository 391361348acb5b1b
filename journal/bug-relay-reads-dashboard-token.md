# A relay passed the dashboard's challenge and got the token

## Problem

An open page [challenged the server](bug-dashboard-token-to-other-ports.md), and then sent the token. A local user who took the port after a restart, or that
of a missing tunnel, could pass the challenge on to the real dashboard and read the next request.

## Options

Only the last was built.

| Option | Result |
|---|---|
| TLS with a certificate from the cluster's secret | A browser has no pre-shared keys and lets no page pin a certificate. The user would accept a warning, and the relay's certificate gives the same one |
| The proof covers the server's address | A relay on another machine, in place of a tunnel, has the same address `127.0.0.1:7081` |
| The page signs its requests | The relay gets no token, but reads every view, which is all that the token protects |
| **The page signs its requests, and the server encrypts the responses** | Chosen. The relay gets ciphertext, and cannot forge a view |

The rule is that a page with `crypto.subtle` never sends the token. Each request has a nonce, from which both sides derive an AES-256-GCM key.
A replayed request has the same key and other content, so the server chooses a random IV. This replaces the challenge and its second request for each refresh.

The move to the leader's URL also sent the token. A token in the fragment would not help, because the program on that port supplies the script that reads it.
So the page stays at its URL and fetches the leader's views. The cost is that a reload fails while the page's first member is down.

## What remains

A URL that the user opens or reloads sends the token to whichever program has the port, and so does Prometheus. No script of ours runs before that request, so only a
certificate that the browser trusts can protect it, as a proxy can provide. The manual says so.

## Tests

`test_relay_to_the_dashboard_learns_neither_the_token_nor_a_view` has the scenario of the known bug, and fails on the earlier code with the token in the relay's log.
Two tests of the failover compared the browser's URL with the leader's. They now check that the page shows the leader's own view.
