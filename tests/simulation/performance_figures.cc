#include "simulation/performance_figures.h"

#include <algorithm>
#include <ranges>

#include "simulation/task_command.h"

namespace handoff::simulation {
namespace {

// One successful attempt of every task, on a worker without slowdown.
struct WorkloadTotals {
  double cpu_seconds = 0;
  double critical_path_seconds = 0;
  double remote_path_seconds = 0;  // The critical path if every input and every output crosses one link.
  double output_bytes = 0;
  double remote_bytes = 0;            // The bytes moved if no consumer runs on its producer's worker.
  uint64_t hottest_object_bytes = 1;  // Of the object with the most consumers.
};

WorkloadTotals sum_workload(const Scenario& scenario, double link_bytes_per_second) {
  const JobGraph& graph = *scenario.jobs[0].graph;
  const HardwareSettings& hardware = scenario.hardware;
  const double handoff_seconds =
      (hardware.replica_sync_us + hardware.journal_sync_us + 2 * hardware.round_trip_us) / 1e6;
  const double job_count = scenario.jobs.size();
  WorkloadTotals totals;
  const JobCosts costs = compute_costs(graph, hardware);
  std::vector<double> end_seconds(graph.get_task_count()), remote_end_seconds(graph.get_task_count());
  size_t max_consumer_count = 0;
  for (const TaskIndex task : graph.get_topological_order()) {
    if (graph.get_settings(task).is_upload) continue;
    double input_bytes = 0, output_bytes = 0;
    for (const ObjectIndex input : graph.get_inputs(task)) {
      input_bytes += costs.object_bytes[input];
      end_seconds[task] = std::max(end_seconds[task], end_seconds[graph.get_producer(input)]);
      remote_end_seconds[task] = std::max(remote_end_seconds[task], remote_end_seconds[graph.get_producer(input)]);
    }
    for (const ObjectIndex output : graph.get_outputs(task)) {
      const uint64_t size_bytes = costs.object_bytes[output];
      const size_t consumer_count = graph.get_consumers(output).size();
      if (consumer_count > max_consumer_count) {
        max_consumer_count = consumer_count;
        totals.hottest_object_bytes = std::max<uint64_t>(size_bytes, 1);
      }
      totals.remote_bytes += job_count * size_bytes * std::min(consumer_count, scenario.workers.size() - 1);
      output_bytes += size_bytes;
    }
    const double run_seconds = costs.run_seconds[task];
    totals.output_bytes += job_count * output_bytes;
    totals.cpu_seconds += job_count * run_seconds * graph.get_settings(task).cpus;
    totals.critical_path_seconds = std::max(totals.critical_path_seconds, end_seconds[task] += run_seconds);
    remote_end_seconds[task] += run_seconds + handoff_seconds + (input_bytes + output_bytes) / link_bytes_per_second;
    totals.remote_path_seconds = std::max(totals.remote_path_seconds, remote_end_seconds[task]);
  }
  return totals;
}

struct ClusterTotals {
  double cpu_count = 0;
  double full_speed_cpu_count = 0;  // Counts each CPU with its speed.
  double link_bytes_per_second = 0;
  double moved_bytes = 0;
  double max_sent_bytes = 0;
  double max_link_seconds = 0;
  double peak_disk_bytes = 0;
  double busy_cpu_seconds = 0;
  double work_cpu_seconds = 0;
  double core_seconds = 0;
  double max_core_seconds = 0;
};

ClusterTotals sum_cluster(const Scenario& scenario, const SimulationResult& result) {
  ClusterTotals totals;
  for (size_t index = 0; index < result.workers.size(); ++index) {
    const WorkerResult& worker = result.workers[index];
    const WorkerSettings& settings = scenario.workers[index];
    totals.cpu_count += settings.cpus;
    totals.full_speed_cpu_count += settings.cpus / settings.slowdown;
    totals.link_bytes_per_second += settings.link_bytes_per_second;
    totals.moved_bytes += worker.received_bytes;
    totals.max_sent_bytes = std::max<double>(totals.max_sent_bytes, worker.sent_bytes);
    totals.max_link_seconds = std::max(
        totals.max_link_seconds, std::max(worker.sent_bytes, worker.received_bytes) / settings.link_bytes_per_second);
    totals.peak_disk_bytes = std::max<double>(totals.peak_disk_bytes, worker.statistics.peak_disk_bytes);
    totals.busy_cpu_seconds += worker.statistics.busy_cpu_seconds;
    totals.core_seconds += worker.core_seconds;
    totals.max_core_seconds = std::max(totals.max_core_seconds, worker.core_seconds);
    totals.work_cpu_seconds += worker.statistics.work_cpu_seconds;
  }
  return totals;
}

// Returns the CPU time, at full speed, that the workers lacked until `end_time` because they were down.
double sum_lost_cpu_seconds(const Scenario& scenario, TimeUs end_time) {
  double lost_cpu_seconds = 0;
  for (const Fault& fault : scenario.faults) {
    if (fault.kind != FaultKind::kWorkerCrash && fault.kind != FaultKind::kWorkerPowerLoss &&
        fault.kind != FaultKind::kEmptyDisk)
      continue;
    const WorkerSettings& worker = scenario.workers[fault.worker];
    lost_cpu_seconds +=
        std::clamp<TimeUs>(end_time - fault.time, 0, fault.duration_us) / 1e6 * worker.cpus / worker.slowdown;
  }
  return lost_cpu_seconds;
}

// Returns the time after the submit by which the CPUs of the running workers had offered `cpu_seconds` at their speeds.
double compute_alive_bound_seconds(const Scenario& scenario, const SimulationResult& result, double cpu_seconds) {
  const TimeUs submit_time = scenario.jobs[0].submit_time;
  const auto sum_cpu_seconds = [&](TimeUs end_time) {
    double sum = 0;
    for (size_t index = 0; index < result.workers.size(); ++index) {
      const WorkerSettings& worker = scenario.workers[index];
      for (const auto& [first, last] : result.workers[index].statistics.lifetimes) {
        const TimeUs start = std::max(first, submit_time), end = std::max(start, std::min(last, end_time));
        const TimeUs slow_us = end - std::clamp(worker.degradation.start_time, start, end);
        sum += (end - start - slow_us + slow_us / worker.degradation.cpu_factor) / 1e6 * worker.cpus / worker.slowdown;
      }
    }
    return sum;
  };
  const auto times = std::views::iota(submit_time, std::max(submit_time + 1, result.makespan_us));
  const auto bound =
      std::ranges::partition_point(times, [&](TimeUs time) { return sum_cpu_seconds(time) < cpu_seconds; });
  return static_cast<double>(bound - times.begin()) / 1e6;
}

// The state is "finished" only if every job has finished.
pb::JobStatus sum_statuses(const SimulationResult& result) {
  pb::JobStatus sum;
  sum.set_state("finished");
  for (const pb::JobStatus& status : result.job_statuses) {
    if (status.state() != "finished") sum.set_state(status.state());
    sum.set_backup_count(sum.backup_count() + status.backup_count());
    sum.set_attempt_count(sum.attempt_count() + status.attempt_count());
    sum.set_rerun_count(sum.rerun_count() + status.rerun_count());
    sum.set_task_seconds(sum.task_seconds() + status.task_seconds());
    sum.set_rerun_seconds(sum.rerun_seconds() + status.rerun_seconds());
    sum.mutable_errors()->MergeFrom(status.errors());
  }
  return sum;
}

// The shares add up to 1.
void print_time_use(const TimeUse& use, double useful_seconds, double work_seconds) {
  const double alive_seconds = use.get_alive_seconds();
  const double idle_seconds = use.get_download_wait_seconds() + use.get_tail_seconds() + use.get_other_idle_seconds();
  fmt::print(
      "time_useful={:.3f} time_repeated={:.3f} time_overhead={:.3f} time_data_wait={:.3f} time_tail={:.3f} "
      "time_other_idle={:.3f}\n",
      useful_seconds / alive_seconds, std::max(0.0, work_seconds - useful_seconds) / alive_seconds,
      std::max(0.0, alive_seconds - idle_seconds - std::max(work_seconds, useful_seconds)) / alive_seconds,
      use.get_download_wait_seconds() / alive_seconds, use.get_tail_seconds() / alive_seconds,
      use.get_other_idle_seconds() / alive_seconds);
}

}  // namespace

void print_figures(const Scenario& scenario, const SimulationResult& result) {
  const ClusterTotals cluster = sum_cluster(scenario, result);
  const WorkloadTotals workload = sum_workload(scenario, cluster.link_bytes_per_second / scenario.workers.size());
  const pb::JobStatus status = sum_statuses(result);
  const TimeUs submit_time = scenario.jobs[0].submit_time;
  const double makespan_seconds = (result.makespan_us - submit_time) / 1e6;
  const auto fault_count = std::ranges::count_if(scenario.faults, [&](const Fault& fault) {
    // A partition here is part of a silent loss.
    return fault.time < result.makespan_us && fault.kind != FaultKind::kPartition &&
           fault.kind != FaultKind::kSchedulerPartition;
  });
  fmt::print(
      "state={} makespan_s={:.3f} work_bound_s={:.3f} critical_path_s={:.3f} busiest_link_s={:.3f} cpu_use={:.3f}\n",
      status.state(), makespan_seconds, workload.cpu_seconds / cluster.cpu_count, workload.critical_path_seconds,
      cluster.max_link_seconds, cluster.busy_cpu_seconds / cluster.cpu_count / makespan_seconds);
  fmt::print("mean_slowdown={:.4f} remote_path_s={:.3f} remote_link_s={:.3f} available_cpu_share={:.4f}\n",
             cluster.cpu_count / cluster.full_speed_cpu_count, workload.remote_path_seconds,
             workload.remote_bytes / cluster.link_bytes_per_second,
             1 - sum_lost_cpu_seconds(scenario, result.makespan_us) / cluster.full_speed_cpu_count /
                     (result.makespan_us / 1e6));
  fmt::print("half_idle_share={:.4f} wait_median_s={:.3f} wait_p99_s={:.3f} wait_max_s={:.3f}\n",
             1 - result.timeline.get_half_busy_us() / 1e6 / makespan_seconds,
             result.timeline.get_wait_quantile(0.5) / 1e6, result.timeline.get_wait_quantile(0.99) / 1e6,
             result.timeline.get_wait_quantile(1) / 1e6);
  fmt::print("written_gb={:.3f} moved_gb={:.3f} moved_per_written={:.4f} max_copies_sent={:.2f}\n",
             workload.output_bytes / 1e9, cluster.moved_bytes / 1e9, cluster.moved_bytes / workload.output_bytes,
             cluster.max_sent_bytes / workload.hottest_object_bytes);
  if (!scenario.jobs.front().graph->get_store_url().empty()) {
    uint64_t spilled_bytes = 0;
    for (const pb::JobStatus& status : result.job_statuses) spilled_bytes += status.bytes_spilled();
    fmt::print("spilled_gb={:.3f}\n", spilled_bytes / 1e9);
  }
  fmt::print("cross_zone_gb={:.3f} mean_core_s={:.2f} max_core_s={:.2f}\n", result.cross_zone_bytes / 1e9,
             cluster.core_seconds / result.workers.size(), cluster.max_core_seconds);
  fmt::print("peak_worker_disk_gb={:.3f} peak_cluster_disk_gb={:.3f} eviction_count={} stolen_task_count={}\n",
             cluster.peak_disk_bytes / 1e9, result.peak_cluster_bytes / 1e9, result.metrics.eviction_count,
             result.metrics.moved_task_count);
  fmt::print(
      "fault_count={} attempt_count={} backup_count={} rerun_count={} rerun_share={:.4f} repeated_work_share={:.4f}\n",
      fault_count, status.attempt_count(), status.backup_count(), status.rerun_count(),
      status.rerun_seconds() / status.task_seconds(),
      std::max(0.0, 1 - workload.cpu_seconds / cluster.work_cpu_seconds));
  fmt::print("scheduler_cpu_s={:.3f} longest_turn_ms={:.1f} background_cpu_s={:.3f} journal_mb={:.1f} step_count={}\n",
             result.scheduler_cpu.turn_seconds, result.scheduler_cpu.longest_turn_seconds * 1e3,
             result.scheduler_cpu.background_seconds, result.journal_bytes / 1e6, result.step_count);
  fmt::print("alive_bound_s={:.3f}\n", compute_alive_bound_seconds(scenario, result, workload.cpu_seconds));
  print_time_use(result.time_use, workload.cpu_seconds, cluster.work_cpu_seconds);
  for (const std::string& error : status.errors()) fmt::print("error: {}\n", error);
}

}  // namespace handoff::simulation
