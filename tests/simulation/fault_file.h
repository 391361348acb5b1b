// The format of `handoff_simulator performance --fault-file`, which docs/simulator.md describes.
#pragma once

#include <absl/status/status.h>

#include <string>

#include "simulation/scenario.h"

namespace handoff::simulation {

// Adds the faults and the worker settings of the file `path` to `scenario`, whose workers must exist.
absl::Status read_fault_file(const std::string& path, Scenario& scenario);

}  // namespace handoff::simulation
