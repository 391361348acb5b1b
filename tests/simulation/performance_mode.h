// `handoff_simulator performance`: runs a workload of synthetic_task commands and prints its figures.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "simulation/scenario.h"

namespace handoff::simulation {

struct PerformanceOptions {
  std::string workload_path;
  std::string fault_path;  // Empty: there is no fault file.
  double drain_timeout_seconds = 60;
  uint64_t seed = 1;
  uint32_t job_count = 1;  // Copies of the workload that are submitted at once.
  uint32_t worker_count = 16;
  uint32_t workers_per_machine = 1;  // Affects only Hello.machine_id.
  WorkerSettings worker;
  std::vector<double> zone_shares = {1};  // The zones' relative sizes.
  bool has_stated_zones = false;
  double submit_seconds = 0.05;    // After the start of the workers.
  bool has_minimal_disks = false;  // Overrides worker.disk_limit_bytes.
  HardwareSettings hardware;
  SchedulerOptions scheduler;
  PolicyKind policy = PolicyKind::kDefault;

  // Each worker's speed and link rate are divided by their own random factor between 1 and this.
  double max_speed_ratio = 1;
  double max_link_ratio = 1;
  // Applied to the second worker.
  double slow_worker_factor = 1;
  double slow_link_factor = 1;
  double slow_from_seconds = 0;

  // These workers never return. Their losses are spread evenly between the two times.
  uint32_t lost_worker_count = 0;
  double lose_from_seconds = 0;
  std::optional<double> lose_until_seconds;
  double silent_share = 0;  // Those whose machine is cut off and loses power. Of the others only the process dies.

  double losses_per_worker_hour = 0;
  double returning_share = 0;  // Of the lost workers, those that return with their disk. The others get an empty one.
  double replacement_seconds = 60;
  std::optional<double> scheduler_crash_seconds;
  double scheduler_outage_seconds = 5;
  double timeout_seconds = 100'000;
  double status_interval_seconds = 0;
  bool speculates = false;
  bool has_store = false;
  bool is_checked = false;
  bool is_traced = false;
};

// Machines that were measured; journal/simulator-calibration.md has the figures.
enum class MachinePreset : uint8_t { kOneCore, kEightCore, kOneCoreZones, kEightCoreZones };

void apply_preset(MachinePreset preset, PerformanceOptions& options);

// Returns the exit code.
int run_performance_mode(const PerformanceOptions& options);

}  // namespace handoff::simulation
