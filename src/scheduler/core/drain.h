// Lets a worker leave without a rerun: its attempts end, and its needed replicas move to peers.
#pragma once

#include <optional>

#include "scheduler/core/state.h"

namespace handoff {

// Running attempts are killed after `kill_after_ms`, if that is set.
void start_drain(State& state, WorkerEntry& worker, std::optional<uint64_t> kill_after_ms);
// For a drain that the worker has started itself.
void handle_drain_request(State& state, WorkerEntry& worker, const pb::DrainRequest& request);
// Also lets the idle workers leave whose replicas are redundant.
void check_drains(State& state);

}  // namespace handoff
