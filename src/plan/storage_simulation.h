// Estimates the disk space that a partition of a subgraph needs.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "plan/subgraph.h"

namespace handoff {

// Simulates one worker per part, each running its lowest ready task, and returns the peak bytes of each. An object is
// stored by its producer's part until its last consumer finishes, and by another part while a consumer runs there.
// `window_ends` are ascending task indexes up to the task count; a window starts when the previous one has finished.
std::vector<uint64_t> simulate_peak_bytes(const Subgraph& subgraph, std::span<const uint32_t> task_parts,
                                          uint32_t part_count, std::span<const uint32_t> window_ends);

}  // namespace handoff
