#include "scheduler/dispatch.h"

#include "scheduler/attempts.h"
#include "scheduler/directory.h"
#include "scheduler/disk.h"
#include "scheduler/groups.h"
#include "scheduler/parts.h"
#include "scheduler/queues.h"
#include "scheduler/recovery.h"
#include "scheduler/root_admission.h"
#include "scheduler/stragglers.h"
#include "scheduler/work_budget.h"

namespace handoff {
namespace {

// Attempts beyond the CPUs that may wait for their inputs.
constexpr uint32_t kExtraFetchingCount = 3;

enum class Step : uint8_t { kProgress, kNoTask, kWindowFull, kBlocked };

// Queued attempts hide the time from an exit to the next assignment: a sync, a journal commit and a round trip.
uint32_t get_lookahead_slots(const WorkerEntry& worker) {
  constexpr double kHiddenSeconds = 0.04;
  constexpr double kLongTaskSeconds = 2;
  constexpr double kMaxTasksPerSlot = 12;
  if (!worker.mean_run_seconds || *worker.mean_run_seconds > kLongTaskSeconds) return 0;
  const double tasks_per_slot = std::min(kHiddenSeconds / std::max(*worker.mean_run_seconds, 1e-6), kMaxTasksPerSlot);
  return static_cast<uint32_t>(worker.cpus * tasks_per_slot) + 1;
}

bool can_fetch_more(const WorkerEntry& worker) {
  return worker.fetching_slots < worker.cpus + get_lookahead_slots(worker) / 2 ||
         worker.fetching_count <= kExtraFetchingCount;
}

// Returns the head of `queue` if the worker may fetch more, or else a task near the head whose inputs are local, or
// kNone.
TaskIndex pick_task(const Job& job, const RankQueue& queue, const WorkerEntry& worker) {
  constexpr int kMaxCandidateCount = 4;
  for (const uint32_t rank : queue | std::views::take(kMaxCandidateCount)) {
    const TaskIndex task = job.plan->task_order[rank];
    if (can_fetch_more(worker) || has_all_inputs(job, task, worker)) return task;
  }
  return kNone;
}

uint32_t count_job_slots(const Job& job, const WorkerEntry& worker) {
  uint32_t slot_count = 0;
  for (const auto& [key, attempt] : worker.attempts)
    slot_count += get_job_id(key) == job.get_id() ? attempt.slot_count : 0;
  return slot_count;
}

// Whether `task` stays out of the lookahead until a task of its class has shown its output sizes.
bool should_wait_for_sizes(const Job& job, TaskIndex task, const WorkerEntry& worker) {
  if (estimate_disk_bytes(job, task) || count_job_slots(job, worker) < worker.cpus) return false;
  // The plan may change, and roots that ran ahead would pin their outputs.
  if (job.tasks[task].lane == Lane::kRoot) return true;
  // The reservation is a large guess, for which downloaded inputs of later tasks would be evicted.
  return get_input_disk_bytes(job, task, worker) + get_output_disk_bytes(job, task, worker) > worker.get_free_bytes();
}

// A queued attempt that needs several slots cannot start while `job` overtakes it, yet it fills the worker's window.
// Requires that State::live_jobs is sorted.
void retract_overtaken_attempts(State& state, const Job& job, WorkerEntry& worker) {
  const auto has_lower_priority = [&](const Job& other) {
    return other.graph->get_priority() < job.graph->get_priority();
  };
  if (worker.runnable_slots <= worker.cpus || !has_lower_priority(*state.live_jobs.back())) return;
  for (const auto& [key, attempt] : worker.attempts) {
    if (attempt.slot_count > 1 && has_lower_priority(state.get_job(key))) retract_attempt(state, worker, key);
  }
}

// Assigns `task`, or moves it to a queue where it belongs.
Step place_task(State& state, Job& job, TaskIndex task, WorkerEntry& worker) {
  state.metrics.lookup_count += job.graph->get_inputs(task).size() + job.graph->get_output_count(task) / 2;
  if (close_if_unneeded(state, job, task)) return Step::kProgress;
  const uint32_t array = job.graph->get_settings(task).array;
  const uint32_t max_concurrent = job.graph->get_array(array).max_concurrent;
  if (max_concurrent != 0 && job.arrays[array].running_count >= max_concurrent) {
    move_task(state, job, task, kThrottledQueue);
  } else if (has_unreachable_input(state, job, task, worker)) {
    move_task(state, job, task, kUnreachableQueue);
  } else if (!is_eligible(state, job, task, worker)) {
    move_to_eligible_worker(state, job, task);
  } else if (should_wait_for_sizes(job, task, worker)) {
    return Step::kWindowFull;
  } else if (try_assign_task(state, job, task, worker)) {
    retract_overtaken_attempts(state, job, worker);
  } else {
    return Step::kBlocked;
  }
  return Step::kProgress;
}

uint32_t get_head_group(const Job& job, const RankQueue& queue) {
  return queue.empty() ? kNone : job.plan->task_groups[job.plan->task_order[*queue.begin()]];
}

// Consumers go first because they free disk space. Then comes the oldest of the worker's roots, the unclaimed parts
// and the shared tasks.
Step step_job(State& state, Job& job, WorkerEntry& worker) {
  auto& [local, remote, roots] = get_ready_queue(job, worker.index).lanes;
  // Local consumers do not wait behind downloads, except that one download is kept going to overlap with them.
  const bool is_remote_first =
      local.empty() || (worker.fetching_count == 0 && !remote.empty() && *remote.begin() < *local.begin());
  Step step = Step::kNoTask;
  for (const RankQueue* lane : is_remote_first ? std::array{&remote, &local} : std::array{&local, &remote}) {
    const TaskIndex task = pick_task(job, *lane, worker);
    if (task == kNone) continue;
    step = place_task(state, job, task, worker);
    if (step == Step::kProgress) break;
  }
  if (step != Step::kNoTask) return step;
  // A worker that is merely looking ahead leaves shared work to the starving ones, and does not delay a critical path.
  const bool may_share =
      local.empty() && remote.empty() && can_fetch_more(worker) && !state.is_straggler(worker) &&
      (worker.runnable_slots < worker.cpus || (state.starving_workers.empty() && worker.critical_count == 0));
  const RankQueue& shared = job.placement.shared_queue;
  const bool prefers_shared = may_share && !shared.empty() && (roots.empty() || *shared.begin() < *roots.begin());
  if (may_share) {
    const uint32_t group_limit = get_head_group(job, prefers_shared ? shared : roots);
    if (group_limit == kNone || prefers_shared) open_groups(state, job);
    if (claim_next_part(state, job, worker, group_limit)) return Step::kProgress;
  }
  TaskIndex task = pick_task(job, prefers_shared ? shared : roots, worker);
  if (task == kNone) return Step::kNoTask;
  if (must_defer_root(state, job, task, worker.index)) task = find_leading_task(state, job, roots, worker.index);
  if (task == kNone) task = find_leading_task(state, job, shared, worker.index);
  // Not kBlocked: that would scatter the deferred roots, and a starving worker can take tasks of the leading group.
  return task == kNone ? Step::kNoTask : place_task(state, job, task, worker);
}

// Higher priority goes first, and then the job that has fewer CPUs, so a small job never waits behind a large one.
void sort_jobs(State& state) {
  const auto get_order = [](const Job* job) {
    return std::tuple(-int64_t{job->graph->get_priority()}, job->assigned_cpus, job->get_id());
  };
  if (!std::ranges::is_sorted(state.live_jobs, {}, get_order)) std::ranges::sort(state.live_jobs, {}, get_order);
}

// Takes one step for `worker`, and requests another dispatch if it made progress.
void step_worker(State& state, WorkerEntry& worker) {
  constexpr uint64_t kLookupsPerStep = 2;
  state.metrics.lookup_count += kLookupsPerStep;
  Step result = Step::kNoTask;
  const bool is_usable = worker.accepts_work() && state.is_responsive(worker);
  if (is_usable && worker.runnable_slots < worker.cpus + get_lookahead_slots(worker)) {
    sort_jobs(state);
    int32_t min_priority = std::numeric_limits<int32_t>::min();
    for (Job* job : state.live_jobs) {
      if (job->graph->get_priority() < min_priority) break;
      const Step step = job->ready_task_count == 0 && job->placement.unclaimed_parts.empty()
                            ? Step::kNoTask
                            : step_job(state, *job, worker);
      if (step != Step::kNoTask) result = step;
      // That job keeps the CPUs busy, and its next task must not queue behind those of a lower priority.
      if (step == Step::kWindowFull) min_priority = job->graph->get_priority();
      if (step == Step::kProgress) break;
    }
  }
  if (result == Step::kProgress) state.request_dispatch(worker);
  if (!worker.transfers.early_queue.empty()) state.request_transfers(worker);
  if (result != Step::kBlocked) worker.disk_blocked_at = 0;
  if (result == Step::kBlocked && worker.disk_blocked_at == 0) worker.disk_blocked_at = state.now;
  if (is_usable && result == Step::kNoTask && worker.runnable_slots < worker.cpus && can_fetch_more(worker)) {
    state.starving_workers.insert(worker.index);
  } else {
    state.starving_workers.erase(worker.index);
  }
}

bool has_shared_work(const State& state) {
  return std::ranges::any_of(state.live_jobs, [](const Job* job) {
    const JobPlacement& placement = job->placement;
    return !placement.shared_queue.empty() || !placement.unclaimed_parts.empty() || !placement.queued_groups.empty();
  });
}

// Once `budget` is spent, the remaining workers wait on the worklist.
void step_starving_workers(State& state, const WorkBudget& budget) {
  for (auto next = state.starving_workers.begin(); next != state.starving_workers.end() && has_shared_work(state);) {
    WorkerEntry& worker = state.get_worker(*next);
    budget.is_spent() ? state.request_dispatch(worker) : step_worker(state, worker);
    next = state.starving_workers.upper_bound(worker.index);
  }
}

}  // namespace

void dispatch_tasks(State& state) {
  if (are_reconnects_expected(state)) return;
  auto& list = state.worklists.dispatch_workers;
  for (const WorkBudget budget(state, WorkBudget::kDispatch); !budget.is_spent();) {
    if (std::exchange(state.has_new_shared_work, false)) step_starving_workers(state, budget);
    if (list.empty()) break;
    // One step per worker and round spreads scarce tasks evenly.
    for (size_t count = list.size(); count > 0 && !budget.is_spent(); --count) {
      WorkerEntry& worker = state.get_worker(list.front());
      list.pop_front();
      worker.is_dirty = false;
      step_worker(state, worker);
    }
  }
}

}  // namespace handoff
