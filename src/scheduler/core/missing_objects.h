// The wait for a holder of a lost object that cannot be recomputed. It counts only time in which a holder could return.
#pragma once

#include <ranges>

#include "scheduler/core/state.h"

namespace handoff {

// Continues the journaled wait for `object`, if there is one. Does nothing if the wait is in progress or has expired.
void start_missing_wait(State& state, const Job& job, ObjectIndex object);
// A later loss of `object` gets the whole timeout, also after a restart.
void end_missing_wait(State& state, Job& job, ObjectIndex object);
// Extends the waits by the time in which the scheduler was paused or heard no worker. Call before the tick sets
// last_tick_at.
void postpone_missing_deadlines(State& state);
// Restarts the waits for the objects in each worker's `unreachable_replicas`, and for those that an absent or
// crashed worker may have. Call before the deadlines are checked.
void restart_unreachable_waits(State& state);
// Journals how long each wait has lasted, so that a scheduler restart does not start it anew.
void record_missing_waits(State& state);

// Returns the entries of State::missing_objects that belong to `job`.
inline auto get_missing_objects(const State& state, const Job& job) {
  return std::ranges::subrange(state.missing_objects.lower_bound(make_key(job.get_id(), 0)),
                               state.missing_objects.upper_bound(make_key(job.get_id(), kNone)));
}

}  // namespace handoff
