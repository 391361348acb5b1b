// The key retry_delay: a task is not ready for some time after an attempt has failed.
#pragma once

#include "scheduler/core/state.h"

namespace handoff {

// Keeps `task` from becoming ready for `delay_us`.
void delay_task(State& state, Job& job, TaskIndex task, TimeUs delay_us);
// Starts the delay that follows failure number `row->failure_count`, if `task` has one, and stores its end in `row`.
void start_retry_delay(State& state, Job& job, TaskIndex task, TaskRow* row);
// After a restart: continues the journaled delay of `task`. A wrong wall clock can at most start it anew.
void restore_retry_delay(State& state, Job& job, TaskIndex task);
void expire_retry_delays(State& state);
void forget_retry_delays(State& state, Job& job);

}  // namespace handoff
