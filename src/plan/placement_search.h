// Improves a placement by moving batches of related tasks between workers.
#pragma once

#include "plan/placement_problem.h"

namespace handoff {

struct Placement {
  std::vector<uint32_t> workers;      // By task.
  std::vector<float> finish_seconds;  // By task.
  std::vector<float> link_shares;     // By worker: the share of its busy time for which it downloads.
  float end_seconds = 0;
  double gain = 0;          // The share of the cost that the moves have saved.
  uint64_t work_count = 0;  // Each unit has taken about 10 ns.
};

// Lowers the Timeline's cost. Deterministic for one `seed`, and near linear in `problem`.
Placement improve_placement(PlacementProblem problem, uint64_t seed);

}  // namespace handoff
