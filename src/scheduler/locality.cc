#include "scheduler/locality.h"

#include "scheduler/queues.h"

namespace handoff {
namespace {

// With more inputs, single sizes average out and the plan holds.
constexpr size_t kMaxUnevenInputCount = 4;

// Returns the input bytes that `worker` has yet to receive.
double count_unreceived_bytes(const Job& job, TaskIndex task, const WorkerEntry& worker) {
  uint64_t bytes = 0;
  for (const ObjectIndex input : job.graph->get_inputs(task)) {
    const Key key = make_key(job.get_id(), input);
    if (job.is_hot(input) || worker.has_present_replica(key)) continue;
    const auto download = worker.transfers.downloads.find(key);
    bytes += job.get_size(input) - (download == worker.transfers.downloads.end() ? 0 : download->second.received_bytes);
  }
  return static_cast<double>(bytes);
}

// Ignores the speed of `worker`, which looks low exactly after it has written a large object.
double estimate_start_seconds(const State& state, Job& job, TaskIndex task, const WorkerEntry& worker) {
  const size_t ahead_count = worker.attempts.size() + get_ready_queue(job, worker.index).size();
  return worker.mean_run_seconds.value_or(0) * static_cast<double>(ahead_count) / worker.cpus +
         count_unreceived_bytes(job, task, worker) / state.link_bytes_per_second;
}

}  // namespace

InputLocality find_best_locality(const State& state, const Job& job, std::span<const TaskIndex> tasks) {
  InputLocality best;
  absl::flat_hash_map<WorkerIndex, uint64_t> local_bytes;
  for (const TaskIndex task : tasks) {
    for (const ObjectIndex input : job.graph->get_inputs(task)) {
      if (job.is_hot(input) || job.objects[input].holders.empty()) continue;
      const uint64_t weight = job.get_size(input) + 1;
      best.total_bytes += weight;
      for (const WorkerIndex holder : job.objects[input].holders) {
        if (!state.get_worker(holder).accepts_work()) continue;
        const uint64_t sum = local_bytes[holder] += weight;
        if (sum > best.local_bytes) std::tie(best.worker, best.local_bytes) = std::pair(holder, sum);
      }
    }
  }
  return best;
}

WorkerIndex find_faster_holder(const State& state, Job& job, TaskIndex task, const WorkerEntry& planned_worker) {
  if (job.graph->get_inputs(task).size() > kMaxUnevenInputCount ||
      count_unreceived_bytes(job, task, planned_worker) == 0) {
    return kNone;
  }
  WorkerIndex best = kNone;
  double best_seconds = estimate_start_seconds(state, job, task, planned_worker);
  // The outputs may have to return to a consumer that stays with its many other inputs.
  for (const ObjectIndex output : job.get_outputs(task)) {
    const bool must_return = std::ranges::any_of(job.graph->get_consumers(output), [&](TaskIndex consumer) {
      return job.graph->get_inputs(consumer).size() > kMaxUnevenInputCount &&
             get_planned_worker(job, consumer) == planned_worker.index;
    });
    if (must_return) best_seconds -= estimate_object_bytes(job, task) / state.link_bytes_per_second;
  }
  for (const ObjectIndex input : job.graph->get_inputs(task)) {
    if (job.is_hot(input)) continue;
    for (const WorkerIndex index : job.objects[input].holders | std::views::take(2)) {
      const WorkerEntry& holder = state.get_worker(index);
      if (&holder == &planned_worker || state.is_straggler(holder) || !is_eligible(state, job, task, holder)) continue;
      if (count_unreceived_bytes(job, task, holder) >= count_unreceived_bytes(job, task, planned_worker)) continue;
      const double seconds = estimate_start_seconds(state, job, task, holder);
      if (seconds < best_seconds) std::tie(best, best_seconds) = std::pair(index, seconds);
    }
  }
  return best;
}

bool is_dominant_input(const State& state, const Job& job, ObjectIndex input, TaskIndex consumer,
                       const WorkerEntry& planned_worker) {
  const auto inputs = job.graph->get_inputs(consumer);
  if (inputs.size() > kMaxUnevenInputCount || job.is_hot(input) || job.tasks[consumer].is_ready) return false;
  auto excess_bytes = static_cast<double>(job.get_size(input));
  for (const ObjectIndex other : inputs) {
    if (other == input || job.is_hot(other)) continue;
    if (planned_worker.replicas.contains(make_key(job.get_id(), other)))
      excess_bytes -= static_cast<double>(job.get_size(other));
  }
  // A transfer that is short beside the run time is not worth a change of the plan.
  constexpr double kNegligibleRunShare = 0.1;
  const double negligible_seconds = kNegligibleRunShare * estimate_run_seconds(job, consumer).value_or(0);
  return excess_bytes > (job.tasks[consumer].is_displaced ? 0 : negligible_seconds * state.link_bytes_per_second);
}

}  // namespace handoff
