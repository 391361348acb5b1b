// The random scenarios, changed so that jobs with hold_on_failure fail and corrected jobs take over from them.
#pragma once

#include "simulation/scenario.h"

namespace handoff::simulation {

// Runs `scenario` once, to add faults at the time of the first takeover.
void add_held_jobs(Scenario& scenario);

}  // namespace handoff::simulation
