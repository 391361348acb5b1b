// hold_on_failure. A held job is a live job whose tasks are all closed. Nothing references the outputs that it keeps,
// so they are never recomputed, admission does not count them, and any eviction may take them.
#pragma once

#include "scheduler/core/state.h"

namespace handoff {

// Returns for how long the job is held if it fails, or 0. Without hold_on_failure, that is only after a takeover and an
// incomplete submit, which must not delete what the earlier job was held for.
uint64_t get_hold_duration_ms(const Job& job);
// A hold lasts for that much monotonic time in which a scheduler runs. Requires that `job` is held.
int64_t get_remaining_hold_ms(const State& state, const Job& job);
// Returns the time of day at which the hold is expected to end, or 0 if `job` is not held.
int64_t get_hold_deadline_unix_ms(const State& state, const Job& job);
// Journals now and then how long the hold has lasted, so that a restart does not start it anew.
void record_hold_progress(State& state, Job& job);

// Cancels the job's open tasks and abandons its undelivered results. Requires get_hold_duration_ms(job) > 0.
void hold_job(State& state, Job& job);

}  // namespace handoff
