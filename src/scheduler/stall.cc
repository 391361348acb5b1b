#include "scheduler/stall.h"

#include "base/units.h"
#include "scheduler/directory.h"
#include "scheduler/disk.h"
#include "scheduler/groups.h"
#include "scheduler/jobs.h"
#include "scheduler/parts.h"
#include "scheduler/persistence.h"
#include "scheduler/queues.h"
#include "scheduler/replication.h"
#include "scheduler/root_admission.h"
#include "scheduler/transfers.h"
#include "scheduler/uploads.h"

namespace handoff {
namespace {

// This many spills may happen without any task committing for the first time.
constexpr uint32_t kMaxSpillCount = 32;

constexpr size_t kMaxCandidateCount = 32;

bool is_cluster_idle(const State& state) {
  if (state.may_have_unprocessed_loss() || !state.worklists.unreferenced_objects.empty()) return false;
  if (std::ranges::any_of(state.live_jobs, [](const Job* job) { return job->placement.planning_part_count > 0; })) {
    return false;
  }
  return std::ranges::all_of(state.live_workers, [&](WorkerIndex index) {
    const WorkerEntry& worker = state.get_worker(index);
    return worker.attempts.empty() && worker.transfers.downloads.empty();
  });
}

// Returns the heads of the job's queues: consumers before roots, and then by rank.
std::vector<TaskIndex> list_blocked_tasks(const Job& job) {
  std::vector<std::pair<bool, uint32_t>> heads;
  const auto add_head = [&](const RankQueue& queue) {
    if (queue.empty()) return;
    heads.emplace_back(job.tasks[job.plan->task_order[*queue.begin()]].lane == Lane::kRoot, *queue.begin());
  };
  for (const ReadyQueue& queue : job.placement.worker_queues) std::ranges::for_each(queue.lanes, add_head);
  add_head(job.placement.shared_queue);
  std::ranges::sort(heads);
  std::vector<TaskIndex> tasks;
  for (const auto& [is_root, rank] : heads | std::views::take(kMaxCandidateCount)) {
    tasks.push_back(job.plan->task_order[rank]);
  }
  return tasks;
}

uint64_t count_input_bytes(const Job& job, TaskIndex task) {
  uint64_t bytes = get_sandbox_input_bytes(job, task);
  for (const ObjectIndex input : job.graph->get_inputs(task)) bytes += job.get_size(input);
  return bytes;
}

// Returns the workers whose whole disk could hold `task`, the one with the most space for it first.
std::vector<WorkerEntry*> list_possible_workers(const State& state, const Job& job, TaskIndex task) {
  const uint64_t min_bytes = count_input_bytes(job, task) + job.tasks[task].min_disk_bytes;
  std::vector<std::pair<int64_t, WorkerIndex>> shortfalls;
  for (const WorkerIndex index : state.live_workers) {
    const WorkerEntry& worker = state.get_worker(index);
    if (!is_usable(job, task, worker) || min_bytes > worker.capacity_bytes) {
      continue;
    }
    shortfalls.emplace_back(worker.used_bytes + get_input_disk_bytes(job, task, worker) - worker.capacity_bytes, index);
  }
  std::ranges::sort(shortfalls);
  std::vector<WorkerEntry*> workers;
  for (const auto& [shortfall, index] : shortfalls | std::views::take(kMaxCandidateCount)) {
    workers.push_back(&state.get_worker(index));
  }
  return workers;
}

// With `min_output_bytes`, the task gets whatever space is free, if that is at least so much.
bool force_task(State& state, Job& job, TaskIndex task, std::optional<uint64_t> min_output_bytes = std::nullopt) {
  const std::vector<Key> input_keys = list_input_keys(job, task);
  for (WorkerEntry* worker : list_possible_workers(state, job, task)) {
    const uint64_t input_bytes = get_input_disk_bytes(job, task, *worker);
    const uint64_t output_bytes = min_output_bytes ? *min_output_bytes : get_output_disk_bytes(job, task, *worker);
    if (!ensure_free_space(state, *worker, input_bytes + output_bytes, worker->capacity_bytes, input_keys)) continue;
    assign_with_reservation(state, job, task, *worker,
                            min_output_bytes ? worker->get_free_bytes() - input_bytes : output_bytes);
    return true;
  }
  return false;
}

// Gives `task` more space than it is known to need. A margin keeps the number of killed attempts small, and it shrinks
// to zero for a task that needs nearly a whole disk.
bool overcommit_task(State& state, Job& job, TaskIndex task) {
  const uint64_t min_bytes = job.tasks[task].min_disk_bytes;
  for (uint64_t margin_bytes = min_bytes / 8; margin_bytes > min_bytes / 512; margin_bytes /= 4) {
    if (force_task(state, job, task, min_bytes + margin_bytes)) return true;
  }
  return force_task(state, job, task, min_bytes);
}

// Copies replicas to other workers, which makes them spare on `worker`. Returns whether it started any copy.
bool spill_replicas(State& state, WorkerEntry& worker, std::span<const Key> kept_keys, uint64_t shortfall_bytes) {
  uint64_t spilled_bytes = 0;
  for (const Key key : worker.list_replicas()) {
    Job& job = state.get_job(key);
    const ObjectIndex object = get_index(key);
    if (spilled_bytes >= shortfall_bytes) break;
    if (std::ranges::binary_search(kept_keys, key) ||
        job.objects[object].holders.size() > get_min_copy_count(job, object)) {
      continue;
    }
    if (WorkerEntry* target = choose_copy_target(state, job, object, true)) {
      request_download(state, job, object, *target, false);
      spilled_bytes += job.get_size(object);
    }
  }
  return spilled_bytes > 0;
}

uint64_t get_shortfall_bytes(const Job& job, TaskIndex task, const WorkerEntry& worker, uint64_t output_bytes) {
  const uint64_t needed_bytes = get_input_disk_bytes(job, task, worker) + output_bytes;
  return needed_bytes - std::min(needed_bytes, worker.get_free_bytes());
}

bool spill_for_task(State& state, Job& job, TaskIndex task) {
  const std::vector<WorkerEntry*> workers = list_possible_workers(state, job, task);
  if (workers.empty() || job.spill_count >= kMaxSpillCount) return false;
  WorkerEntry& worker = *workers.front();
  const uint64_t shortfall_bytes = get_shortfall_bytes(job, task, worker, get_output_disk_bytes(job, task, worker));
  if (!spill_replicas(state, worker, list_input_keys(job, task), shortfall_bytes)) return false;
  ++job.spill_count;
  return true;
}

// A collector will free the space of these results.
bool has_collectable_results(const State& state) {
  return std::ranges::any_of(state.live_jobs, [](const Job* job) { return !job->collectable_results.empty(); });
}

// Requires a worker that accepts work.
void claim_on_emptiest_worker(State& state, Job& job, uint32_t part) {
  const WorkerIndex emptiest = std::ranges::max(state.live_workers, {}, [&](WorkerIndex index) {
    const WorkerEntry& worker = state.get_worker(index);
    return std::pair(worker.accepts_work(), worker.get_free_bytes());
  });
  claim_part(state, job, part, state.get_worker(emptiest));
}

bool force_claim(State& state, Job& job) {
  auto& unclaimed = job.placement.unclaimed_parts;
  if (unclaimed.empty()) return open_groups(state, job);
  const auto ready = std::ranges::find_if(
      unclaimed, [&](const auto& entry) { return job.placement.parts[entry.second].has_ready_task; });
  if (ready == unclaimed.end() && job.placement.queued_groups.empty()) return false;
  claim_on_emptiest_worker(state, job, (ready == unclaimed.end() ? unclaimed.begin() : ready)->second);
  return true;
}

// The roots of the leading group may wait behind deferred ones, or in a part that no worker has space to claim.
bool advance_leading_group(State& state, Job& job) {
  if (const uint32_t part = find_leading_part(job); part != kNone) {
    claim_on_emptiest_worker(state, job, part);
    return true;
  }
  const auto start_task = [&](const RankQueue& queue) {
    const TaskIndex task = find_leading_task(state, job, queue);
    return task != kNone && force_task(state, job, task);
  };
  return start_task(job.placement.shared_queue) ||
         std::ranges::any_of(job.placement.worker_queues, start_task,
                             [](ReadyQueue& queue) -> RankQueue& { return queue.get_lane(Lane::kRoot); });
}

// Returns the oldest of `tasks`.
TaskIndex find_oldest(const Job& job, std::span<const TaskIndex> tasks) {
  return std::ranges::min(tasks, {}, [&](TaskIndex task) { return job.plan->task_ranks[task]; });
}

bool start_fitting_task(State& state, Job& job) {
  const std::vector<TaskIndex> tasks = list_blocked_tasks(job);
  if (tasks.empty()) return force_claim(state, job);
  const TaskIndex oldest = find_oldest(job, tasks);
  const auto& unclaimed = job.placement.unclaimed_parts;
  if (!unclaimed.empty() && unclaimed.begin()->first <= job.plan->task_groups[oldest] && force_claim(state, job)) {
    return true;
  }
  // A later root would only fill the disks further.
  const bool is_deferred = must_defer_root(state, job, oldest);
  const auto start_task = [&](TaskIndex task) {
    return ((task == oldest && !is_deferred) || job.tasks[task].lane != Lane::kRoot) && force_task(state, job, task);
  };
  return std::ranges::any_of(tasks, start_task) || (is_deferred && advance_leading_group(state, job));
}

bool advance_job(State& state, Job& job, bool includes_deferred_roots) {
  if (start_fitting_task(state, job)) return true;
  std::vector<TaskIndex> tasks = list_blocked_tasks(job);
  if (!includes_deferred_roots) std::erase_if(tasks, [&](TaskIndex task) { return must_defer_root(state, job, task); });
  if (tasks.empty()) return false;
  const TaskIndex oldest = find_oldest(job, tasks);

  if (spill_for_task(state, job, oldest) || overcommit_task(state, job, oldest)) return true;
  if (has_collectable_results(state)) return false;
  const auto overcommit_consumer = [&](TaskIndex task) {
    return job.tasks[task].lane != Lane::kRoot && overcommit_task(state, job, task);
  };
  return std::ranges::any_of(tasks, overcommit_consumer) ||
         std::ranges::any_of(tasks, [&](TaskIndex task) { return overcommit_task(state, job, task); });
}

// Whether the next upload fits, and the submitter has yet to ask for it.
bool waits_for_submitter(State& state, Job& job) {
  const std::optional<ObjectIndex> upload = find_unplaced_upload(job);
  return upload && choose_copy_target(state, job, *upload, true) != nullptr;
}

// Returns why `job` can never go on, or nothing if it does not wait for disk space.
std::optional<std::string> describe_shortage(State& state, Job& job) {
  uint64_t capacity_bytes = 0;
  uint64_t largest_bytes = 0;
  uint64_t used_bytes = 0;
  for (const WorkerIndex index : state.live_workers) {
    const WorkerEntry& worker = state.get_worker(index);
    capacity_bytes += worker.capacity_bytes;
    largest_bytes = std::max(largest_bytes, worker.capacity_bytes);
    used_bytes += worker.used_bytes;
  }
  std::string need;
  if (const std::vector<TaskIndex> tasks = list_blocked_tasks(job); !tasks.empty()) {
    const TaskIndex task = find_oldest(job, tasks);
    // A task that lacks CPUs or memory waits for a larger worker.
    const auto can_fit = [&](WorkerIndex index) { return is_usable(job, task, state.get_worker(index)); };
    if (std::ranges::none_of(state.live_workers, can_fit)) return std::nullopt;
    need =
        fmt::format("task {} needs {} for its inputs and more than {} for its outputs", job.graph->get_task_name(task),
                    format_size(count_input_bytes(job, task)), format_size(job.tasks[task].min_disk_bytes));
  } else if (!job.saving_tasks.empty() && !waits_for_submitter(state, job)) {
    need = fmt::format("the outputs of {} cannot be remade and need two copies",
                       job.graph->get_task_name(*job.saving_tasks.begin()));
  } else {
    return std::nullopt;
  }
  return fmt::format(
      "the job does not fit on the workers' disks: {}; {} workers hold {} that is still needed, with "
      "disk limits of {} in all and {} at most. Raise --disk-limit or add workers",
      need, state.live_workers.size(), format_size(used_bytes), format_size(capacity_bytes),
      format_size(largest_bytes));
}

// Returns how long a stall must last to be final, or nothing while a worker may still come back.
std::optional<TimeUs> get_stall_timeout(const State& state) {
  if (std::ranges::none_of(state.live_workers,
                           [&](WorkerIndex index) { return state.get_worker(index).accepts_work(); })) {
    return std::nullopt;
  }
  TimeUs timeout_us = state.options.lease_us / 2;
  for (const WorkerIndex index : state.live_workers) {
    const WorkerEntry& worker = state.get_worker(index);
    if (std::max(worker.suspended_until, worker.unreachable_until) > state.now + 4 * state.options.lease_us) {
      // The other workers do not wait out a long exclusion, but no job fails during it.
      timeout_us = std::numeric_limits<TimeUs>::max();
      continue;
    }
    if (!worker.can_serve() || worker.suspended_until != 0 || !state.is_responsive(worker)) return std::nullopt;
    // Something else fills its file system, which may pass.
    if (worker.capacity_bytes < worker.configured_capacity_bytes)
      timeout_us = std::max(timeout_us, 30 * state.options.lease_us);
  }
  return timeout_us;
}

}  // namespace

void advance_stalled_jobs(State& state) {
  const auto has_ready_task = [](const Job* job) { return job->ready_task_count > 0; };
  if (!state.worklists.dispatch_workers.empty() || std::ranges::none_of(state.live_jobs, has_ready_task)) return;
  if (!is_cluster_idle(state) || !get_stall_timeout(state)) return;
  for (Job* job : state.live_jobs) {
    if (has_ready_task(job) && start_fitting_task(state, *job)) return;
  }
}

void resolve_stall(State& state) {
  const auto advance_any_job = [&](bool includes_deferred_roots) {
    return std::ranges::any_of(state.live_jobs, [&](Job* job) {
      return job->ready_task_count > 0 && advance_job(state, *job, includes_deferred_roots);
    });
  };
  const std::optional<TimeUs> timeout_us = is_cluster_idle(state) ? get_stall_timeout(state) : std::nullopt;
  if (!timeout_us || advance_any_job(false) || advance_any_job(true) || has_collectable_results(state)) {
    state.stalled_since = 0;
    return;
  }
  for (Job* job : state.live_jobs | std::views::reverse) {
    const std::optional<std::string> shortage = describe_shortage(state, *job);
    if (!shortage) continue;
    if (state.stalled_since == 0) state.stalled_since = state.now;
    if (state.now - state.stalled_since < *timeout_us) return;
    add_job_error(state, *job, *shortage);
    end_job(state, *job, "failed");
    break;
  }
  state.stalled_since = 0;
}

}  // namespace handoff
