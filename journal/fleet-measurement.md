# Measuring changing fleets and mass events

## The problem

The standard workloads run for seconds on a stable fleet, so they cannot show what bursts of losses, time limits or thousands of reconnects
cost. A makespan alone would also mislead, because every loss removes capacity that no scheduler could have used.

## Decisions

- **The bound follows the capacity that was alive.** On real processes it comes from the fault schedule alone, so a worker that exits early cannot
  raise it. In the simulator it comes from each process's start and end. The prototype sampled it and left out the time without a lease. That would have
  excused the scheduler's own outages, so it counts now.
- **Both a simulator and real processes.** Real processes need a night that passes 120 times faster with objects 2,000 times smaller, so bytes cost
  nothing there. The simulator has their cost, but not the product's threads and disks.
- **Recovery is read from the emulator's counters.** Prototypes of 0.5.0 showed that `/metrics` costs the event loop time per worker, which is what the
  scenarios measure. The first window with 90% of the rate is no criterion: after a silent loss the queued tasks keep the rate up for
  seconds, and the slump follows. So the search starts at the slowest window. On 40 workers that makes it noisy: a drain of 12, which ended within 2 s, scored
  29 s for one later dip of a few percent.

## A night in a minute is not reached

The simulator of 0.5.0 needed 100 s for the first 11,000 s of the `steady` night, on a loaded machine. In that profile, the planner's search
(`Timeline` and `PlacementSearch`) had over 60% of the samples, and `Timeline::run_task` alone 19%. The event queue had 0.4%.

The guess that ticks and heartbeats of an almost idle cluster cost the time was wrong. The simulator spends what the product's planner spends, which earns credit
by the second. Longer ticks or pauses between plans, as in the prototype, would measure another policy. A sorted array in place of the
heap of slots would keep every decision and could save a tenth; it was not tried. The rest needs a planner that plans less when little has changed.
