// `handoff_simulator faults`: runs the random scenarios of a range of seeds.
#pragma once

#include <cstdint>

#include "simulation/scenario.h"

namespace handoff::simulation {

struct FaultModeOptions {
  uint64_t first_seed = 0;
  uint64_t seed_count = 1;
  uint32_t process_count = 1;
  uint64_t max_failure_count = 20;
  PolicyKind policy = PolicyKind::kDefault;
  bool holds_jobs = false;              // See hold_scenario.h.
  bool has_minimal_disks = false;       // Every seed has Focus::kRedundancy.
  bool has_unreachable_worker = false;  // A further worker has a data port that no client ever reaches.
  bool has_imports = false;             // The files of the jobs are URLs, which suffer outages.
  bool has_optional_outputs = false;    // See JobFeatures.
  bool has_store = false;               // See store_scenario.h, as for the next.
  bool exports_results = false;
  bool speculates = false;         // See backup_scenario.h.
  bool has_slow_restarts = false;  // See restart_scenario.h.
  bool is_traced = false;
};

// Prints each failing seed and a summary. Returns the exit code.
int run_fault_mode(const FaultModeOptions& options);

}  // namespace handoff::simulation
