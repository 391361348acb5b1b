// Which replicas give up their space, and in which order.
#pragma once

#include <optional>

#include "scheduler/core/state.h"

namespace handoff {

// What is lost with a replica, in ascending order.
enum class EvictionCost : uint8_t {
  kNone,
  kKeptLastCopy,  // Of an object that is kept for a takeover, and that a rerun or a client can restore.
  // The last copy of an output that is pinned for a rollback. Only a job that has found no other space takes it.
  kRollbackInput,
};

// Returns nothing if the replica must stay.
std::optional<EvictionCost> get_eviction_cost(const State& state, const Job& job, ObjectIndex object,
                                              const WorkerEntry& worker);
// Deletes a replica for which get_eviction_cost returns a cost.
void evict_replica(State& state, Job& job, ObjectIndex object, WorkerEntry& worker);
// Evicts replicas of at most `max_cost`, except those of the sorted `kept_keys`, until `bytes` are free. Evicts none if
// that is impossible.
bool make_space(State& state, WorkerEntry& worker, uint64_t bytes, EvictionCost max_cost,
                std::span<const Key> kept_keys = {});
// Returns the most bytes for which make_space would succeed. Negative if the disk would stay over its limit.
int64_t count_obtainable_bytes(State& state, const WorkerEntry& worker, EvictionCost max_cost,
                               std::span<const Key> kept_keys);

}  // namespace handoff
