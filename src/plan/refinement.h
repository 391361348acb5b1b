// Fiduccia-Mattheyses refinement of a bisection with one balance constraint per stage.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "plan/hypergraph.h"

namespace handoff {

struct StageBalance {
  // The range for the stage's weight on side 0.
  double min_weight = 0;
  double max_weight = 0;
  // The mean weight of a task's nets. It scales the penalty for a weight outside the range.
  double task_bytes = 0;
};

struct Bisection {
  std::vector<uint8_t> sides;  // By vertex: 0 or 1.
  double cost = 0;             // The weight of the cut nets plus the balance penalties.
};

// Returns a bisection that costs no more than `sides`, which may be arbitrarily unbalanced.
Bisection refine_bisection(const Hypergraph& hypergraph, std::span<const StageBalance> balances,
                           std::vector<uint8_t> sides);

}  // namespace handoff
