// Keeps the disks from filling up with groups that each lack some of their roots, which would be a deadlock.
// Of a job's started groups, the one with the fewest ready roots leads. A root of any job leaves to the leading groups
// that need less than its own the space to finish. Parts are admitted per worker and in advance, which covers neither
// several jobs nor the roots that a loss reopens. journal/disk-admission.md.
#pragma once

#include "scheduler/state.h"

namespace handoff {

// Requires that Task::is_root is set.
void derive_group_roots(Job& job);
// Call when `task` becomes ready (sign = 1) or stops being ready (sign = -1).
void count_ready_task(Job& job, TaskIndex task, int sign);

// Whether the ready `task` is a root that would take space which a leading group needs, or a further one of unknown
// size for a worker that has one per CPU. `worker` is the one that would run it, or kNone for any.
bool must_defer_root(const State& state, const Job& job, TaskIndex task, WorkerIndex worker = kNone);
// Returns the first task of the job's leading group in `queue`, unless it must be deferred, or else kNone.
TaskIndex find_leading_task(const State& state, const Job& job, const RankQueue& queue, WorkerIndex worker = kNone);
// Returns an unclaimed part of the job's leading group that has a ready task, or kNone.
uint32_t find_leading_part(const Job& job);

}  // namespace handoff
