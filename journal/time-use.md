# Where the time goes

## The question for real machines

The main job, the full campaign while workers die, writes 12 TB and needs 400 machines with disks and links of their own. One
machine cannot hold it, and with smaller objects on shared cores and one disk it would show that machine's limits instead.
No release since 0.3.0 has finished it with faults, and no run has recorded what the machines did meanwhile.

So: when 16% of 400 workers lose power, half of them in one burst, and the leader is lost, how long does 0.5.0 take against the
limit of the cores that were alive? How much of the rest is the cost of bytes, repeated work, waiting, or a tail? The
answer decides whether the work on changing fleets starts with copies, with placement after a failover, or with stragglers.
A rehearsal on 8 workers tests the scripts first.
