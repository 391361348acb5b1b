// Evicts third copies, which protect irreplaceable objects whose two required copies share a machine. Admission books
// no space for them, so they yield to tasks.
#pragma once

#include <optional>

#include "scheduler/core/state.h"

namespace handoff {

// Whether the loss of all copies of `object` may be final. A job that mirrors deletes the inputs of its reruns at any
// time, so this includes the outputs that it can still recompute.
inline bool needs_second_machine(const Job& job, ObjectIndex object) {
  return !job.can_recompute(object) || job.mirrors_outputs();
}

// Evicts the largest third copies, except the inputs of `task`, until `max_free_bytes` are free or only small ones
// remain. Evicts none if `min_free_bytes` cannot be reached. Returns whether it evicted any.
bool evict_third_copies(State& state, WorkerEntry& worker, uint64_t min_free_bytes = 0,
                        uint64_t max_free_bytes = UINT64_MAX, std::optional<Key> task = std::nullopt);

}  // namespace handoff
