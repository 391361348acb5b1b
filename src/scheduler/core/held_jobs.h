// hold_on_failure. A held job is a live job whose tasks are all closed. Nothing references the outputs that it keeps,
// so they are never recomputed, admission does not count them, and any eviction may take them.
#pragma once

#include "scheduler/core/state.h"

namespace handoff {

// Returns for how long the job is held if it fails, or 0. Without hold_on_failure, that is only after a takeover and an
// incomplete submit, which must not delete what the earlier job was held for.
uint64_t get_hold_duration_ms(const Job& job);

// Cancels the job's open tasks and abandons its undelivered results. Requires get_hold_duration_ms(job) > 0.
void hold_job(State& state, Job& job);

}  // namespace handoff
