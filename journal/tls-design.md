# TLS and framing

## Problem

Every connection must be mutually authenticated and encrypted from one shared secret. The scheduler has about 50 µs
per task for everything and up to 4,000 connections, and a worker's single core also runs the tasks.

## Authentication

| Option | Assessment |
|---|---|
| Certificates derived from the secret | Not built. Adds X.509 parsing before authentication, and two signatures and verifications per handshake. |
| External pre-shared key with X25519 | **Chosen.** Forward secrecy, and a peer without the key is rejected on its first message. |
| Pre-shared key without a key exchange | Not built. A leaked access file would decrypt recorded traffic. |

The key identity names the peer's role and the protocol version, so no round trip is needed to learn them. The listening
side spends 371 to 518 µs of CPU per handshake, or about 2 s when 4,000 workers reconnect after a scheduler restart.

A failure on the way: `SSL_VERIFY_PEER` on the shared context made every handshake end with "internal error". It is
needed only on the connecting side, where it rejects a server that offers a certificate, and is now set there.

## Driving OpenSSL

| Option | Assessment |
|---|---|
| `asio::ssl::stream` | Not built. It writes each 16 KiB record separately and keeps buffers for every connection. |
| `SSL_set_fd` with read-ahead | The first plan; not built. It batches reads but still writes each record separately. |
| A BIO over our own queues | **Chosen.** One `send` and one `recv` per 256 KiB, for one more copy of the ciphertext. |

`memmove` as a whole is 4% of a bulk transfer's profile, so that copy is cheap. It was not at first: GCC 12 compiles
`std::ranges::copy` from `const char*` as a byte loop, which was 15% of the profile. `string_view::copy` took a transfer
from 2.69-3.83 to 2.58-2.72 CPU s per GB (three alternating runs each).

`transfer_bench frames` echoes 200-byte frames, one in flight per connection, which is the worst case for batching. The
figures are CPU time of the listening thread and include the kernel's loopback delivery. The 32-core machine was
oversubscribed (load average 42 to 45), and no quiet run was made.

| Connections | µs per frame received and answered, three runs |
|---|---|
| 16 | 14.0, 12.8, 15.1 |
| 4,000 | 25.1, 23.7, 24.9 |

`strace -c` shows one `recvfrom`, one `sendto` and one `epoll_ctl` per frame, and no `EAGAIN`. The profile at 4,000
connections is flat, with 60% in the kernel. The `epoll_ctl` is Asio re-arming `async_wait`; its largest symbol is 3.3% of
the profile, and removing it needs our own event loop, so it stays. One frame per task would take half of the
scheduler's budget: messages must share frames under load.

AddressSanitizer found memory from `operator new` passed to `free` inside Asio 1.22, whose detection of
`std::aligned_alloc` depends on include order. `ASIO_DISABLE_STD_ALIGNED_ALLOC` makes all translation units agree.

## Peers without the secret

A handshake gets 10 s and 4 KiB. At most 1,024 handshakes, or a quarter of the descriptor limit, are open at a time, and
a new connection evicts the oldest. Plain eviction would also hit real workers when thousands reconnect at once, so a
handshake younger than 500 ms is kept and new connections wait in the kernel's backlog. Idle connections therefore
delay a real peer but do not lock it out. A sustained flood of more than about 2,000 connections a second would fill
the backlog; that needs a firewall.
