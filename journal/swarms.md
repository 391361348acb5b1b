# Swarms

## Problem

Fleet begins and ends with an object of up to 500 MB that every worker needs, and until it arrives the other 7 machines idle.
Counters on their links showed 60 to 100 MB/s during the panel's broadcast, and 240 MB/s later. The panel took 5 to 9 s in 24 runs.
A chain of relays runs at the rate of its slowest pair, which was about 90 MB/s, and further connections do not help a pair
([transfer-design.md](transfer-design.md)). Offers of other sources need a holder that is ahead, and if the first hop is slow, none is.

## Options

| Option | Assessment |
|---|---|
| Choose a fast first hop | Not built. The pairs' rates are unknown at a job's start, and the crossing between zones remains |
| Stripes, with relays that serve only their prefix | Cannot help: each stripe would wait for the previous one to cross a pair |
| Fixed stripes from the scheduler | Not built. A slow member would hold back all, and lists that change can form cycles |
| The first member to claim a range from the origin owns it | **Chosen.** An owner always takes its range from the origin, so no cycle arises, and a slow member is too late to own much |

An owner serves its range from memory, before the earlier ranges have arrived. The download's own source remains the fallback for
every range, so the scheduler's chain, its checks and its blame are unchanged, and the scheduler keeps no state for a swarm.

## Measurements

Seconds from the first task on the origin until the median other worker starts one, for 500 MB, alternating:

| Machines | Swarm | Chain |
|---|---|---|
| 8 with 8 cores, idle | 3.5, 2.8, 3.1 | 3.7, 4.2, 3.5 |
| The same, with a window of 32 MiB instead of 64 | 2.8, 3.2, 4.1 | |
| The same, with 4 claims per member instead of 2 | 3.0, 4.9, 2.7 | |
| 16 with one core | 3.1, 3.2, 7.1 | 8.8, 10.5, 8.8 |

With the idle machines some workers got no task in the runs with a chain, which favours those runs. In fleet itself, with 0.3.0's
placement, the median worker started after 5.9, 4.8 and 4.1 s, and with `--no-sync` after 7.0 and 3.8 s, against 10.3 and 7.2 s for 0.3.0.
In nine further runs it started after 3.9 to 4.6 s.

## Limits

- A swarm has at most 16 members, because each sends its ranges to all others. Later receivers use the chain.
- It ignores zones, so a range crosses between them once per member on the other side. A chain in random order crosses about as often.
- The policy attributes the bytes to the download's one source, and the simulator has no swarms.
- A slow member was not measured.
