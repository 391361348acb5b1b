// Retires a worker without losing an object or rerunning a finished task.
#pragma once

#include "scheduler/state.h"

namespace handoff {

// Running attempts are killed after `kill_after_ms`, or may take any time if that is absent.
void start_drain(State& state, WorkerEntry& worker, std::optional<uint64_t> kill_after_ms);
// Shuts down the draining workers that have no attempts and no sole copies left.
void check_drains(State& state);

}  // namespace handoff
