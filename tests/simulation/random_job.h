// Random task graphs, written as JSON Lines and compiled by the production compiler.
#pragma once

#include <cstdint>

#include "simulation/random.h"
#include "simulation/scenario.h"

namespace handoff::simulation {

struct RandomJob {
  JobScenario scenario;  // Only `graph` and `source` are set.
  TimeUs total_sleep_us = 0;
  uint64_t total_bytes = 0;
  uint64_t largest_task_bytes = 0;  // Inputs and outputs.
  // Running one component at a time never stores more than this, apart from results.
  uint64_t working_set_bytes = 0;
};

// Situations that are otherwise rare.
enum class Focus : uint8_t {
  kNone,
  kRollback,    // One long component in which many tasks are nondeterministic.
  kAdmission,   // Many components that compete for the smallest disks with which they must finish.
  kRedundancy,  // Two workers with such disks, many tasks with rerun=never, and faults on only one of the workers.
};

struct JobFeatures {
  bool has_imports = false;           // The files are URLs, and components have some of their own.
  bool has_optional_outputs = false;  // Whether one is present follows from its bytes, and so may differ in a rerun.
};

// The graph has a few shared tasks and files, components that may read them, and sometimes a final barrier.
RandomJob generate_random_job(Random& random, uint32_t max_cpus, Focus focus, JobFeatures features = {});

}  // namespace handoff::simulation
