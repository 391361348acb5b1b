#pragma once

#include "simulation/scenario.h"

namespace handoff::simulation {

// Adds a crash or a failover of the scheduler to a scenario with faults. After each one, the restore and the backlog of
// Hello frames may both outlast a lease.
void add_slow_restarts(Scenario& scenario);

}  // namespace handoff::simulation
