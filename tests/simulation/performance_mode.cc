#include "simulation/performance_mode.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "job/job_file.h"
#include "simulation/backup_scenario.h"
#include "simulation/disk_demand.h"
#include "simulation/fault_file.h"
#include "simulation/performance_figures.h"
#include "simulation/simulation.h"
#include "simulation/store_scenario.h"

namespace handoff::simulation {
namespace {

TimeUs convert_seconds(double seconds) { return static_cast<TimeUs>(seconds * kSecond); }

// The worker that is slow, and the first to be lost. A run that loses it at time 0 is thus a run without it.
constexpr uint32_t kSecondWorker = 1;

void add_workers(const PerformanceOptions& options, Random& random, Scenario& scenario) {
  for (uint32_t index = 0; index < options.worker_count; ++index) {
    WorkerSettings& worker = scenario.workers.emplace_back(options.worker);
    worker.slowdown = (1 + random.draw_fraction() * (options.max_speed_ratio - 1));
    worker.link_bytes_per_second /= 1 + random.draw_fraction() * (options.max_link_ratio - 1);
    worker.machine_id = 1 + index / options.workers_per_machine;
    if (index != kSecondWorker) continue;
    worker.degradation = {convert_seconds(options.slow_from_seconds), options.slow_worker_factor,
                          options.slow_link_factor};
  }
}

// Workers register in about the order of their indexes, which must not reveal their zones.
void assign_zones(const PerformanceOptions& options, Scenario& scenario) {
  Random random(options.seed);
  std::vector<double> ends;
  std::partial_sum(options.zone_shares.begin(), options.zone_shares.end(), std::back_inserter(ends));
  for (uint32_t index = 0; index < options.worker_count; ++index) {
    WorkerSettings& worker = scenario.workers[index];
    worker.zone = std::ranges::upper_bound(ends, (index + 0.5) / options.worker_count * ends.back()) - ends.begin();
    std::swap(worker.zone, scenario.workers[random.draw_integer(0, index)].zone);
  }
}

void add_random_losses(const PerformanceOptions& options, Random& random, Scenario& scenario) {
  if (options.losses_per_worker_hour <= 0) return;
  const double mean_gap_us = 3600.0 * kSecond / (options.losses_per_worker_hour * options.worker_count);
  constexpr size_t kMaxLossCount = 100'000;
  for (TimeUs time = random.draw_exponential(mean_gap_us);
       time < scenario.deadline && scenario.faults.size() < kMaxLossCount;
       time += random.draw_exponential(mean_gap_us)) {
    const FaultKind kind =
        random.draw_bool(options.returning_share) ? FaultKind::kWorkerPowerLoss : FaultKind::kEmptyDisk;
    const auto worker = static_cast<uint32_t>(random.draw_integer(0, options.worker_count - 1));
    scenario.faults.push_back({time, kind, worker, convert_seconds(options.replacement_seconds)});
  }
}

void add_permanent_losses(const PerformanceOptions& options, Scenario& scenario) {
  const uint32_t loss_count = std::min(options.lost_worker_count, options.worker_count);
  const double span_seconds =
      options.lose_until_seconds.value_or(options.lose_from_seconds) - options.lose_from_seconds;
  for (uint32_t index = 0; index < loss_count; ++index) {
    // The workers are far apart, because adjacent ones tend to get related tasks.
    const uint32_t worker =
        (kSecondWorker + uint64_t{index} * options.worker_count / loss_count) % options.worker_count;
    const TimeUs time = convert_seconds(options.lose_from_seconds + span_seconds * (index + 0.5) / loss_count);
    const bool is_silent = std::floor((index + 1) * options.silent_share) > std::floor(index * options.silent_share);
    if (is_silent) scenario.faults.push_back({time, FaultKind::kPartition, worker, scenario.deadline});
    scenario.faults.push_back(
        {time, is_silent ? FaultKind::kWorkerPowerLoss : FaultKind::kWorkerCrash, worker, scenario.deadline});
  }
}

Scenario build_scenario(const PerformanceOptions& options, std::shared_ptr<const JobGraph> graph) {
  const JobScenario job = {
      .graph = std::move(graph), .submit_time = convert_seconds(options.submit_seconds), .may_exceed_disks = true};
  Scenario scenario{.seed = options.seed,
                    .policy = options.policy,
                    .scheduler_options = options.scheduler,
                    .drain_timeout_us = convert_seconds(options.drain_timeout_seconds),
                    .hardware = options.hardware,
                    .has_stated_zones = options.has_stated_zones,
                    .jobs = std::vector(options.job_count, job),
                    .event_batching_probability = 1,
                    .max_batching_delay_us = 200,
                    .deadline = convert_seconds(options.timeout_seconds),
                    .is_checked = options.is_checked,
                    .is_traced = options.is_traced,
                    .is_measured = true,
                    .status_interval_us = convert_seconds(options.status_interval_seconds)};
  Random random(~options.seed);
  add_workers(options, random, scenario);
  assign_zones(options, scenario);
  if (options.has_minimal_disks) {
    const DiskDemand demand(*job.graph);
    const uint64_t limit_bytes = demand.get_peak_factor() * demand.compute_peak_bytes();
    for (WorkerSettings& worker : scenario.workers) worker.disk_limit_bytes = limit_bytes;
  }
  add_random_losses(options, random, scenario);
  add_permanent_losses(options, scenario);
  if (options.scheduler_crash_seconds) {
    for (const FaultKind kind : {FaultKind::kSchedulerPartition, FaultKind::kSchedulerPowerLoss}) {
      scenario.faults.push_back({convert_seconds(*options.scheduler_crash_seconds), kind, 0,
                                 convert_seconds(options.scheduler_outage_seconds)});
    }
  }
  return scenario;
}

}  // namespace

void apply_preset(MachinePreset preset, PerformanceOptions& options) {
  HardwareSettings& hardware = options.hardware;
  hardware.transfer_cpu_seconds_per_gb = 5.6;
  hardware.store_cpu_seconds_per_gb = 0.2;
  hardware.pair_bytes_per_second = 52e6;
  hardware.has_exact_sleeps = true;
  if (preset == MachinePreset::kOneCore || preset == MachinePreset::kOneCoreZones) {
    options.worker = {.cpus = 1, .disk_limit_bytes = 6ULL << 30, .link_bytes_per_second = 160e6};
    options.max_speed_ratio = 2;
    hardware.sync_bytes_per_second = 1.3e9;
  } else {
    options.worker = {.cpus = 8, .disk_limit_bytes = 19ULL << 30, .link_bytes_per_second = 250e6};
    options.max_speed_ratio = 1.3;
    hardware.sync_bytes_per_second = 700e6;
  }
  if (preset == MachinePreset::kOneCore || preset == MachinePreset::kEightCore) return;
  options.submit_seconds = 2;
  hardware.speed_drift = 0.15;
  hardware.start_cpu_us = 6000;
  if (preset == MachinePreset::kOneCoreZones) {
    options.zone_shares = {7, 9};
    options.worker.link_bytes_per_second = 200e6;
    hardware.pair_bytes_per_second = 170e6;
    hardware.transfer_cpu_seconds_per_gb = 4.5;
    hardware.round_trip_us = 800;
    hardware.cross_zone = {.pair_bytes_per_second = 63e6, .extra_cpu_seconds_per_gb = 1.2, .extra_round_trip_us = 500};
  } else {
    options.zone_shares = {5, 3};
    options.worker.link_bytes_per_second = 300e6;
    hardware.pair_bytes_per_second = 205e6;
    hardware.round_trip_us = 1500;
    hardware.sync_bytes_per_second = 1.3e9;
    hardware.cross_zone = {.pair_bytes_per_second = 100e6, .extra_cpu_seconds_per_gb = 5, .extra_round_trip_us = 750};
  }
}

int run_performance_mode(const PerformanceOptions& options) {
  const auto compiled = load_job_file(options.workload_path);
  if (!compiled.ok()) {
    fmt::print(stderr, "{}\n", compiled.status().ToString());
    return 2;
  }
  const auto graph = options.speculates ? add_speculation(*compiled->graph, 1) : compiled->graph;
  Scenario scenario = build_scenario(options, options.has_store ? add_store(*graph) : graph);
  if (const absl::Status status =
          options.fault_path.empty() ? absl::OkStatus() : read_fault_file(options.fault_path, scenario);
      !status.ok()) {
    fmt::print(stderr, "{}\n", status.ToString());
    return 2;
  }
  const SimulationResult result = run_simulation(scenario);
  if (!result.violation.empty()) {
    fmt::print("failed: {}\n", result.violation);
    return 1;
  }
  print_figures(scenario, result);
  return std::ranges::all_of(result.job_statuses, [](const auto& status) { return status.state() == "finished"; }) ? 0
                                                                                                                   : 1;
}

}  // namespace handoff::simulation
