#include "simulation/fault_mode.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <cstring>
#include <map>

#include "base/check.h"
#include "simulation/backup_scenario.h"
#include "simulation/fault_injector.h"
#include "simulation/hold_scenario.h"
#include "simulation/protection_mode.h"
#include "simulation/random_scenario.h"
#include "simulation/restart_scenario.h"
#include "simulation/simulation.h"
#include "simulation/store_scenario.h"

namespace handoff::simulation {
namespace {

constexpr int kViolationExitCode = 3;
constexpr rlim_t kMaxCpuSecondsPerSeed = 300;

// In memory that the processes share.
struct Totals {
  std::atomic<uint64_t> history_hash, step_count, fault_count, finished_count, failed_count, disk_failure_count,
      cancelled_count, attempt_count, rerun_count, adopted_task_count, skipped_task_count, backup_count;
};

void print_scenario(const Scenario& scenario) {
  const SchedulerOptions& options = scenario.scheduler_options;
  fmt::print("lease_us={} replication={} protection_mode={}\n", options.lease_us, static_cast<int>(options.replication),
             static_cast<int>(get_protection_mode(scenario)));
  for (const WorkerSettings& worker : scenario.workers) {
    fmt::print(
        "worker: cpus={} disk_limit_bytes={} link_bytes_per_second={:.0f} slowdown={} machine_id={} zone={} "
        "is_ephemeral={}\n",
        worker.cpus, worker.disk_limit_bytes, worker.link_bytes_per_second, worker.slowdown, worker.machine_id,
        worker.zone, worker.is_ephemeral);
  }
  for (const JobScenario& job : scenario.jobs) {
    fmt::print("job: submit_time={} may_exceed_disks={}\n{}", job.submit_time, job.may_exceed_disks, job.source);
    for (TaskIndex task = 0; task < job.graph->get_task_count(); ++task) {
      fmt::print("task={} name={} first_output={} output_count={} inputs={}\n", task, job.graph->get_task_name(task),
                 job.graph->get_first_output(task), job.graph->get_output_count(task),
                 fmt::join(job.graph->get_inputs(task), ","));
    }
  }
}

int run_seed(uint64_t seed, const FaultModeOptions& options, Totals& totals) {
  Scenario scenario =
      generate_random_scenario(seed, options.has_minimal_disks ? std::optional(Focus::kRedundancy) : std::nullopt,
                               {options.has_imports, options.has_optional_outputs});
  scenario.is_traced = options.is_traced;
  scenario.policy = options.policy;
  if (options.has_unreachable_worker) {
    scenario.worker_hidden_from_clients = scenario.workers.size();
    scenario.workers.push_back(scenario.workers.front());
  }
  if (options.holds_jobs) add_held_jobs(scenario);
  if (options.has_store || options.exports_results) add_storage(scenario, options.exports_results);
  if (options.speculates) add_stragglers(scenario);
  if (options.has_slow_restarts) add_slow_restarts(scenario);
  if (options.is_traced) {
    std::setvbuf(stdout, nullptr, _IOLBF, 0);  // An abort must not lose the end of the trace.
    print_scenario(scenario);
  }
  const SimulationResult result = run_simulation(scenario);
  totals.history_hash += result.history_hash;
  totals.step_count += result.step_count;
  totals.fault_count += scenario.faults.size();
  for (const pb::JobStatus& status : result.job_statuses) {
    totals.finished_count += status.state() == "finished";
    totals.failed_count += status.state() == "failed";
    totals.disk_failure_count += has_failed_for_disk_space(status);
    totals.cancelled_count += status.state() == "cancelled";
    totals.attempt_count += status.attempt_count();
    totals.backup_count += status.backup_count();
    totals.rerun_count += status.rerun_count();
    totals.skipped_task_count += status.task_counts().skipped();
    totals.adopted_task_count += status.adopted_task_count();
  }
  if (result.violation.empty()) return 0;
  fmt::print("seed {} failed: {} [fault_count={} step_count={}]\n", seed, result.violation, scenario.faults.size(),
             result.step_count);
  return kViolationExitCode;
}

// Each seed has its own process, so that an abort or an endless loop fails only that seed.
pid_t start_seed(uint64_t seed, const FaultModeOptions& options, Totals& totals) {
  std::fflush(stdout);
  const pid_t child = fork();
  HANDOFF_CHECK(child >= 0, "fork failed: {}", std::strerror(errno));
  if (child > 0) return child;
  const rlimit cpu_limit = {kMaxCpuSecondsPerSeed, kMaxCpuSecondsPerSeed};
  setrlimit(RLIMIT_CPU, &cpu_limit);
  const int exit_code = run_seed(seed, options, totals);
  std::fflush(stdout);
  _exit(exit_code);
}

}  // namespace

int run_fault_mode(const FaultModeOptions& options) {
  void* memory = mmap(nullptr, sizeof(Totals), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  HANDOFF_CHECK(memory != MAP_FAILED, "mmap failed: {}", std::strerror(errno));
  Totals& totals = *new (memory) Totals{};
  std::map<pid_t, uint64_t> running_seeds;
  uint64_t started_count = 0;
  uint64_t failure_count = 0;
  while (true) {
    while (running_seeds.size() < options.process_count && started_count < options.seed_count &&
           failure_count < options.max_failure_count) {
      const uint64_t seed = options.first_seed + started_count++;
      running_seeds[start_seed(seed, options, totals)] = seed;
    }
    if (running_seeds.empty()) break;
    int status = 0;
    const pid_t child = wait(&status);
    HANDOFF_CHECK(child > 0, "wait failed: {}", std::strerror(errno));
    const uint64_t seed = running_seeds.extract(child).mapped();
    if (status == 0) continue;
    ++failure_count;
    if (WIFSIGNALED(status)) {
      fmt::print("seed {} failed: {}\n", seed, strsignal(WTERMSIG(status)));
    } else if (WEXITSTATUS(status) != kViolationExitCode) {
      fmt::print("seed {} failed: exit_code={}\n", seed, WEXITSTATUS(status));
    }
  }
  fmt::print(
      "seed_count={} failure_count={} step_count={} fault_count={} finished_jobs={} failed_jobs={} disk_failures={} "
      "cancelled_jobs={} "
      "attempt_count={} rerun_count={} adopted_task_count={} skipped_task_count={} backup_count={} "
      "history_hash={:016x}\n",
      started_count, failure_count, totals.step_count.load(), totals.fault_count.load(), totals.finished_count.load(),
      totals.failed_count.load(), totals.disk_failure_count.load(), totals.cancelled_count.load(),
      totals.attempt_count.load(), totals.rerun_count.load(), totals.adopted_task_count.load(),
      totals.skipped_task_count.load(), totals.backup_count.load(), totals.history_hash.load());
  if (failure_count > 0 && !options.is_traced) fmt::print("Replay: handoff_simulator faults --seed SEED --trace\n");
  return failure_count > 0 ? 1 : 0;
}

}  // namespace handoff::simulation
