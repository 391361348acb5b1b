# I/O threads, and leases across a restart

## Problem

Measured on prototypes of 0.5.0 with emulated workers: 10,000 idle workers took 48 to 74% of the event loop, and a TLS
handshake cost it 1.2 ms. After a restart their reconnects took 160 s, because each wave of handshakes outlasted the timeouts of the
previous one, and the job then ran at 1 task/s. With 2 million tasks the restore alone outlasted the lease, so all tasks froze.

The figures below come from a shared machine of 32 cores with a load average of 40 to 110, unless they say otherwise. CPU
times can be compared there. Recovery times cannot.

## Who acknowledges a heartbeat

| Option | Result |
|---|---|
| The I/O thread that reads it | Not built. The lease and the verdict that a worker is lost would be on two threads. Closing a session, a hung loop and a group's fence would each need a rule of their own |
| **The state machine, in batches** | Chosen. An I/O thread decrypts and parses the heartbeat, and does not wake the loop for it. All promises about leases hold as before. With 10,000 idle workers, 2 to 3% of the loop's time goes to heartbeats |

The wrong guess was that heartbeats were all of the idle cost. Without the system calls the loop still took 8 to 9%, and three
fifths of that were scans of all workers in every tick. With those scans once a second, it took 3%. Before the I/O threads,
a quiet machine needed 25% of the loop, and the busy one had not
connected the 10,000 workers after 90 s.

## The way of a frame

- The loop hands a turn's frames to the I/O threads together with the journal position and the ticket that they need. The journal's
  thread releases them. A frame therefore passes as many threads after the sync as before, and no longer waits for the end of a later turn.
- Reports are parsed on the I/O threads. A `Hello` is parsed there only to validate it, and waits as bytes: thousands of parsed
  inventories would fill the inbox and stop the heartbeats behind them.
- The state machine still serializes its frames, because the simulator and the outbox's arena rely on that.
- The rules that delayed reads and writes of a saturated loop are gone. An I/O thread that falls behind merges frames by itself.
- Handshakes have threads of their own, so that a storm of them delays no heartbeat. One costs 0.6 ms there, mostly in OpenSSL's
  look-ups of algorithms and in X25519.

| The full workload on 400 workers, side by side, one run each | Before | With I/O threads |
|---|--:|--:|
| Loop's CPU time per task | 272 µs | 249 µs |
| CPU time of all threads | 65 s | 76 s |

The estimate of 1.4 times the rate was made for 4,000 workers, where system calls are a larger share.

A small job pays for the further wake-ups. The control workload (4,001 tasks on 8 real workers) took 4.28 s instead of 4.13 s, the medians of four
alternating runs, and the scheduler's CPU time per task rose from 114 to 170 µs. Serving up to 100 connections with one thread then lowered it from 227
to 196 µs on a later commit, with the same makespan. Checking for unread input once per interval lowered it from 102 to 98 µs with emulated workers, against 78 µs without I/O threads.
Eight handshake threads took 32 file descriptors, and broke two tests' bound on them; there are at most four.

## The listener evicted its own work

Beyond its limit of handshakes, the listener closed the oldest after 500 ms. It accepted 256 connections for every 128 that it
read, so on a slow CPU the oldest was often one that it had not read, or had just answered. Starting 10,000 emulated workers closed
5,500 connections on which the worker had finished its side of the handshake. The listener now reads a connection when it accepts it,
and never evicts one whose first message was made with the secret. The same start then closed none, and took 7 s instead of 12 s.

## Leases during a restore

| Option | Result |
|---|---|
| Only make the restore faster | It moves the size at which leases lapse, and does nothing for the last of 10,000 waiting `Hello` frames |
| Renew any lease of a worker that connects | Unsafe: the worker may have been declared lost, or belong to another journal |
| **Renew a lease that still runs, if the journal lists its session as live** | Chosen |

