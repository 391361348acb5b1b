// The scenarios of fault mode.
#pragma once

#include <cstdint>

#include "simulation/random_job.h"
#include "simulation/scenario.h"

namespace handoff::simulation {

// Draws a cluster, its options, up to three jobs, and faults of a random subset of the kinds. One seed in eight has
// no faults. Without `fixed_focus`, the seed selects the focus.
Scenario generate_random_scenario(uint64_t seed, std::optional<Focus> fixed_focus = {}, JobFeatures features = {});

}  // namespace handoff::simulation
