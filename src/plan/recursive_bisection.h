// Multilevel recursive bisection. Cut nets are split between the halves, so the cuts add up to connectivity minus one.
#pragma once

#include <cstdint>
#include <vector>

#include "plan/hypergraph.h"

namespace handoff {

// Returns each vertex's part. Requires one weight per vertex and 1 <= part_count <= the vertex count. No part is empty.
std::vector<uint32_t> partition_hypergraph(const Hypergraph& hypergraph, uint32_t part_count, double imbalance);

// Returns, for each vertex in [begin, end), the share of its heaviest stage's weight in that range that precedes it.
// Vertices are in task order, which keeps related tasks adjacent, so equal intervals of this value make a good
// partition.
std::vector<double> get_stage_quantiles(const Hypergraph& hypergraph, uint32_t begin, uint32_t end);

}  // namespace handoff
