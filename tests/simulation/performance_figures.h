// The output of performance mode. docs/simulator.md defines each figure.
#pragma once

#include "simulation/scenario.h"
#include "simulation/simulation.h"

namespace handoff::simulation {

// Prints NAME=VALUE pairs. Requires that all jobs of `scenario` have the same graph.
void print_figures(const Scenario& scenario, const SimulationResult& result);

}  // namespace handoff::simulation
