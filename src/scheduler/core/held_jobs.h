// hold_on_failure. A held job is a live job whose tasks are all closed. Nothing references the outputs that it keeps,
// so they are never recomputed, admission does not count them, and any eviction may take them.
#pragma once

#include "scheduler/core/state.h"

namespace handoff {

// Cancels the job's open tasks and abandons its undelivered results. Requires that it has hold_on_failure.
void hold_job(State& state, Job& job);

}  // namespace handoff
