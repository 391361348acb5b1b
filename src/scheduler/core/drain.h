// Lets a worker leave without a rerun: its attempts end, and its needed replicas move to peers.
#pragma once

#include <optional>

#include "scheduler/core/state.h"

namespace handoff {

// Running attempts are killed after `kill_after_ms`, if that is set.
void start_drain(State& state, WorkerEntry& worker, std::optional<uint64_t> kill_after_ms);
void check_drains(State& state);

}  // namespace handoff
