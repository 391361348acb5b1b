#include "scheduler/policy/slow_workers.h"

#include "scheduler/policy/queues.h"

namespace handoff::policy {
namespace {

// Another worker would first finish its own work, and then do this. The rest is a margin for wrong estimates.
constexpr double kMinTimeRatio = 3;

bool may_be_late(const PolicyState& state, const WorkerEntry& worker) {
  return state.cluster.get_slowdown(worker.index) > kMinTimeRatio ||
         kMinTimeRatio * state.cluster.get_link_rate(worker.index) < state.cluster.get_typical_link_rate();
}

// Returns the pending tasks of the part of `task`, and the bytes that they read from other parts.
Load measure_part(PolicyState& state, const JobState& job, TaskIndex task, const WorkerEntry& worker) {
  constexpr size_t kMaxSampleCount = 64;
  const std::span<const TaskIndex> members = job.get_part_tasks(task);
  const size_t step = 1 + members.size() / kMaxSampleCount;
  const auto& groups = job.job.plan->task_groups;
  Load load = {.run_seconds = job.model.get_run_seconds(task)};
  for (size_t index = 0; index < members.size(); index += step) {
    const TaskIndex member = members[index];
    const WorkerIndex home = state.get_home(job, member);
    if (job.job.get_row(member).state != TaskState::kPending || (home != kNone && home != worker.index)) continue;
    load.slot_seconds += static_cast<double>(step) * job.model.get_cpu_seconds(member);
    state.commands.count_lookups(job.job.get_inputs(member).size());
    for (const ObjectIndex input : job.job.get_inputs(member)) {
      const TaskIndex producer = job.job.graph->get_producer(input);
      if ((groups[producer] == groups[member] && job.tasks[producer].part == job.tasks[member].part) ||
          worker.has_present_replica(job.job.get_key(input)))
        continue;
      load.incoming_bytes += static_cast<double>(step) * job.model.estimate_size(input) /
                             (job.job.plan->is_hot_object[input] ? job.job.objects[input].reference_count : 1);
    }
  }
  return load;
}

bool is_late(const PolicyState& state, const WorkerEntry& worker, const Load& load) {
  const double rate = state.cluster.get_typical_link_rate();
  const double typical_seconds =
      std::max({load.slot_seconds / worker.cpus, load.run_seconds, load.incoming_bytes / rate});
  const double horizon_seconds = std::max(
      state.get_horizon_seconds(), static_cast<double>(state.requested_bytes) / state.usable_worker_count / rate);
  return state.cluster.estimate_finish_seconds(worker, load) >
         std::max(horizon_seconds, kMinTimeRatio * typical_seconds);
}

bool fits_faster_worker(const PolicyState& state, const Demand& demand) {
  return std::ranges::any_of(state.core.get_live_workers(), [&](WorkerIndex index) {
    const WorkerEntry& worker = state.core.get_worker(index);
    return state.workers[index].is_usable && worker.can_fit(demand) && !may_be_late(state, worker);
  });
}

}  // namespace

bool is_too_slow_for_part(PolicyState& state, const JobState& job, TaskIndex task, const WorkerEntry& worker) {
  return may_be_late(state, worker) && is_late(state, worker, measure_part(state, job, task, worker)) &&
         fits_faster_worker(state, job.job.get_demand(task));
}

void release_slow_worker(PolicyState& state, const WorkerEntry& worker) {
  const WorkerState& entry = state.workers[worker.index];
  if (entry.queues.empty()) return;
  const auto& [key, queue] = *entry.queues.begin();
  JobState& job = *state.find_job(std::get<1>(key));
  const TaskIndex last_task = job.model.get_task(*(queue.fetching.empty() ? queue.runnable : queue.fetching).rbegin());
  if (!is_too_slow_for_part(state, job, last_task, worker)) return;
  const double slowdown = state.cluster.get_slowdown(worker.index);
  const double seconds_per_byte = std::max(1 / state.cluster.get_link_rate(worker.index),
                                           slowdown * state.cluster.get_cpu_seconds_per_byte() / worker.cpus);
  for (const TaskIndex task : job.get_part_tasks(last_task)) {
    if (job.tasks[task].home != worker.index || job.job.get_row(task).state != TaskState::kPending) continue;
    double saved_seconds = slowdown * job.model.get_cpu_seconds(task) / worker.cpus;
    for (const ObjectIndex input : job.job.get_inputs(task)) {
      const Object& object = job.job.objects[input];
      const bool is_here = object.holders.empty() ? job.tasks[job.job.graph->get_producer(input)].home == worker.index
                                                  : worker.has_present_replica(job.job.get_key(input));
      if (!is_here || object.present_count <= 1)
        saved_seconds += (is_here ? -2 : 1) * seconds_per_byte * job.model.estimate_size(input);
    }
    if (saved_seconds > 0 && fits_faster_worker(state, job.job.get_demand(task))) move_task(state, job, task, kNone);
  }
}

}  // namespace handoff::policy
