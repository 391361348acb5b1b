# A stall of 200 ms ends a worker's membership in a swarm (open)

- **Found by:** A model, which examined why a member sometimes serves nothing in `test_swarm_outlives_a_member`.
- **Symptom:** Two of three members serve almost nothing, and the origin sends two copies of the object. No byte is wrong, and the job finishes.
- **Cause:** If no block fills during one progress interval, `abandon_stalled_source` marks the source of the first open range as failed,
  unless it is the primary one. A member whose origin has failed makes no further claim. In each failure, a temporary log line showed that
  a member had abandoned the origin before it had requested anything beyond its first 8 MiB. So the scheduler had presumably moved that download
  from the origin to a relay, which leaves those ranges open at the origin.
- **Test:** `slow_origin_repeats_broadcast` in `tests/known_bugs`, which showed it in 4 of 7 runs.

These broadcasts had 70 MB and three members. One counts as a failure if some member served at most 1 MB.

| Origin's link | Load, with four tests at a time | Failures |
|---|---|---|
| 20 MB/s, as in the test | 32 cores, load average 50 | 0 of 24 |
| The same | TSan on 4 of those cores | 0 of 24 |
| The same | One of those cores, for 80 s with three busy loops | 4 of 24 |
| Held until every member has joined, then 20 MB/s | One core with three busy loops | 2 of 10 |
| 2 MB/s, measured until the origin has sent 40 MB | The same | 4 of 10 |

**What failed.** The last two rows were attempts to let the test require every member in a single broadcast. Neither prevents the stall, so the
test still repeats its broadcast. `SwarmTest.EveryMemberServesAndTheOriginSendsEachByteOnce` requires it of one transfer between data ports.

**Rejected by reasoning.** Never abandoning the origin would let one that answers but sends no bytes stall a download that its primary source
could finish. Moving only the leftover ranges needs a further state per range. The bug costs only traffic and time.

**Not examined.** A chain without a swarm also repeats bytes: for 60 MB at 4 MB/s, the origin sent 1.5 and 2.0 copies in two runs.
