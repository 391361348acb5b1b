// Recomputes the derived state from the journaled state and the replica lists, and compares.
#pragma once

#include "scheduler/core/state.h"

namespace handoff {

// Returns the first difference. Linear in the whole state.
absl::Status check_invariants(const State& state);

}  // namespace handoff
