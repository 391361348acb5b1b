#include "simulation/random_scenario.h"

#include <algorithm>

#include "simulation/disk_demand.h"
#include "simulation/fault_injector.h"
#include "simulation/random_job.h"

namespace handoff::simulation {
namespace {

Focus select_focus(uint64_t seed) {
  if (seed % 4 == 1) return Focus::kRollback;
  return seed % 9 == 0 ? Focus::kAdmission : Focus::kNone;
}

void draw_options(Random& random, Scenario& scenario) {
  SchedulerOptions& options = scenario.scheduler_options;
  options.lease_us = random.draw_choice({2 * kSecond, 4 * kSecond, 10 * kSecond});
  options.digest_interval_us = random.draw_choice({kSecond, 7 * kSecond, 60 * kSecond});
  // The unused draws keep the scenarios of the seeds that regression tests name.
  random.draw_bool(0.8);
  random.draw_bool(0.8);
  options.replication = random.draw_choice({ReplicationPolicy::kCostAware, ReplicationPolicy::kCostAware,
                                            ReplicationPolicy::kNone, ReplicationPolicy::kAll});
  random.draw_choice({0, 1, 2, 3, 4});
  options.work_budget = random.draw_choice<uint64_t>({4, 32, 4096, 4096});
  // Not drawn, for the same reason.
  const uint64_t sync_choice = mix_bits(scenario.seed) % 3;
  if (sync_choice > 0) options.early_report_delay_us = 100;
  // Most simulated disks are small, and tasks of unknown size should share them as they share real ones.
  if (mix_bits(~scenario.seed) % 4 != 0) options.min_shared_disk_bytes = 0;
  scenario.drain_timeout_us = random.draw_choice({4 * kSecond, 30 * kSecond});
  scenario.hardware = {.round_trip_us = random.draw_log_uniform(100, 10 * kMillisecond),
                       .journal_sync_us = random.draw_log_uniform(200, 20 * kMillisecond),
                       .replica_sync_us = random.draw_log_uniform(200, 30 * kMillisecond),
                       .delete_us = random.draw_log_uniform(50, 20 * kMillisecond),
                       .background_work_us = random.draw_log_uniform(100, 100 * kMillisecond),
                       .max_jitter_factor = random.draw_choice({1.0, 2.0, 5.0})};
  // Long syncs let copies and faults overtake them.
  if (sync_choice == 2) scenario.hardware.replica_sync_us *= 10;
  scenario.event_batching_probability = random.draw_choice({0.0, 0.3, 1.0});
  scenario.max_batching_delay_us = random.draw_log_uniform(10, 20 * kMillisecond);
  scenario.snapshot_probability = random.draw_choice({0.0, 0.02, 0.3});
  scenario.invariant_check_period = random.draw_choice({1, 4, 16});
}

void draw_workers(Random& random, Scenario& scenario) {
  const int64_t max_cpus = random.draw_choice({1, 2, 4});
  const int64_t link_bytes_per_second = random.draw_log_uniform(5'000'000, 200'000'000);
  for (int count = random.draw_choice({1, 2, 2, 3, 3, 4, 5, 8}); count > 0; --count) {
    scenario.workers.push_back({
        .cpus = static_cast<uint32_t>(random.draw_integer(1, max_cpus)),
        .link_bytes_per_second = link_bytes_per_second * random.draw_choice({1.0, 1.0, 1.0, 0.2}),
        .slowdown = random.draw_choice({1.0, 1.0, 1.0, 3.0}),
        .start_time = random.draw_bool(0.1) ? random.draw_integer(0, 10 * kSecond) : 0,
        .machine_id = random.draw_choice<uint64_t>({0, 1, 2, 3}),
        .reports_exit = random.draw_bool(0.8),
    });
  }
}

// Has its own random numbers, which keeps the scenarios of the seeds that regression tests name.
void draw_failure_domains(Scenario& scenario) {
  Random random(mix_bits(scenario.seed) + 1);
  scenario.has_stated_zones = random.draw_bool(0.2);
  const bool has_ephemeral_workers = random.draw_bool(0.2);
  for (WorkerSettings& worker : scenario.workers) {
    // The workers of one machine share a zone.
    if (scenario.has_stated_zones)
      worker.zone = worker.machine_id != 0 ? worker.machine_id % 2 : random.draw_integer(0, 2);
    worker.is_ephemeral = has_ephemeral_workers && &worker != &scenario.workers.front() && random.draw_bool(0.7);
  }
  if (scenario.workers.size() >= 2 && random.draw_bool(0.15))
    scenario.scheduler_options.protection_mode = ProtectionMode::kWorker;
}

// Adds the jobs and sizes the disks for them. Returns the time that the slowest worker would take alone.
TimeUs draw_jobs(Random& random, Focus focus, JobFeatures features, Scenario& scenario) {
  const uint32_t max_cpus = std::ranges::max(scenario.workers, {}, &WorkerSettings::cpus).cpus;
  const double link_bytes_per_second =
      std::ranges::min(scenario.workers, {}, &WorkerSettings::link_bytes_per_second).link_bytes_per_second;
  TimeUs serial_time_us = 0;
  uint64_t working_set_bytes = 1;
  uint64_t largest_task_bytes = 1;
  uint64_t promised_bytes = 1, upload_bytes = 0;
  for (int count = random.draw_choice({1, 1, 1, 2, 3}); count > 0; --count) {
    RandomJob job = generate_random_job(random, max_cpus, focus, features);
    const TimeUs job_time_us = job.total_sleep_us + job.total_bytes / link_bytes_per_second * kSecond +
                               job.scenario.graph->get_task_count() * 30 * kMillisecond;
    job.scenario.submit_time = random.draw_integer(0, serial_time_us / 2 + 300 * kMillisecond);
    if (random.draw_bool(0.15)) job.scenario.collector_delay_us = random.draw_integer(0, 2 * job_time_us);
    if (random.draw_bool(0.1))
      job.scenario.cancel_time = job.scenario.submit_time + random.draw_integer(0, job_time_us);
    job.scenario.repeat_probability = random.draw_choice({0.0, 0.0, 0.3});
    scenario.jobs.push_back(job.scenario);
    serial_time_us += job_time_us;
    working_set_bytes += job.working_set_bytes;
    largest_task_bytes = std::max(largest_task_bytes, job.largest_task_bytes);
    const DiskDemand demand(*job.scenario.graph);
    promised_bytes = std::max(promised_bytes, demand.get_peak_factor() * demand.compute_peak_bytes());
    upload_bytes += demand.get_upload_bytes();
  }

  enum DiskSize { kLarge, kSufficient, kMinimal, kTight };
  const DiskSize size = focus == Focus::kAdmission || focus == Focus::kRedundancy
                            ? kMinimal
                            : random.draw_choice({kLarge, kLarge, kSufficient, kMinimal, kTight});
  // The smallest disk on which no job may fail for space without a loss.
  const uint64_t minimal_bytes = promised_bytes + (scenario.jobs.size() > 1 ? 2 * upload_bytes : 0);
  for (WorkerSettings& worker : scenario.workers) {
    if (size == kSufficient) worker.disk_limit_bytes = 2 * working_set_bytes;
    if (size == kMinimal) worker.disk_limit_bytes = minimal_bytes * random.draw_choice({1.0, 1.0, 1.2});
    if (size == kTight) worker.disk_limit_bytes = random.draw_log_uniform(largest_task_bytes, 4 * largest_task_bytes);
  }
  for (JobScenario& job : scenario.jobs) {
    job.may_exceed_disks = size >= kMinimal;
    job.has_minimal_disks = size == kMinimal;
  }
  return serial_time_us;
}

void draw_faults(Random& random, Focus focus, bool has_imports, TimeUs horizon_us, Scenario& scenario) {
  std::vector<FaultKind> kinds;
  for (int count = random.draw_choice({1, 2, 3, 6, 24}); count > 0; --count) {
    kinds.push_back(static_cast<FaultKind>(random.draw_integer(0, static_cast<int>(FaultKind::kCount) - 1)));
  }
  if (focus == Focus::kRollback || focus == Focus::kRedundancy)
    kinds.insert(kinds.end(), kinds.size(), FaultKind::kEmptyDisk);
  if (has_imports) kinds.insert(kinds.end(), {FaultKind::kStoreOutage, FaultKind::kStorePartition});
  const TimeUs lease_us = scenario.scheduler_options.lease_us;
  TimeUs time = 0;
  for (int count = random.draw_log_uniform(1, 24); count > 0; --count) {
    // Some faults hit the recovery from the previous one.
    time = time > 0 && random.draw_bool(0.4) ? time + random.draw_log_uniform(kMillisecond, 2 * lease_us)
                                             : random.draw_integer(0, horizon_us);
    Fault fault{time, random.draw_element(kinds)};
    fault.worker = focus == Focus::kRedundancy ? 0 : random.draw_integer(0, scenario.workers.size() - 1);
    fault.duration_us = random.draw_choice({random.draw_log_uniform(kMillisecond, lease_us),
                                            random.draw_integer(lease_us * 0.8, lease_us * 1.5),
                                            random.draw_integer(lease_us, 4 * lease_us + 30 * kSecond)});
    if (fault.kind == FaultKind::kDelay || fault.kind == FaultKind::kSlowWorkerDisk ||
        fault.kind == FaultKind::kSlowJournal || fault.kind == FaultKind::kSchedulerBacklog) {
      fault.magnitude = random.draw_log_uniform(20 * kMillisecond, 2 * lease_us);
    }
    if (fault.kind == FaultKind::kConnectionReset || fault.kind == FaultKind::kCorruptReplica) fault.duration_us = 0;
    scenario.faults.push_back(fault);
  }
  std::ranges::stable_sort(scenario.faults, {}, &Fault::time);
}

}  // namespace

Scenario generate_random_scenario(uint64_t seed, std::optional<Focus> fixed_focus, JobFeatures features) {
  const Focus focus = fixed_focus.value_or(select_focus(seed));
  Random random(~seed);
  Scenario scenario{.seed = seed};
  draw_options(random, scenario);
  draw_workers(random, scenario);
  if (focus == Focus::kAdmission && random.draw_bool(0.5)) scenario.workers.resize(1);
  if (focus == Focus::kRedundancy) scenario.workers = {scenario.workers.front(), scenario.workers.back()};
  draw_failure_domains(scenario);
  const TimeUs serial_time_us = draw_jobs(random, focus, features, scenario);
  const TimeUs horizon_us = 300 * kMillisecond + serial_time_us / std::sqrt(scenario.workers.size());
  if (seed % 8 != 0) draw_faults(random, focus, features.has_imports, horizon_us, scenario);
  TimeUs last_fault_end_time = 0;
  for (const Fault& fault : scenario.faults) {
    last_fault_end_time = std::max(last_fault_end_time, get_fault_end_time(scenario, fault));
  }
  scenario.deadline = last_fault_end_time + 10 * serial_time_us + 300 * kSecond;
  return scenario;
}

}  // namespace handoff::simulation
