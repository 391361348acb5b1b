// Adds `speculate` and stragglers to a scenario.
#pragma once

#include <memory>

#include "simulation/scenario.h"

namespace handoff::simulation {

// Returns `graph` with speculate = true for `share` of the tasks that may have it. Their names decide which.
std::shared_ptr<const JobGraph> add_speculation(const JobGraph& graph, double share);
// Gives most tasks `speculate`, and lets some attempts hang.
void add_stragglers(Scenario& scenario);

}  // namespace handoff::simulation
