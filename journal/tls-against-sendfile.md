# TLS against sendfile

## Problem

Objects can be personal data, so transfers are encrypted by default. On a one-core worker the cipher competes with the
task. How much would plaintext `sendfile` gain?

## The switch

`DataPortOptions::allow_plaintext` keeps the TLS handshake, and is negotiated inside it with ALPN, so it applies only if
both workers set it. Only the replies are plaintext. Requests stay in TLS, so nobody can inject one, and the receiver
still verifies the checksum. XXH3 is not cryptographic: it detects damage, not deliberate changes.

## Measurements

`taskset -c 7 transfer_bench chain --directory /tmp --objects N [--plaintext]` copies 6 MB objects between two ports on
one core, into the page cache of ext4. CPU time covers both ends, including the checksum and the file write. Runs
alternated. The machine (AMD EPYC, 32 cores) was oversubscribed, with a load average of 42 to 45, so rates without a
link limit are noisy; `openssl speed` gave 1.83 GB/s for AES-128-GCM at the end.

| Link | Mode | MB/s | CPU s per GB, both ends |
|---|---|---|---|
| Loopback, N = 150 | TLS | 380, 301, 251 | 2.62, 2.72, 2.58 |
| | `sendfile` | 766, 531, 428 | 1.27, 1.82, 1.62 |
| `tc tbf` at 160 MB/s, MTU 60,000, N = 60 | TLS | 158, 158, 158 | 2.87, 2.85, 3.31 |
| | `sendfile` | 159, 159, 157 | 1.82, 1.75, 2.08 |

The difference, about 1.1 CPU s per GB, is what the cipher costs by itself: two passes at 1.83 GB/s. Our handling of
TLS adds little to it. Most of the remainder is the kernel's TCP and ext4 work. No run had added latency, because this
kernel has no `netem`.

## Choice

TLS stays the default. Both modes fill a 160 MB/s link. A worker that sends and receives at that rate spends about 46%
of such a core with TLS and 29% without, so the switch helps only where workers are short of CPU or links are faster
than about 400 MB/s per core. Kernel TLS was not tried: it would save copies, not the cipher.
