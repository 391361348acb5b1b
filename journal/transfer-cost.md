# The CPU time of a transferred byte

## Problem

On joint a one-core worker sends and receives 1 GB, and the data port's threads had 12% of its busy samples. A received byte was
copied three times in user space (into OpenSSL's buffer, out of it, and into a disk block), and a sent byte two or three times.

## Changes

CPU seconds of the threads per GB sent and received, from `schedstat`, over two runs of joint on 16 one-core machines. These
include the interrupts that fell into the threads. Each row adds to the previous one.

| Change | Network thread | Disk threads |
|---|--:|--:|
| Before | 2.26 | 0.68 |
| Our own record layer | 1.80 | 0.62 |
| Disk blocks on huge pages | 1.83 | 0.54 |
| One `mincore` per 2 MiB instead of 256 KiB | 1.79 | 0.57 |

That is 0.6 s of about 22 busy seconds. The last row is within the noise; its system calls fell from 93 to 70 samples.

[cipher-speed.md](cipher-speed.md) had rejected an own record layer, because it replaces reviewed code. OpenSSL still performs the
handshake, and its key log callback yields the traffic secrets. What remains is the nonce, the framing and the key update, in
about 100 lines, and they replace the provider of 180. The bytes on the wire are unchanged, and the tests exchange records with
OpenSSL in both directions. A connection also frees its `SSL` object after the handshake.

## Beside the reference executor

Samples at 999 Hz on one machine during joint, without interrupts. The two runs overlapped in part.

| Item | handoff before | After | A minimal executor with the same cipher and hash |
|---|--:|--:|--:|
| `send` and `recv` | 295 | 412 | 366 |
| Writes of downloads | 222 | 159 | 215 |
| Copies in user space | 227 | 62 | None for transfers |
| Cipher | about 100 | 319 | over 205 |
| Opening files and asking for their cached pages | 151 | 147 | About 50 |

The cipher now takes the cache misses that the copies took. One copy is left, from the decrypted frame into the disk block.
Decrypting into the block would pass a buffer through four layers for at most 0.06 s per GB, and hashing on the network thread
would save part of 0.05 s; neither was built.

The whole worker is still far from that executor. Mean busy seconds on joint with 0.3.0's placement, alternating on 16 machines:

| Workers | Mean busy seconds | Received, GB | Read from the disk, GB |
|---|---|--:|--:|
| 0.3.0 | 24.1, 24.0, 24.2, 22.7, 23.8 | 0.95 | 4.4 to 4.7 |
| With the changes above | 24.5, 22.6, 23.4, 22.8, 23.6 | 0.95 | 4.6 |
| Also hashing a byte once in memory | 23.4, 23.4, 23.4, 22.0, 22.8 | 0.95 | 3.9 |
| The same, later | 23.8, 24.1 | 0.95 | 3.9 |
| The executor, between those two runs | 19.1, 18.2 | 0.85 | 1.6 |

Half of full was busy for 168.5 and 168.2 s against 168.8 and 175.9 s. Of the 5 s to the executor, its fewer transfers and disk reads explain
about 1 s each. It keeps what a ready task needs in memory. The other 3 s were not traced.

## The kernel's share

Plain TCP among groups of four of these machines, with no cipher and no files. Busy seconds per GB sent and received, as the mean of
16 machines over three rounds:

| Variant | Seconds |
|---|--:|
| Writes of 256 KiB to three peers, with the machines' BBR | 9.5, of which 2.9 are steal time |
| CUBIC | 9.2 |
| `MSG_MORE` | 9.2 |
| `SCHED_BATCH`, `SCHED_IDLE`, or a pause of 2 ms between polls | 9.3 to 9.4 |
| Writes and reads of 1 MiB | 9.5 |
| A receive window of 512 KiB | 9.9 |
| `SO_RCVLOWAT` of 512 KiB | 10.0 |
| One peer at a time | 10.2 |

No setting gains more than 4%, so none was adopted. The network alone is over 40% of joint's busy time, and only moving fewer bytes
reduces that.
