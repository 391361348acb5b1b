// Runs one scenario from start to end.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "protocol/client.pb.h"
#include "scheduler/scheduler.h"
#include "simulation/scenario.h"
#include "simulation/scheduler_host.h"
#include "simulation/time_use.h"
#include "simulation/worker_machine.h"

namespace handoff::simulation {

struct WorkerResult {
  WorkerStatistics statistics;
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  double core_seconds = 0;  // Spent on machine costs and the tasks' reads and writes.
};

struct SimulationResult {
  std::string violation;  // Empty if every check passed.
  uint64_t history_hash = 0;
  uint64_t step_count = 0;
  TimeUs makespan_us = 0;  // Until the last client has learned that its job has ended.
  uint64_t journal_bytes = 0;
  uint64_t cross_zone_bytes = 0;
  uint64_t peak_cluster_bytes = 0;  // Sampled.
  std::vector<pb::JobStatus> job_statuses;
  std::vector<pb::JobStatus> sampled_statuses;  // One per Scenario::status_interval_us.
  std::set<std::string> sampled_zones;          // The zones that `handoff workers` has shown at those times.
  std::vector<WorkerResult> workers;
  TaskTimeline timeline;
  TimeUse time_use;
  SchedulerCpuTime scheduler_cpu;
  SchedulerMetrics metrics;  // Of the last scheduler process.
};

SimulationResult run_simulation(const Scenario& scenario);

}  // namespace handoff::simulation
