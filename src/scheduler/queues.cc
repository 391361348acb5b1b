#include "scheduler/queues.h"

#include "scheduler/directory.h"
#include "scheduler/locality.h"

namespace handoff {
namespace {

// Tasks that were on this many lost workers are kept apart, so that only the cause loses more.
constexpr uint32_t kIsolationLossCount = 2;

RankQueue& get_rank_queue(Job& job, TaskIndex task, uint32_t queue) {
  if (queue == kSharedQueue) return job.placement.shared_queue;
  if (queue == kUnreachableQueue) return job.placement.unreachable_queue;
  if (queue == kUnfitQueue) return job.placement.unfit_queue;
  if (queue == kThrottledQueue) return job.arrays[job.graph->get_settings(task).array].throttled;
  return get_ready_queue(job, queue).get_lane(job.tasks[task].lane);
}

bool is_avoided(const State& state, const Job& job, TaskIndex task, const WorkerEntry& worker) {
  const TaskRow& row = job.ledger.tasks[task];
  if (row.failure_count > 0) {
    // Several workers may be broken alike, so a retry also avoids those on which other tasks keep failing.
    const bool is_last_retry = row.failure_count == job.graph->get_settings(task).retries;
    if (worker.consecutive_failure_count > (is_last_retry ? 0 : 1)) return true;
    if (is_last_retry && job.tasks[task].failed_worker == worker.index) return true;
  }
  return row.loss_count >= kIsolationLossCount && std::ranges::any_of(worker.attempts | std::views::keys, [&](Key key) {
           return state.get_job(key).ledger.tasks[get_index(key)].loss_count >= kIsolationLossCount;
         });
}

void queue_by_locality(State& state, Job& job, TaskIndex task) {
  const WorkerIndex best = find_best_locality(state, job, {&task, 1}).worker;
  const bool is_local = best != kNone && is_eligible(state, job, task, state.get_worker(best));
  if (is_local) job.tasks[task].preferred_worker = best;
  move_task(state, job, task, is_local ? best : kSharedQueue);
}

}  // namespace

bool is_usable(const Job& job, TaskIndex task, const WorkerEntry& worker) {
  return worker.accepts_work() && worker.can_fit(job.graph->get_settings(task));
}

WorkerIndex get_planned_worker(const Job& job, TaskIndex task) {
  const Task& entry = job.tasks[task];
  if (entry.preferred_worker != kNone) return entry.preferred_worker;
  return entry.part == kNone ? kNone : job.placement.parts[entry.part].worker;
}

ReadyQueue& get_ready_queue(Job& job, WorkerIndex worker) {
  auto& queues = job.placement.worker_queues;
  if (worker >= queues.size()) queues.resize(worker + 1);
  return queues[worker];
}

bool is_eligible(const State& state, const Job& job, TaskIndex task, const WorkerEntry& worker) {
  if (!is_usable(job, task, worker)) return false;
  return !is_avoided(state, job, task, worker) || std::ranges::none_of(state.live_workers, [&](WorkerIndex index) {
    const WorkerEntry& other = state.get_worker(index);
    return is_usable(job, task, other) && !is_avoided(state, job, task, other);
  });
}

void queue_task(State& state, Job& job, TaskIndex task) {
  JobPlacement& placement = job.placement;
  Task& entry = job.tasks[task];
  if (entry.preferred_worker != kNone && !state.get_worker(entry.preferred_worker).accepts_work()) {
    entry.preferred_worker = kNone;
  }
  const WorkerIndex planned_worker = get_planned_worker(job, task);
  const uint32_t group = job.plan->task_groups[task];
  if (planned_worker != kNone) {
    if (entry.is_displaced && entry.preferred_worker == kNone) {
      const InputLocality best = find_best_locality(state, job, {&task, 1});
      if (3 * best.local_bytes > 2 * best.total_bytes) return queue_by_locality(state, job, task);
    }
    if (entry.preferred_worker == kNone)
      entry.preferred_worker = find_faster_holder(state, job, task, state.get_worker(planned_worker));
    move_task(state, job, task, get_planned_worker(job, task));
  } else if (entry.part != kNone) {
    placement.parts[entry.part].has_ready_task = true;
    placement.unclaimed_parts.emplace(group, entry.part);
    state.has_new_shared_work = true;
  } else if (!state.options.use_partitioning || placement.group_states[group] >= GroupState::kOpen ||
             job.plan->get_group_tasks(group).size() == 1) {
    queue_by_locality(state, job, task);
  } else if (placement.group_states[group] == GroupState::kClosed) {
    placement.group_states[group] = GroupState::kQueued;
    placement.queued_groups.insert(group);
    state.has_new_shared_work = true;
  }
}

void unqueue_task(Job& job, TaskIndex task) {
  const uint32_t queue = std::exchange(job.tasks[task].queue, kNone);
  if (queue != kNone) get_rank_queue(job, task, queue).erase(job.plan->task_ranks[task]);
}

void move_task(State& state, Job& job, TaskIndex task, uint32_t queue) {
  ++state.metrics.lookup_count;
  unqueue_task(job, task);
  Task& entry = job.tasks[task];
  entry.queue = queue;
  if (entry.is_root) {
    entry.lane = Lane::kRoot;
  } else {
    const bool is_local = queue < state.workers.size() && has_all_inputs(job, task, state.get_worker(queue));
    entry.lane = is_local ? Lane::kLocal : Lane::kRemote;
  }
  get_rank_queue(job, task, queue).insert(job.plan->task_ranks[task]);
  if (queue == kSharedQueue) state.has_new_shared_work = true;
  if (queue < state.workers.size()) state.request_dispatch(state.get_worker(queue));
}

void move_to_eligible_worker(State& state, Job& job, TaskIndex task) {
  uint32_t best = kUnfitQueue;
  std::pair<bool, double> best_cost;
  for (const WorkerIndex index : state.live_workers) {
    const WorkerEntry& worker = state.get_worker(index);
    if (!is_usable(job, task, worker)) continue;
    const size_t task_count = get_ready_queue(job, index).size() + worker.attempts.size();
    const std::pair cost = {is_avoided(state, job, task, worker), static_cast<double>(task_count) / worker.cpus};
    if (best == kUnfitQueue || cost < best_cost) std::tie(best, best_cost) = std::pair(index, cost);
  }
  move_task(state, job, task, best);
}

void requeue_tasks(State& state, Job& job, const RankQueue& queue) {
  for (const uint32_t rank : std::vector(queue.begin(), queue.end())) {
    unqueue_task(job, job.plan->task_order[rank]);
    queue_task(state, job, job.plan->task_order[rank]);
  }
}

void release_throttled_task(State& state, Job& job, uint32_t array) {
  const ArrayProgress& progress = job.arrays[array];
  if (progress.throttled.empty() || progress.running_count >= job.graph->get_array(array).max_concurrent) return;
  const TaskIndex task = job.plan->task_order[*progress.throttled.begin()];
  unqueue_task(job, task);
  queue_task(state, job, task);
}

void follow_producer(Job& job, TaskIndex task, const WorkerEntry& worker) {
  Task& entry = job.tasks[task];
  entry.preferred_worker = kNone;

  if (entry.part == kNone || get_planned_worker(job, task) == worker.index) return;
  for (const ObjectIndex output : job.get_outputs(task)) {
    if (job.is_hot(output)) continue;
    for (const TaskIndex consumer : job.graph->get_consumers(output)) job.tasks[consumer].is_displaced = true;
  }
}

void queue_early_transfer(State& state, Job& job, ObjectIndex object, TaskIndex consumer) {
  ++state.metrics.lookup_count;
  const WorkerIndex planned_worker = get_planned_worker(job, consumer);
  if (planned_worker == kNone || !state.options.use_early_transfers) return;
  if (job.ledger.tasks[consumer].state != TaskState::kPending) return;
  WorkerEntry& worker = state.get_worker(planned_worker);
  const Key key = make_key(job.get_id(), object);
  if (worker.replicas.contains(key) || is_dominant_input(state, job, object, consumer, worker)) return;
  worker.transfers.early_queue.emplace(job.plan->task_ranks[consumer], key);
  state.request_transfers(worker);
}

void send_to_planned_consumers(State& state, Job& job, ObjectIndex object) {
  for (const TaskIndex consumer : job.graph->get_consumers(object)) queue_early_transfer(state, job, object, consumer);
}

}  // namespace handoff
