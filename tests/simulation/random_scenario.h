// The scenarios of fault mode.
#pragma once

#include <cstdint>

#include "simulation/scenario.h"

namespace handoff::simulation {

// Draws a cluster, its options, up to three jobs, and faults of a random subset of the kinds. One seed in eight has
// no faults.
Scenario generate_random_scenario(uint64_t seed);

}  // namespace handoff::simulation
