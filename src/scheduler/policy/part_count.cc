#include "scheduler/policy/part_count.h"

#include <queue>

#include "plan/placement_problem.h"
#include "scheduler/policy/space.h"

namespace handoff::policy {
namespace {

// Returns the space of a mean disk, less the headroom and what stays there while `tasks` run: its share of the
// `held_bytes` of other tasks, and a copy of each hot input.
double estimate_available_bytes(const PolicyState& state, const JobState& job, std::span<const TaskIndex> tasks,
                                int64_t held_bytes) {
  constexpr double kMinShare = 0.25;
  const double worker_count = std::max(state.usable_worker_count, 1U);
  double used_bytes = static_cast<double>(held_bytes) / worker_count;
  absl::flat_hash_set<ObjectIndex> hot_inputs;
  for (const TaskIndex task : tasks) {
    for (const ObjectIndex input : job.job.get_inputs(task)) {
      if (job.job.plan->is_hot_object[input] && hot_inputs.insert(input).second)
        used_bytes += static_cast<double>(job.job.get_size(input));
    }
  }
  const double capacity_bytes = state.usable_capacity_bytes / worker_count;
  return std::max((1 - kHeadroomShare) * capacity_bytes - used_bytes, kMinShare * capacity_bytes);
}

// Runs `tasks` in the serial order, and takes a further disk whenever the outputs on the present one exceed the budget.
// Returns the number of disks, of which the last counts with its peak.
double count_disks(PolicyState& state, const JobState& job, std::span<const TaskIndex> tasks, double budget_bytes) {
  using Release = std::pair<uint32_t, double>;
  std::priority_queue<Release, std::vector<Release>, std::greater<>> releases;
  double full_count = 0;
  double stored_bytes = 0;
  double peak_bytes = 0;
  for (const TaskIndex task : tasks) {
    for (; !releases.empty() && releases.top().first < job.job.get_rank(task); releases.pop())
      stored_bytes -= releases.top().second;
    const double output_bytes = job.model.estimate_output_bytes(task);
    if (stored_bytes > 0 && stored_bytes + output_bytes > budget_bytes) {
      ++full_count;
      releases = {};
      stored_bytes = peak_bytes = 0;
    }
    // Samples at most 4 outputs.
    const uint32_t output_count = job.job.graph->get_output_count(task);
    const uint32_t sample_count = std::min(output_count, 4U);
    for (uint32_t sample = 0; sample < sample_count; ++sample) {
      const ObjectIndex output =
          job.job.graph->get_first_output(task) + (task + sample * output_count / sample_count) % output_count;
      const double bytes = job.model.estimate_size(output) * output_count / sample_count;
      releases.emplace(job.job.booking.release_ranks[output], bytes);
      stored_bytes += bytes;
    }
    peak_bytes = std::max(peak_bytes, stored_bytes);
  }
  state.commands.count_lookups(2 * tasks.size());
  return full_count + std::min(1.0, peak_bytes / budget_bytes);
}

}  // namespace

double sum_output_bytes(const JobState& job, std::span<const TaskIndex> tasks) {
  double bytes = 0;
  for (const TaskIndex task : tasks) bytes += job.model.estimate_output_bytes(task);
  return bytes;
}

double count_waves(const PolicyState& state, const JobState& job, std::span<const TaskIndex> tasks) {
  // A wave lasts at least this many times the longest path from its tasks. Otherwise CPUs would idle between its steps.
  constexpr double kMinPathCount = 3;
  // The share of a group's bytes that crosses workers only because of further parts.
  constexpr double kAddedByteShare = 0.25;
  if (!job.model.has_sample(tasks.front()) || state.usable_cpus == 0) return 1;
  double path_seconds = 0;
  double cpu_seconds = 0;
  double bytes = 0;
  for (const TaskIndex task : tasks) {
    bytes +=
        job.model.estimate_output_bytes(task) + double{kTransferOverheadBytes} * job.job.graph->get_output_count(task);
    path_seconds = std::max<double>(path_seconds, job.model.get_bottom_level(task));
    cpu_seconds += job.model.get_cpu_seconds(task);
  }
  const auto cpu_count = static_cast<double>(state.usable_cpus);
  const double worker_seconds = cpu_seconds * state.usable_worker_count / cpu_count;
  if (worker_seconds == 0 || state.risk.get_max_loss_rate() == 0) return 1;
  const double transfer_share = bytes / state.cluster.get_typical_link_rate() / worker_seconds;
  // An output exists for half of its wave. In a wave of this length, the losses cost as much as the further transfers.
  const double break_even_seconds = 2 * kAddedByteShare * transfer_share / state.risk.get_max_loss_rate();
  const double wave_seconds = std::max(kMinPathCount * path_seconds, break_even_seconds);
  return std::max(1.0, std::round(job.open_cpu_seconds / cpu_count / wave_seconds));
}

PartCount count_parts(PolicyState& state, const JobState& job, std::span<const TaskIndex> tasks, int64_t held_bytes) {
  double cpu_seconds = 0;
  for (const TaskIndex task : tasks) cpu_seconds += job.tasks[task].open_seconds;
  const double work_share = count_waves(state, job, tasks) * cpu_seconds / std::max(job.open_cpu_seconds, 1e-9);
  const double worker_share = std::min(1.0, work_share) * state.usable_worker_count;
  const double available_bytes = estimate_available_bytes(state, job, tasks, held_bytes);
  const double max_disk_count = sum_output_bytes(job, tasks) / available_bytes;
  if (tasks.size() == 1 || max_disk_count < std::max(worker_share, 1.0) / 4)
    return {worker_share, max_disk_count, available_bytes};
  const double disk_count = count_disks(state, job, tasks, available_bytes);
  // Admission would stop fuller disks just before their groups end.
  constexpr double kMaxUnsplitShare = 0.92;
  // If the workers of its share have the space, further parts would only put two on one disk.
  constexpr double kMaxSplitShare = 0.75;
  if (disk_count <= std::max(kMaxUnsplitShare, kMaxSplitShare * worker_share))
    return {worker_share, disk_count, available_bytes};
  // Parts exchange data, so each of their disks also holds the inputs and outputs of several tasks in transit.
  constexpr double kTransitTaskCount = 8;
  const auto get_bytes = [&](TaskIndex task) { return job.model.estimate_output_bytes(task); };
  const double transit_bytes = kTransitTaskCount * std::ranges::max(tasks | std::views::transform(get_bytes));
  const double budget_bytes = std::max(available_bytes - transit_bytes, available_bytes / 4);
  return {worker_share, count_disks(state, job, tasks, budget_bytes), budget_bytes};
}

}  // namespace handoff::policy