A lease that still runs shows that no scheduler has given the worker's attempts away. The worker checks that and the session's
epoch, and the scheduler restarts its grace period with each renewal. In a group the acknowledgement waits for a ticket, like any other.
An acknowledgement without the epoch only keeps the handshake from timing out, which ends the waves of repeated `Hello` frames in a mass join too.

The first version renewed only on the heartbeats that follow a `Hello`. The first comes a tenth of a lease later, and in a restore of 21 s
on the busy machine about half of 4,000 leases lapsed before it. Now the `Hello` itself renews the lease.

`Hello` frames first had strict priority, which kept `Ready` waiting, and then half of the backlog's time. With half, placement for the
first few workers took most of each turn, and 4,000 workers got about 110 `Welcome` messages per second. They now get up to 60 ms per turn
beside the budget of the reports.

On a quiet machine of 32 cores, before the two changes of the last paragraphs, one run each:

| Event | Lapsed leases | Tasks/s before | Recovery to 90% |
|---|--:|--:|---|
| Restart with 10,000 workers and 200,000 tasks | 0 | 818 | 12 s |
| Failover with 4,000 workers and 2 million tasks | 0 | 7,836 | None within 75 s. The rate stayed at 60% while the policy chose new homes and moved 17 TB |

The simulator handles a `Hello` at once, so it does not exercise renewals. Unit tests cover both ends, and a fault test blocks a real restore for three leases.

## The restore

A job of 2 million tasks from JSON Lines has a graph of 790 MB. Its restore took 11.6 s of CPU time, a third of it in page faults,
and no function above a tenth.

| Change | Gain by itself |
|---|---|
| Allocate large arrays with `MADV_POPULATE_WRITE` | 0.7 s per GB instead of 1.5 to 2.4 s, in a small loop. Four or eight threads gained little more |
| That for the graph, and no shift of the file's bytes after its header | 11.6 to 8.9 s of CPU time |
| That for the core's tables, and counting a task's command only if a bound is exceeded | 0.7 s by the profile. One run took 9.2 s, so the gain is within the noise |
| Compute the CRC on four threads | Divides 0.4 s |
| Load, parse and plan all graphs beside the replay | The shorter of the two, which is the replay: 0.2 s at a job's start |
| Huge pages for all of jemalloc | Worse: 9.3 s of system time instead of 4.1 s, because fresh memory is costly on this virtual machine |
| Store the plan and the graph's indexes | Not built. It would save about 3 s of the remaining 8 and cost 0.5 s to read. A failover has both already, leases no longer depend on the restore, and every change of the planner would have to invalidate the files |

## Memory

| Change | Gain by itself, at 2 million tasks |
|---|---|
| Write a graph or a snapshot without copying it, and free a submitted graph's bytes once they are stored | The peak of a submit fell from 3.9 GiB to 2.7 and 3.2 GiB in two runs. It depends on which of storing and planning ends first |
| Reserve a snapshot's buffer | Not measured. The buffer no longer holds its bytes twice while it doubles |
| 48 bytes per object instead of 56, with bit-fields | Dropped: 150 MB by calculation, and every use of those counts would have needed care |

The rest of a job's 2.7 GiB is its graph with indexes (1.1 GiB) and the core's table of objects. Halving it needs a graph that stays in its
file, and holders only for the objects that exist. [scheduler-memory.md](scheduler-memory.md) continues from here.

## Ten million tasks

The limits were 5 million tasks and 50 million outputs. `bench/emulator/campaign.toml` with 10 and 50 times its batches ran for 28 s on 400
workers, once each. Neither job was run to its end.

| Tasks | Scheduler's CPU time for the submit | Its peak memory | Loop's CPU time per task | Longest turn, in CPU time | Client's peak memory |
|--:|--:|--:|--:|--:|--:|
| 2 million | 8.5 s | 2.7 GiB | 69 µs | 0.37 s | 0.8 GiB |
| 10 million | 37 s | 13.2 GiB | 102 µs | 1.1 s | 4.1 GiB |
