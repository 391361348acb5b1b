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
