# Heartbeats under load

## Problem

A heartbeat waited in the backlog behind every earlier frame, and its acknowledgement behind every earlier journal
record. A saturated scheduler therefore let leases lapse, and the reconnects added to its load: at worst 3,382 of 4,000
healthy workers were declared lost ([scheduler-throughput.md](scheduler-throughput.md)). The first mitigation skipped
ticks while the backlog was old. It ignored input that was still in the sockets, and had no test.

## Options

| Option | Result |
|---|---|
| A thread that owns the sockets and answers heartbeats | Not built. It would also cover a single long turn, but the lease and the decision that a worker is lost would be on different threads, and each message would need another wake-up. Turns are bounded instead |
| A second connection per worker | Not built. It doubles the sockets and handshakes, and a live heartbeat connection says nothing about the other one |
| **Handle a heartbeat when it is read** (056a72a) | Chosen. The worker puts it first in its frame, so the server finds it without parsing the reports |

The acknowledgement needs no record: a worker sends heartbeats only after `Welcome`, which left once its session was
durable, and a restarted scheduler waits for every journaled worker. The same call that acknowledges a heartbeat also
restarts the worker's loss timeout, and a closed session gets no acknowledgement.

Three rules complete it. `Hello` frames precede reports. A `Hello` whose connection has closed is dropped. A tick runs
only if all input older than a fifth of a lease has been read and no `Hello` has waited that long; otherwise the
scheduler treats the gap as its own pause.

## Measurements

`bench/emulator/measure_scheduler.py overload`: 2,000 workers, a lease of 1.5 s, 25 s of instant tasks. Both builds ran
at the same time on a busy machine.

| Scheduler's CPU | Build | Workers lost | Reconnects | Tasks committed |
|---|---|---|---|---|
| Not pinned, load average 42 to 44 | df242f7, two seeds | 0, 0 | 0, 10,669 | 42,000, 42,000 |
| | With the work budgets and the longer flush delay, one seed | 0 | 0 | 111,000 |
| One core shared with two busy loops, load average 71 | df242f7 | 2,009 | 2,476 | 8,000 |
| | 148f728 | 0 | 39 | 8,100 |

In the last row, 13,000 heartbeats per second are about all that a third of a core can answer, so some leases lapse.

## What failed

While reading was late, the first version handled only one backlog entry per turn, to give the sockets all the time. On
the shared core they never ran out of heartbeats, and only 1,554 of the 2,000 workers were active after 70 s. The backlog
now keeps 5 ms per turn (148f728).

## On a congested link

In a [run on 16 machines](fault-runs.md#runs-with-mixed-priorities), a worker whose only fault was a link of 20 Mbit/s
was declared lost. The first guess, that its downloads delayed the heartbeats, was wrong. The machines use BBR and an MTU
of 60,000. Up to 12 concurrent uploads kept the link's queue full, and about 40% of their bytes were retransmissions. The
control connection lost segments too, and TCP doubled its retransmission timeout each time.

`0a35aa6` sets `TCP_RTO_MAX_MS` to 1 s and `TCP_THIN_LINEAR_TIMEOUTS`. Each build below ran once, on Linux 7.3, with the
same load and three of 16 workers capped at 20 Mbit/s. `ss -ti` sampled their control sockets once a second.

| | `05ddcaa`, 100 s | `88e6f7e`, 200 s |
|---|---|---|
| Largest retransmission timeout | 5.9 s | 1.0 s |
| Samples with a timeout above 1 s | 46 of 297 | 0 of 595 |
| Longest time without data from a worker, at the scheduler | 8.6 s | 3.2 s |
| Lapsed leases | 1 | 0 |

Kernels before 6.15 have only the second option, which was not measured alone. A loss-based congestion control for the
data connections was not tried.
