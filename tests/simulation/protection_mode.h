// The value of --protect with which a scenario runs.
#pragma once

#include "simulation/scenario.h"

namespace handoff::simulation {

// Returns that of its scheduler options, or the strongest that all of its workers together can meet, if that is weaker.
inline ProtectionMode get_protection_mode(const Scenario& scenario) {
  const auto is_on_first_machine = [&](const WorkerSettings& worker) {
    return worker.machine_id != 0 && worker.machine_id == scenario.workers.front().machine_id;
  };
  const ProtectionMode mode = scenario.scheduler_options.protection_mode;
  if (scenario.workers.size() < 2) return ProtectionMode::kNone;
  return mode == ProtectionMode::kMachine && std::ranges::all_of(scenario.workers, is_on_first_machine)
             ? ProtectionMode::kWorker
             : mode;
}

}  // namespace handoff::simulation
