// The command line of handoff_simulator. docs/testing.md and docs/simulator.md describe the modes.
#include <CLI/CLI.hpp>
#include <map>
#include <string>

#include "simulation/fault_mode.h"
#include "simulation/performance_mode.h"

namespace handoff::simulation {
namespace {

void add_policy_option(CLI::App& command, PolicyKind& policy) {
  const std::map<std::string, PolicyKind> policies = {
      {"default", PolicyKind::kDefault}, {"greedy", PolicyKind::kGreedy}, {"hostile", PolicyKind::kHostile}};
  command.add_option("--policy", policy, "What proposes commands to the core")
      ->transform(CLI::CheckedTransformer(policies));
}

void add_fault_options(CLI::App& command, FaultModeOptions& options) {
  command.add_option("--seed", options.first_seed, "The first seed");
  command.add_option("--count", options.seed_count, "The number of consecutive seeds");
  command.add_option("--processes", options.process_count, "Seeds to run in parallel")->check(CLI::PositiveNumber);
  command.add_option("--max-failures", options.max_failure_count, "Stop after this many failing seeds");
  add_policy_option(command, options.policy);
  command.add_flag("--imports", options.has_imports, "The files of the jobs are URLs, which suffer outages");
  command.add_flag("--optional-outputs", options.has_optional_outputs,
                   "Tasks leave outputs absent, which skips others");
  command.add_flag("--minimal-disks", options.has_minimal_disks,
                   "Two workers with minimal disks, many tasks with rerun=never, and faults on one worker");
  command.add_flag("--unreachable-worker", options.has_unreachable_worker,
                   "A further worker has a data port that no client ever reaches");
  command.add_flag("--store", options.has_store, "Jobs have a store, which has faults too");
  command.add_flag("--exports", options.exports_results, "Like --store, and workers export the results");
  command.add_flag("--speculate", options.speculates, "Most tasks have speculate = true, and some attempts hang");
  command.add_flag("--slow-restarts", options.has_slow_restarts,
                   "The scheduler restarts, and its restore may outlast a lease");
  command.add_flag("--hold", options.holds_jobs, "Jobs fail with hold_on_failure, and corrected jobs take over");
  command.add_flag("--trace", options.is_traced, "Print the scenario, and every message, record, event and effect");
}

void add_machine_options(CLI::App& command, PerformanceOptions& options) {
  const CLI::AsSizeValue size(/*kb_is_1000=*/true);
  HardwareSettings& hardware = options.hardware;
  const std::map<std::string, MachinePreset> presets = {{"one-core", MachinePreset::kOneCore},
                                                        {"eight-core", MachinePreset::kEightCore},
                                                        {"one-core-zones", MachinePreset::kOneCoreZones},
                                                        {"eight-core-zones", MachinePreset::kEightCoreZones}};
  // Options take effect in the order of their definition, so the others override the preset.
  command
      .add_option_function<MachinePreset>(
          "--preset", [&](MachinePreset preset) { apply_preset(preset, options); },
          "Measured machines, with their costs")
      ->transform(CLI::CheckedTransformer(presets));
  command.add_option("--workers", options.worker_count)->check(CLI::PositiveNumber);
  command.add_option("--cpus", options.worker.cpus, "Per worker")->check(CLI::PositiveNumber);
  command.add_option("--disk-limit", options.worker.disk_limit_bytes, "Per worker")->transform(size);
  command.add_flag("--minimal-disks", options.has_minimal_disks, "The smallest limit with which the job must not fail");
  command.add_option("--link-rate", options.worker.link_bytes_per_second, "Per second, each way")->transform(size);
  command.add_option("--read-rate", hardware.read_bytes_per_second, "Per second of task time")->transform(size);
  command.add_option("--write-rate", hardware.write_bytes_per_second, "Per second of task time")->transform(size);
  command.add_option("--chunk-size", hardware.chunk_bytes, "Granularity of transfers; larger runs faster")
      ->transform(size)
      ->check(CLI::PositiveNumber);
  command.add_option("--round-trip-us", hardware.round_trip_us);
  command.add_option("--journal-sync-us", hardware.journal_sync_us);
  command.add_option("--replica-sync-us", hardware.replica_sync_us);
  command.add_option("--spawn-us", hardware.spawn_us);
  command.add_option("--background-work-us", hardware.background_work_us,
                     "Time of each of the scheduler's computations");
  command.add_option("--transfer-cpu-s-per-gb", hardware.transfer_cpu_seconds_per_gb, "At each end of a transfer");
  command.add_option("--store-cpu-s-per-gb", hardware.store_cpu_seconds_per_gb, "To hash and sync a durable replica");
  command.add_option("--sync-rate", hardware.sync_bytes_per_second, "Per second and worker; 0: no limit")
      ->transform(size);
  command
      .add_option("--pair-rate", hardware.pair_bytes_per_second, "Per second from one worker to another; 0: no limit")
      ->transform(size);
  command.add_option("--start-cpu-us", hardware.start_cpu_us, "The worker's CPU time on a slot before a task starts");
  command.add_option("--speed-drift", hardware.speed_drift, "Speeds vary with time by up to this share, either way");
  command.add_option("--drift-period-us", hardware.drift_period_us, "Time between two independent speeds")
      ->check(CLI::PositiveNumber);
  command.add_flag("--exact-sleeps,!--no-exact-sleeps", hardware.has_exact_sleeps, "Slow workers do not sleep longer");
  command.add_option("--workers-per-machine", options.workers_per_machine)->check(CLI::PositiveNumber);
  command.add_option("--max-speed-ratio", options.max_speed_ratio, "Workers are up to this many times slower");
  command.add_option("--max-link-ratio", options.max_link_ratio, "Links are up to this many times slower");
  command.add_option("--slow-worker", options.slow_worker_factor, "One worker is this many times slower");
  command.add_option("--slow-link", options.slow_link_factor, "One link is this many times slower");
  command.add_option("--slow-from-s", options.slow_from_seconds, "Time at which that worker or link becomes slow");
}

void add_zone_options(CLI::App& command, PerformanceOptions& options) {
  const CLI::AsSizeValue size(/*kb_is_1000=*/true);
  CrossZoneSettings& settings = options.hardware.cross_zone;
  command.add_option("--zones", options.zone_shares, "The relative sizes of the zones, such as 5,3")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->take_all()
      ->check(CLI::PositiveNumber);
  command.add_flag("--stated-zones", options.has_stated_zones, "The workers have --zone");
  command.add_option("--submit-s", options.submit_seconds, "Time before the submit, in which zones can be learned");
  command.add_option("--cross-zone-pair-rate", settings.pair_bytes_per_second, "Replaces --pair-rate between zones")
      ->transform(size);
  command
      .add_option("--cross-zone-shared-rate", settings.shared_bytes_per_second,
                  "Per second from all workers of a zone to another zone; 0: no limit")
      ->transform(size);
  command.add_option("--cross-zone-cpu-s-per-gb", settings.extra_cpu_seconds_per_gb, "Added at each end");
  command.add_option("--cross-zone-round-trip-us", settings.extra_round_trip_us, "Added to --round-trip-us");
}

void add_scheduler_options(CLI::App& command, SchedulerOptions& options) {
  const std::map<std::string, ReplicationPolicy> policies = {{"cost-aware", ReplicationPolicy::kCostAware},
                                                             {"none", ReplicationPolicy::kNone},
                                                             {"all", ReplicationPolicy::kAll}};
  command.add_option("--replication", options.replication)->transform(CLI::CheckedTransformer(policies));
  command.add_option("--lease-us", options.lease_us);
  command.add_option("--missing-input-timeout-us", options.missing_input_timeout_us);
  command.add_option("--max-worker-losses", options.max_worker_losses);
  command.add_option("--early-report-delay-us", options.early_report_delay_us, "0: no early copies");
  command.add_option("--digest-interval-us", options.digest_interval_us);
  command.add_option("--snapshot-interval-bytes", options.snapshot_interval_bytes);
}

void add_performance_options(CLI::App& command, PerformanceOptions& options) {
  command.add_option("workload", options.workload_path, "A job file of synthetic_task commands")->required();
  command.add_option("--seed", options.seed);
  command.add_option("--jobs", options.job_count, "Copies of the workload to run at once")->check(CLI::PositiveNumber);
  add_policy_option(command, options.policy);
  add_machine_options(command, options);
  add_zone_options(command, options);
  add_scheduler_options(command, options.scheduler);
  command.add_option("--fault-file", options.fault_path, "Lines of TIME_S KIND WORKER DURATION_S VALUE");
  command.add_option("--drain-timeout-s", options.drain_timeout_seconds, "As the worker's --drain-timeout");
  command.add_flag("--ephemeral", options.worker.is_ephemeral, "A worker's directory is deleted when it exits");
  command.add_flag("--store", options.has_store,
                   "The job has a store, which a worker reaches at half of its link rate");
  command.add_flag("--speculate", options.speculates, "Every task has speculate = true, unless it has rerun = never");
  command.add_option("--loss-rate", options.losses_per_worker_hour, "Losses per worker and hour, such as 0.02");
  command.add_option("--returning-share", options.returning_share, "Share of lost workers that keep their disk");
  command.add_option("--replacement-s", options.replacement_seconds, "Time until a lost worker starts again");
  command.add_option("--lose-workers", options.lost_worker_count, "Workers that are lost and not replaced");
  command.add_option("--lose-from-s", options.lose_from_seconds, "Time of those losses");
  command.add_option("--lose-until-s", options.lose_until_seconds, "Spread those losses evenly until this time");
  command.add_option("--silent-share", options.silent_share, "Share of them that lose power; the others are killed")
      ->check(CLI::Range(0.0, 1.0));
  command.add_option("--scheduler-crash-s", options.scheduler_crash_seconds, "Time of one scheduler power loss");
  command.add_option("--scheduler-outage-s", options.scheduler_outage_seconds);
  command.add_option("--timeout-s", options.timeout_seconds, "In simulated time");
  command.add_option("--status-interval-s", options.status_interval_seconds, "Print the job's progress this often");
  command.add_flag("--check", options.is_checked, "Check the promises as fault mode does; slow with many workers");
  command.add_flag("--trace", options.is_traced);
}

}  // namespace
}  // namespace handoff::simulation

int main(int argc, char** argv) {
  using namespace handoff::simulation;
  CLI::App app("Runs handoff's scheduler and worker state machines on a simulated cluster");
  app.option_defaults()->always_capture_default()->take_last();
  app.require_subcommand(1);
  FaultModeOptions fault_options;
  CLI::App* faults = app.add_subcommand("faults", "Check the promises on random graphs under random faults");
  add_fault_options(*faults, fault_options);
  PerformanceOptions performance_options;
  add_performance_options(*app.add_subcommand("performance", "Measure one workload"), performance_options);
  CLI11_PARSE(app, argc, argv);
  return faults->parsed() ? run_fault_mode(fault_options) : run_performance_mode(performance_options);
}
