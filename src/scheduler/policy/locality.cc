#include "scheduler/policy/locality.h"

#include "plan/placement_problem.h"
#include "scheduler/core/attempts.h"
#include "scheduler/policy/fetch_requests.h"
#include "scheduler/policy/parts.h"
#include "scheduler/policy/preloads.h"
#include "scheduler/policy/queues.h"
#include "scheduler/policy/space.h"

namespace handoff::policy {
namespace {

// Returns a worker on which the task would download far less than at its home, or kNone. An input counts with the
// task's share of it. One that other tasks read too draws the task away only if its producer has left their part;
// otherwise the part's worker downloads it anyway.
WorkerIndex find_better_home(PolicyState& state, const JobState& job, TaskIndex task) {
  constexpr double kMaxRemainingShare = 0.7;
  constexpr size_t kMaxHolderCount = 3;
  const WorkerIndex home = state.get_home(job, task);
  absl::flat_hash_map<WorkerIndex, double> local_bytes;
  double total_bytes = 0;
  double home_bytes = 0;
  state.commands.count_lookups(2 * job.job.get_inputs(task).size());
  preload_inputs(state, job, task, home);
  for (const ObjectIndex input : job.job.get_inputs(task)) {
    const Object& object = job.job.objects[input];
    const TaskIndex producer = job.job.graph->get_producer(input);
    const TaskPlacement& origin = job.tasks[producer];
    if (object.holders.empty() && object.is_available) continue;  // Only a stored copy exists.
    const std::span<const WorkerIndex> holders =
        object.holders.empty() ? std::span(&origin.home, 1) : std::span(object.holders);
    const auto get_local_share = [&](WorkerIndex worker) -> double {
      if (holders.size() == 1 || worker == kNone) return worker != kNone && holders[0] == worker;
      const Key key = job.job.get_key(input);
      const Download* download = state.core.get_worker(worker).find_download(key);
      if (download == nullptr) return state.core.get_worker(worker).replicas.contains(key);
      return static_cast<double>(download->received_bytes + 1) / static_cast<double>(job.job.get_size(input) + 1);
    };
    const double bytes = job.model.estimate_size(input) / std::max(object.reference_count, 1U);
    total_bytes += bytes;
    home_bytes += bytes * get_local_share(home);
    if (object.reference_count > 1 && !job.may_follow(task, producer)) continue;
    for (const WorkerIndex holder : holders | std::views::take(kMaxHolderCount)) {
      if (holder != home && holder != kNone) local_bytes[holder] += bytes * get_local_share(holder);
    }
  }
  std::pair<double, WorkerIndex> best = {kMaxRemainingShare * (total_bytes - home_bytes), 0};
  WorkerIndex best_worker = kNone;
  for (const auto& [worker, bytes] : local_bytes) {
    const std::pair order(std::max(0.0, total_bytes - bytes), worker);
    if (order >= best || !state.workers[worker].is_usable ||
        !state.core.get_worker(worker).can_fit(job.job.get_demand(task)))
      continue;
    best = order;
    best_worker = worker;
  }
  return best_worker;
}

void revise_home(PolicyState& state, JobState& job, TaskIndex task) {
  const WorkerIndex worker = job.tasks[task].is_planned ? kNone : find_better_home(state, job, task);
  if (worker == kNone) return;
  job.tasks[task].has_left_part = true;
  move_task(state, job, task, worker);
}

// A ready task starts at its home before a plan can move it. So it moves at once if an idle worker saves far more run
// time than the transfers of its inputs and outputs take.
void move_to_faster_worker(PolicyState& state, JobState& job, TaskIndex task) {
  constexpr double kMinSlowdownDifference = 0.03;
  constexpr double kMinGainFactor = 6;
  constexpr size_t kMaxWorkerCount = 8;
  const Demand demand = job.job.get_demand(task);
  const double max_slowdown = state.cluster.get_slowdown(job.tasks[task].home) - kMinSlowdownDifference;
  std::pair<double, WorkerIndex> best = {max_slowdown, kNone};
  for (const IdleOrder& order : state.idle_workers | std::views::take(kMaxWorkerCount)) {
    const WorkerIndex index = std::get<2>(order);
    const WorkerEntry& worker = state.core.get_worker(index);
    if (state.workers[index].is_usable && is_unconstrained_worker(worker) && worker.can_fit(demand) &&
        worker.used_slots + state.workers[index].queued_slots + worker.count_slots(demand) <= worker.cpus)
      best = std::min(best, {state.cluster.get_slowdown(index), index});
  }
  if (best.second == kNone) return;
  const WorkerEntry& worker = state.core.get_worker(best.second);
  double bytes = job.model.estimate_output_bytes(task);
  double overhead_bytes = 0;
  state.commands.count_lookups(job.job.get_inputs(task).size());
  for (const ObjectIndex input : job.job.get_inputs(task)) {
    if (worker.has_present_replica(job.job.get_key(input))) continue;
    bytes += static_cast<double>(job.job.get_size(input));
    overhead_bytes += kTransferOverheadBytes;
  }
  const double gain_seconds = (max_slowdown - best.first) * job.model.get_run_seconds(task);
  if (gain_seconds <= kMinGainFactor * (bytes + overhead_bytes) / state.cluster.get_pair_rate() ||
      bytes > get_usable_bytes(state, worker))
    return;
  job.tasks[task].has_left_part = true;
  move_task(state, job, task, worker.index);
}

WorkerIndex choose_retry_worker(PolicyState& state, const JobState& job, TaskIndex task) {
  const uint64_t needed_bytes = count_input_bytes(job.job, task) + job.job.get_row(task).min_disk_bytes;
  std::optional<std::tuple<bool, bool, bool, double, WorkerIndex>> best;
  for (const WorkerIndex index : state.core.get_live_workers()) {
    const WorkerEntry& worker = state.core.get_worker(index);
    if (!state.workers[index].is_usable || !worker.can_fit(job.job.get_demand(task))) continue;
    const std::tuple order(needed_bytes > worker.capacity_bytes, is_avoided(job.job, task, worker),
                           index == job.job.tasks[task].failed_worker,
                           static_cast<double>(worker.used_slots + state.workers[index].queued_slots) / worker.cpus,
                           index);
    if (!best || order < *best) best = order;
  }
  state.commands.count_lookups(state.core.get_live_workers().size());
  return best ? std::get<4>(*best) : kNone;
}

}  // namespace

void claim_for_holder(PolicyState& state, JobState& job, ObjectIndex object) {
  constexpr double kMinTransferShare = 0.02;
  const std::span<const TaskIndex> consumers = job.job.graph->get_consumers(object);
  const TaskIndex task = consumers.front();
  const auto& groups = job.job.plan->task_groups;
  const WorkerEntry& holder = state.core.get_worker(job.job.objects[object].holders.front());
  if (state.get_home(job, task) != kNone || job.job.get_row(task).state != TaskState::kPending ||
      groups[task] != groups[consumers.back()] || !state.workers[holder.index].is_usable ||
      !holder.can_fit(job.job.get_demand(task)) || !is_small_group(state, job, task)) {
    return;
  }
  const auto bytes = static_cast<double>(job.job.get_size(object) * job.job.get_inputs(task).size());
  if (bytes / state.cluster.get_typical_link_rate() < kMinTransferShare * job.model.get_cpu_seconds(task) / holder.cpus)
    return;
  claim_part(state, job, task, holder, std::numeric_limits<double>::infinity());
}

void handle_available_object(PolicyState& state, JobState& job, ObjectIndex object) {
  const std::span<const TaskIndex> consumers = job.job.graph->get_consumers(object);
  if (consumers.empty() || !job.job.can_prefetch(object)) return;
  const auto& holders = job.job.objects[object].holders;
  const WorkerIndex holder = holders.empty() ? kNone : holders.front();
  if (holder != kNone && job.accepts_claims) claim_for_holder(state, job, object);
  for (const TaskIndex task : consumers) {
    TaskPlacement& entry = job.tasks[task];
    const auto needs_prefetch = [&] {
      return entry.home != holder && state.get_home(job, task) != kNone &&
             !state.core.get_worker(entry.home).has_present_replica(job.job.get_key(object));
    };
    if (job.job.tasks[task].is_ready || job.job.get_row(task).state != TaskState::kPending) continue;
    const bool may_be_skipped = job.job.tasks[task].may_be_skipped;
    if (std::exchange(entry.has_deferred_prefetches, may_be_skipped) || may_be_skipped) {
      if (state.get_home(job, task) != kNone) request_prefetches(state, job, task);
      continue;
    }
    if (!needs_prefetch()) continue;
    // At powers of four, so that the time stays near linear in the inputs.
    ++entry.prefetch_count;
    if (std::has_single_bit(entry.prefetch_count) && std::countr_zero(entry.prefetch_count) % 2 == 0)
      revise_home(state, job, task);
    if (needs_prefetch())
      request_fetch(state, job.job, object, entry.home, job.model.get_priority(task) + kPrefetchOffset, task);
  }
}

void place_task(PolicyState& state, JobState& job, TaskIndex task) {
  dequeue_task(state, job, task);
  if (job.job.tasks[task].failed_worker != kNone) {
    move_task(state, job, task, choose_retry_worker(state, job, task));
    job.tasks[task].has_left_part = true;
  } else if (state.get_home(job, task) != kNone) {
    revise_home(state, job, task);
    move_to_faster_worker(state, job, task);
  }
  enqueue_task(state, job, task);
}

bool is_avoided(const Job& job, TaskIndex task, const WorkerEntry& worker) {
  const WorkerIndex failed_worker = job.tasks[task].failed_worker;
  return failed_worker != kNone && (failed_worker == worker.index || worker.health.consecutive_failure_count > 0);
}

}  // namespace handoff::policy
