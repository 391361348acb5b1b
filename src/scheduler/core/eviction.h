// Which replicas give up their space, and in which order.
#pragma once

#include <optional>

#include "scheduler/core/state.h"

namespace handoff {

// What is lost with a replica, in ascending order.
enum class EvictionCost : uint8_t {
  kNone,
  // The only copy on a second machine of a mirrored output that can still be recomputed. It goes before the input of
  // that rerun, which may protect other outputs too.
  kReplaceableSpareCopy,
  // Of an irreplaceable object: the only one on a second machine, a second one that no open task needs, or one that
  // mirroring has released.
  kSpareCopy,
  kKeptLastCopy,  // Of an object that is kept for a takeover.
  kKeptIrreplaceableLastCopy,
  // can_drop_replica refuses the following. Only a stall takes them, from a job with Job::is_short_of_space.
  kMirrorCopy,
  kFileCopy,  // The second copy of an input file.
  kNeverOutputCopy,
  kRerunInput,  // The last copy of an object that only a rerun or a rollback would read.
};

// Returns nothing if the replica must stay.
std::optional<EvictionCost> get_eviction_cost(const State& state, const Job& job, ObjectIndex object,
                                              const WorkerEntry& worker);
// Deletes a replica whose eviction has `cost`, and delays the restoration of that copy.
void evict_replica(State& state, Job& job, ObjectIndex object, WorkerEntry& worker, EvictionCost cost);
// Evicts replicas of at most `max_cost`, except those of the sorted `kept_keys`, until `bytes` are free. Evicts none if
// that is impossible.
bool make_space(State& state, WorkerEntry& worker, uint64_t bytes, EvictionCost max_cost,
                std::span<const Key> kept_keys = {});
// Returns the most bytes for which make_space would succeed. Negative if the disk would stay over its limit.
int64_t count_obtainable_bytes(State& state, const WorkerEntry& worker, EvictionCost max_cost,
                               std::span<const Key> kept_keys);

}  // namespace handoff
