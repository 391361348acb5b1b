// `handoff_simulator performance`: runs a workload of synthetic_task commands and prints its figures.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "simulation/scenario.h"

namespace handoff::simulation {

struct PerformanceOptions {
  std::string workload_path;
  uint64_t seed = 1;
  uint32_t job_count = 1;  // Copies of the workload that are submitted at once.
  uint32_t worker_count = 16;
  WorkerSettings worker;
  HardwareSettings hardware;
  SchedulerOptions scheduler;

  // Each worker's speed and link rate are divided by their own random factor between 1 and this.
  double max_speed_ratio = 1;
  double max_link_ratio = 1;
  // Applied to the second worker.
  double slow_worker_factor = 1;
  double slow_link_factor = 1;

  double losses_per_worker_hour = 0;
  double returning_share = 0;  // Of the lost workers, those that return with their disk. The others get an empty one.
  double replacement_seconds = 60;
  std::optional<double> scheduler_crash_seconds;
  double scheduler_outage_seconds = 5;
  double timeout_seconds = 100'000;
  double status_interval_seconds = 0;
  bool is_checked = false;
  bool is_traced = false;
};

// Returns the exit code.
int run_performance_mode(const PerformanceOptions& options);

}  // namespace handoff::simulation
