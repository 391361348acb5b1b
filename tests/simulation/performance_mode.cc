#include "simulation/performance_mode.h"

#include <algorithm>

#include "job/job_file.h"
#include "simulation/simulation.h"
#include "simulation/task_command.h"

namespace handoff::simulation {
namespace {

TimeUs convert_seconds(double seconds) { return static_cast<TimeUs>(seconds * kSecond); }

Scenario build_scenario(const PerformanceOptions& options, std::shared_ptr<const JobGraph> graph) {
  const JobScenario job = {.graph = std::move(graph), .submit_time = 50 * kMillisecond, .may_exceed_disks = true};
  Scenario scenario{.seed = options.seed,
                    .scheduler_options = options.scheduler,
                    .hardware = options.hardware,
                    .jobs = std::vector(options.job_count, job),
                    .event_batching_probability = 1,
                    .max_batching_delay_us = 200,
                    .deadline = convert_seconds(options.timeout_seconds),
                    .is_checked = options.is_checked,
                    .is_traced = options.is_traced,
                    .status_interval_us = convert_seconds(options.status_interval_seconds)};
  Random random(~options.seed);
  for (uint32_t index = 0; index < options.worker_count; ++index) {
    WorkerSettings& worker = scenario.workers.emplace_back(options.worker);
    worker.slowdown = (1 + random.draw_fraction() * (options.max_speed_ratio - 1));
    worker.link_bytes_per_second /= 1 + random.draw_fraction() * (options.max_link_ratio - 1);
    if (index != 1) continue;
    worker.slowdown *= options.slow_worker_factor;
    worker.link_bytes_per_second /= options.slow_link_factor;
  }
  if (options.losses_per_worker_hour > 0) {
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
  if (options.scheduler_crash_seconds) {
    scenario.faults.push_back({convert_seconds(*options.scheduler_crash_seconds), FaultKind::kSchedulerPowerLoss, 0,
                               convert_seconds(options.scheduler_outage_seconds)});
  }
  return scenario;
}

// One successful attempt of every task, on a worker without slowdown.
struct WorkloadTotals {
  double cpu_seconds = 0;
  double critical_path_seconds = 0;
  double output_bytes = 0;
  uint64_t hottest_object_bytes = 1;  // Of the object with the most consumers.
};

WorkloadTotals sum_workload(const JobGraph& graph, const HardwareSettings& hardware) {
  WorkloadTotals totals;
  std::vector<uint64_t> object_sizes(graph.get_object_count());
  std::vector<double> end_seconds(graph.get_task_count());
  size_t max_consumer_count = 0;
  for (const TaskIndex task : graph.get_topological_order()) {
    if (graph.get_settings(task).is_upload) continue;
    pb::Assign assign;
    graph.build_task_spec(task, assign.mutable_spec(), assign.mutable_input_objects());
    const TaskCommand command = parse_task_command(assign.spec());
    double run_seconds = (command.sleep_us + hardware.spawn_us / 2) / 1e6;
    for (const ObjectIndex input : graph.get_inputs(task)) {
      run_seconds += object_sizes[input] / hardware.read_bytes_per_second;
      end_seconds[task] = std::max(end_seconds[task], end_seconds[graph.get_producer(input)]);
    }
    ObjectIndex output = graph.get_first_output(task);
    for (const uint64_t size_bytes : command.output_sizes) {
      if (graph.get_consumers(output).size() > max_consumer_count) {
        max_consumer_count = graph.get_consumers(output).size();
        totals.hottest_object_bytes = std::max<uint64_t>(size_bytes, 1);
      }
      object_sizes[output++] = size_bytes;
      run_seconds += size_bytes / hardware.write_bytes_per_second;
      totals.output_bytes += size_bytes;
    }
    totals.cpu_seconds += run_seconds * graph.get_settings(task).cpus;
    totals.critical_path_seconds = std::max(totals.critical_path_seconds, end_seconds[task] += run_seconds);
  }
  return totals;
}

// The state is "finished" only if every job has finished.
pb::JobStatus sum_statuses(const SimulationResult& result) {
  pb::JobStatus sum;
  sum.set_state("finished");
  for (const pb::JobStatus& status : result.job_statuses) {
    if (status.state() != "finished") sum.set_state(status.state());
    sum.set_attempt_count(sum.attempt_count() + status.attempt_count());
    sum.set_rerun_count(sum.rerun_count() + status.rerun_count());
    sum.set_task_seconds(sum.task_seconds() + status.task_seconds());
    sum.set_rerun_seconds(sum.rerun_seconds() + status.rerun_seconds());
    sum.mutable_errors()->MergeFrom(status.errors());
  }
  return sum;
}

void print_figures(const Scenario& scenario, const SimulationResult& result) {
  WorkloadTotals workload = sum_workload(*scenario.jobs[0].graph, scenario.hardware);
  workload.cpu_seconds *= scenario.jobs.size();
  workload.output_bytes *= scenario.jobs.size();
  double moved_bytes = 0, max_sent_bytes = 0, peak_disk_bytes = 0, busy_cpu_seconds = 0, work_cpu_seconds = 0;
  double cpu_count = 0, max_link_seconds = 0;
  for (size_t index = 0; index < result.workers.size(); ++index) {
    const WorkerResult& worker = result.workers[index];
    const WorkerSettings& settings = scenario.workers[index];
    moved_bytes += worker.received_bytes;
    max_sent_bytes = std::max<double>(max_sent_bytes, worker.sent_bytes);
    max_link_seconds =
        std::max(max_link_seconds, std::max(worker.sent_bytes, worker.received_bytes) / settings.link_bytes_per_second);
    peak_disk_bytes = std::max<double>(peak_disk_bytes, worker.statistics.peak_disk_bytes);
    busy_cpu_seconds += worker.statistics.busy_cpu_seconds;
    work_cpu_seconds += worker.statistics.busy_cpu_seconds / settings.slowdown;
    cpu_count += settings.cpus;
  }
  const pb::JobStatus status = sum_statuses(result);
  const double makespan_seconds = (result.makespan_us - scenario.jobs[0].submit_time) / 1e6;
  const auto fault_count =
      std::ranges::count_if(scenario.faults, [&](const Fault& fault) { return fault.time < result.makespan_us; });
  fmt::print(
      "state={} makespan_s={:.3f} work_bound_s={:.3f} critical_path_s={:.3f} busiest_link_s={:.3f} cpu_use={:.3f}\n",
      status.state(), makespan_seconds, workload.cpu_seconds / cpu_count, workload.critical_path_seconds,
      max_link_seconds, busy_cpu_seconds / cpu_count / makespan_seconds);
  fmt::print("written_gb={:.3f} moved_gb={:.3f} moved_per_written={:.4f} max_copies_sent={:.2f}\n",
             workload.output_bytes / 1e9, moved_bytes / 1e9, moved_bytes / workload.output_bytes,
             max_sent_bytes / workload.hottest_object_bytes);
  fmt::print("peak_worker_disk_gb={:.3f} peak_cluster_disk_gb={:.3f} eviction_count={} stolen_task_count={}\n",
             peak_disk_bytes / 1e9, result.peak_cluster_bytes / 1e9, result.metrics.eviction_count,
             result.metrics.stolen_task_count);
  fmt::print("fault_count={} attempt_count={} rerun_count={} rerun_share={:.4f} repeated_work_share={:.4f}\n",
             fault_count, status.attempt_count(), status.rerun_count(), status.rerun_seconds() / status.task_seconds(),
             std::max(0.0, 1 - workload.cpu_seconds / work_cpu_seconds));
  fmt::print("journal_mb={:.1f} step_count={}\n", result.journal_bytes / 1e6, result.step_count);
  for (const std::string& error : status.errors()) fmt::print("error: {}\n", error);
}

}  // namespace

int run_performance_mode(const PerformanceOptions& options) {
  const auto compiled = load_job_file(options.workload_path);
  if (!compiled.ok()) {
    fmt::print(stderr, "{}\n", compiled.status().ToString());
    return 2;
  }
  const Scenario scenario = build_scenario(options, compiled->graph);
  const SimulationResult result = run_simulation(scenario);
  if (!result.violation.empty()) {
    fmt::print("failed: {}\n", result.violation);
    return 1;
  }
  print_figures(scenario, result);
  return sum_statuses(result).state() == "finished" ? 0 : 1;
}

}  // namespace handoff::simulation
