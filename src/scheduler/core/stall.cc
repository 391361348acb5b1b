#include "scheduler/core/stall.h"

#include "base/units.h"
#include "scheduler/core/admission.h"
#include "scheduler/core/attempts.h"
#include "scheduler/core/booking.h"
#include "scheduler/core/jobs.h"
#include "scheduler/core/journal.h"
#include "scheduler/core/mirroring.h"
#include "scheduler/core/replicas.h"
#include "scheduler/core/retention.h"

namespace handoff {
namespace {

// The policy may be about to act, as after a retraction.
constexpr TimeUs kPolicyDelayUs = 40 * kMillisecond;
// These bound the search beyond the first open task of the first job, which is the one that admission guarantees.
constexpr size_t kMaxJobCount = 8;
constexpr size_t kMaxTaskCount = 8;
constexpr size_t kMaxWorkerCount = 4;

bool is_cluster_idle(const State& state) {
  return state.activity_count == 0 && !state.may_have_unprocessed_loss() && state.worklists.released_objects.empty() &&
         state.worklists.underreplicated_objects.empty();
}

TaskIndex get_front_task(const Job& job) { return job.plan->task_order[job.booking.front_rank]; }

// Whether the job may store copies that only a later loss or rerun would need.
bool has_redundancy(const State& state, const Job& job) {
  const auto is_pinned = [&](Key key) {
    return get_job_id(key) == job.get_id() && is_pinned_for_rollback(job, get_index(key));
  };
  return !job.is_short_of_space && ((job.booking.has_irreplaceable_output && job.bytes_stored > 0) ||
                                    std::ranges::any_of(state.worklists.retained_objects, is_pinned));
}

bool can_run_on(const State& state, const Job& job, TaskIndex task, const WorkerEntry& worker) {
  return state.is_usable(worker) && worker.can_fit(job.get_demand(task));
}

bool fits_any_worker(const State& state, const Job& job, TaskIndex task) {
  return std::ranges::any_of(state.live_workers,
                             [&](WorkerIndex index) { return can_run_on(state, job, task, state.get_worker(index)); });
}

uint64_t count_absent_bytes(const Job& job, TaskIndex task, const WorkerEntry& worker) {
  uint64_t bytes = 0;
  for (const ObjectIndex input : job.get_inputs(task)) {
    if (!worker.replicas.contains(job.get_key(input))) bytes += job.get_size(input);
  }
  return bytes;
}

// Admission covers no task that takes over half of a disk unannounced.
bool is_oversized(const State& state, const Job& job, TaskIndex task) {
  return job.tasks[task].is_ready &&
         job.tasks[task].min_disk_bytes >
             std::max<uint64_t>(job.graph->get_settings(task).disk_hint_bytes, state.admission.largest_disk_bytes / 2);
}

// Whether the job's first open task is oversized and has 99% of the largest disk, so that no collector can help it.
bool has_outgrown_disks(const State& state, const Job& job) {
  if (job.counts.open_task_count == 0 || job.is_stopped) return false;
  const TaskIndex task = get_front_task(job);
  return is_oversized(state, job, task) && std::ranges::any_of(state.live_workers, [&](WorkerIndex index) {
           const WorkerEntry& worker = state.get_worker(index);
           const uint64_t present_bytes = count_input_bytes(job, task) - get_sandbox_input_bytes(job, task) -
                                          count_absent_bytes(job, task, worker);
           return can_run_on(state, job, task, worker) &&
                  std::cmp_greater_equal(worker.get_free_bytes() + present_bytes,
                                         state.admission.largest_disk_bytes / 100 * 99);
         });
}

// Whether a required copy has a target, and waits only for its next retry.
bool awaits_copy_retry(const State& state) {
  return std::ranges::any_of(state.worklists.copy_retries, [&](Key key) {
    const Job* job = state.find_live_job(get_job_id(key));
    const ObjectIndex object = get_index(key);
    return job != nullptr && job->objects[object].present_count > 0 && needs_durable_copies(state, *job, object) &&
           !has_required_copies(state, *job, object) && has_free_copy_target(state, *job, object);
  });
}

// Returns how long a stall must last to be final, or nothing while a worker or a collector may end it.
std::optional<TimeUs> get_stall_timeout(const State& state) {
  // A delayed task may free space, so no job fails before it has run.
  TimeUs timeout_us = state.delayed_tasks.empty() ? state.options.lease_us / 2 : std::numeric_limits<TimeUs>::max();
  for (const WorkerIndex index : state.live_workers) {
    const WorkerEntry& worker = state.get_worker(index);
    if (worker.health.exclusion != Exclusion::kNone &&
        worker.health.excluded_until > state.now + 4 * state.options.lease_us) {
      // The other workers do not wait out a long exclusion, but no job fails during it.
      timeout_us = std::numeric_limits<TimeUs>::max();
      continue;
    }
    if (!state.is_source(worker) || worker.health.exclusion != Exclusion::kNone) return std::nullopt;
    // Something else fills its file system, which may pass.
    if (worker.capacity_bytes < worker.configured_capacity_bytes) {
      timeout_us = std::max(timeout_us, 30 * state.options.lease_us);
    }
  }
  const auto has_results = [](const auto& entry) { return !entry.second->collectable_results.empty(); };
  const auto is_waiting = [&](const auto& entry) { return entry.second > state.now; };
  const auto is_too_large = [&](const auto& entry) { return has_outgrown_disks(state, *entry.second); };
  const bool awaits_collector =
      std::ranges::any_of(state.live_jobs, has_results) && std::ranges::none_of(state.live_jobs, is_too_large);
  if (awaits_collector || std::ranges::any_of(state.missing_objects, is_waiting)) {
    return std::nullopt;
  }
  return timeout_us;
}

bool is_front_admitted(State& state, Job& job) {
  const TaskIndex front = get_front_task(job);
  return job.tasks[front].is_ready && fits_any_worker(state, job, front) &&
         is_admitted(state, job, front, get_booked_bytes(job, front));
}

// Returns the jobs that wait for disk space or for the policy: those that admission lets go on come first, and then
// those that hold the most. A search that has failed is long, so its job comes last.
std::vector<Job*> list_stalled_jobs(State& state) {
  std::vector<std::tuple<bool, bool, int64_t, JobId>> order;
  for (Job* job : state.list_live_jobs()) {
    if (job->counts.open_task_count == 0 || job->is_stopped) continue;
    order.emplace_back(job->has_failed_search, !is_front_admitted(state, *job), -job->booking.held_bytes,
                       job->get_id());
  }
  std::ranges::sort(order);
  std::vector<Job*> jobs;
  for (const auto& [has_failed, is_blocked, order_bytes, id] : order) jobs.push_back(state.live_jobs.at(id));
  return jobs;
}

bool lacks_copy_target(State& state, Job& job, ObjectIndex object) {
  const auto is_durable = [&](WorkerIndex holder) {
    return state.get_worker(holder).get_replica_state(job.get_key(object)) == ReplicaState::kDurable;
  };
  return needs_durable_copies(state, job, object) && !has_required_copies(state, job, object) &&
         std::ranges::all_of(job.objects[object].holders, is_durable) &&
         choose_copy_target(state, job, object) == nullptr;
}

// Whether no worker has the space for a required copy of an output of the job's first open task.
bool is_front_save_blocked(State& state, Job& job) {
  const TaskIndex front = get_front_task(job);
  return job.get_row(front).state == TaskState::kSaving &&
         std::ranges::any_of(job.get_outputs(front),
                             [&](ObjectIndex output) { return lacks_copy_target(state, job, output); });
}

// Whether the job's first open task lacks disk space, as opposed to a larger worker or its submitter.
bool waits_for_space(State& state, Job& job) {
  const TaskIndex front = get_front_task(job);
  return is_front_save_blocked(state, job) || (job.tasks[front].is_ready && fits_any_worker(state, job, front));
}

void add_candidates(State& state, const Job& job, TaskIndex task) {
  const uint64_t input_bytes = count_input_bytes(job, task);
  std::vector<std::tuple<bool, int64_t, WorkerIndex>> order;
  const WorkerEntry* largest = nullptr;
  for (const WorkerIndex index : state.live_workers) {
    const WorkerEntry& worker = state.get_worker(index);
    if (!can_run_on(state, job, task, worker) || input_bytes + job.tasks[task].min_disk_bytes > worker.capacity_bytes) {
      continue;
    }
    order.emplace_back(input_bytes + get_booked_bytes(job, task) > worker.capacity_bytes,
                       worker.used_bytes + count_absent_bytes(job, task, worker) - worker.capacity_bytes, index);
    if (largest == nullptr || worker.capacity_bytes > largest->capacity_bytes) largest = &worker;
  }
  std::ranges::sort(order);
  for (const auto& [is_small, shortfall_bytes, index] : order | std::views::take(kMaxWorkerCount)) {
    state.stall.candidates.emplace_back(job.get_key(task), index);
  }
  if (order.size() > kMaxWorkerCount) state.stall.candidates.emplace_back(job.get_key(task), largest->index);
}

// With `ignores_admission`, the estimates have said that no job can finish, and they may be wrong.
void list_candidates(State& state, bool ignores_admission) {
  std::vector<Job*> jobs = list_stalled_jobs(state);
  // A job that waits for a retry delay keeps the space that admission has booked for it.
  ignores_admission &= std::ranges::none_of(
      jobs, [](const Job* job) { return job->delayed_task_count > 0 && job->booking.held_bytes > 0; });
  std::erase_if(jobs, [](const Job* job) { return job->ready_task_count == 0; });
  // A forced task could take the space that such a job is about to gain by giving up its redundancy.
  state.stall.is_forcing =
      ignores_admission && std::ranges::none_of(jobs, [&](Job* job) {
        return has_redundancy(state, *job) && (is_front_admitted(state, *job) || is_front_save_blocked(state, *job));
      });
  for (Job* job : jobs | std::views::take(kMaxJobCount)) {
    const bool is_forced = state.stall.is_forcing && waits_for_space(state, *job);
    // A job with hints keeps its order while another job holds space, because that job may fail and release it.
    const bool keeps_order = !job->booking.has_unhinted_task && job->booking.held_bytes < state.admission.held_bytes;
    size_t count = 0;
    for (uint32_t rank = job->booking.front_rank; rank < job->tasks.size(); ++rank) {
      const TaskIndex task = job->plan->task_order[rank];
      if (!job->tasks[task].is_ready) continue;
      if ((is_forced && (rank == job->booking.front_rank || !keeps_order)) ||
          is_admitted(state, *job, task, get_booked_bytes(*job, task))) {
        add_candidates(state, *job, task);
      }
      if (++count == std::min<size_t>(kMaxTaskCount, job->ready_task_count)) break;
    }
  }
}

// Starts durable downloads of the inputs that fit. Returns whether it started any.
bool fetch_inputs(State& state, Job& job, TaskIndex task, WorkerEntry& worker) {
  bool has_started = false;
  for (const ObjectIndex input : job.get_inputs(task)) {
    const ReplicaState replica_state = worker.get_replica_state(job.get_key(input));
    if (replica_state > ReplicaState::kIncoming) continue;
    if (replica_state == ReplicaState::kAbsent && job.get_size(input) > worker.get_free_bytes()) continue;
    const WorkerEntry* source = choose_source(state, job, input, worker);
    state.stall.has_waited |= source == nullptr;
    if (source == nullptr) continue;
    start_download(state, job, input, worker, source->index, true);
    has_started = true;
    if (!worker.is_window_open(worker.incoming)) break;
  }
  return has_started;
}

// Frees space on `worker` at once where it can, and otherwise starts to make its replicas redundant. Its copies of the
// task's inputs become durable, so that other workers can drop theirs.
void move_replicas(State& state, WorkerEntry& worker, std::span<const Key> input_keys, uint64_t needed_bytes) {
  uint64_t moving_bytes = 0;
  std::vector<Key> keys = worker.list_replicas();
  worker.sort_largest_first(keys);
  for (const Key key : keys) {
    Job& job = state.get_job(key);
    if (std::ranges::binary_search(input_keys, key)) {
      if (worker.get_replica_state(key) == ReplicaState::kCache) promote_replica(state, job, get_index(key), worker);
    } else if (worker.get_free_bytes() + moving_bytes >= needed_bytes) {
      continue;
    } else if (can_drop_replica(state, job, get_index(key), worker)) {
      delete_replica(state, job, get_index(key), worker, DeleteReason::kEvicted);
    } else if (add_durable_copy(state, job, get_index(key), worker.index)) {
      moving_bytes += job.get_size(get_index(key));
    }
  }
}

// Takes one step towards running `task` on `worker`. Returns false if there is none. Every step moves an input to the
// worker or another object away from it, so the steps end.
bool advance_candidate(State& state, Job& job, TaskIndex task, WorkerEntry& worker, bool may_overcommit) {
  if (!job.tasks[task].is_ready || !can_run_on(state, job, task, worker)) {
    state.stall.has_waited = true;
    return false;
  }
  std::vector<Key> input_keys;
  for (const ObjectIndex input : job.get_inputs(task)) input_keys.push_back(job.get_key(input));
  std::ranges::sort(input_keys);
  const uint64_t absent_bytes = count_absent_bytes(job, task, worker);
  uint64_t reserved_bytes = get_reservation_bytes(job, task, worker);
  if (!make_space(state, worker, absent_bytes + reserved_bytes, input_keys)) {
    state.stall.is_making_space = true;
    move_replicas(state, worker, input_keys, absent_bytes + reserved_bytes);
    if (!is_cluster_idle(state) || fetch_inputs(state, job, task, worker)) return true;
    // Nothing more can be moved, so the task gets all of the free space. Its estimate includes a margin.
    const uint64_t min_bytes = may_overcommit ? job.tasks[task].min_disk_bytes + get_sandbox_input_bytes(job, task)
                                              : estimate_attempt_bytes(job, task, worker);
    reserved_bytes = worker.get_free_bytes();
    if (worker.used_bytes > worker.capacity_bytes || reserved_bytes < min_bytes) return false;
  }
  if (!has_all_inputs(job, task, worker)) return fetch_inputs(state, job, task, worker);
  start_attempt(state, job, task, worker, reserved_bytes);
  return true;
}

// Returns whether a step is under way.
bool advance_candidates(State& state, bool may_overcommit) {
  for (auto& candidates = state.stall.candidates; !candidates.empty(); candidates.pop_front()) {
    const auto [key, index] = candidates.front();
    if (advance_candidate(state, state.get_job(key), get_index(key), state.get_worker(index), may_overcommit)) {
      return true;
    }
    state.get_job(key).has_failed_search |= std::exchange(state.stall.is_making_space, false) && may_overcommit;
  }
  return false;
}

void fail_for_space(State& state, Job& job) {
  const TaskIndex task = get_front_task(job);
  const uint64_t min_bytes = job.tasks[task].min_disk_bytes;
  if (is_oversized(state, job, task)) return fail_oversized_task(state, job, task);
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
  for (const WorkerIndex index : state.live_workers) {
    capacity_bytes += state.get_worker(index).capacity_bytes;
    used_bytes += state.get_worker(index).used_bytes;
  }
  const std::string need =
      job.tasks[task].is_ready ? fmt::format("task {} needs {} for its inputs and more than {} for its outputs",
                                             job.graph->get_task_name(task), format_size(count_input_bytes(job, task)),
                                             format_size(min_bytes))
      : job.is_skipped(task)
          ? fmt::format("the upload of {}, which --resume kept, finds no space", job.graph->get_task_name(task))
          : fmt::format("the outputs of {} cannot be recomputed and need two copies", job.graph->get_task_name(task));
  add_job_error(state, job,
                fmt::format("the job does not fit on the workers' disks: {}; {} workers hold {} that is still needed, "
                            "with disk limits of {} in all and {} at most. Raise --disk-limit or add workers",
                            need, state.live_workers.size(), format_size(used_bytes), format_size(capacity_bytes),
                            format_size(state.admission.largest_disk_bytes)));
  fail_job(state, job);
}

// Returns whether the job stores irreplaceable objects only for reruns, and now mirrors its outputs instead.
bool start_mirroring(State& state, Job& job) {
  const auto objects = std::views::iota(ObjectIndex{0}, job.graph->get_object_count());
  const auto is_held = [&](ObjectIndex object) {
    const Object& entry = job.objects[object];
    return entry.reference_count == 0 && entry.hold_count > 0 && entry.present_count > 0 && !job.can_recompute(object);
  };
  if (job.totals.mirrors_outputs() || job.is_short_of_space || state.admission.copy_count == 1 ||
      std::ranges::none_of(objects, is_held))
    return false;
  add_job_event(state, job, "mirroring", kNone,
                "the disks are full, so from now on every needed output has two copies, and input files and outputs "
                "with rerun=never stay only until the outputs that derive from them have those");
  state.change_totals(job).set_mirrors_outputs(true);
  job.has_failed_search = false;
  // Copies of what derives from the held objects release those, so they get the remaining space first.
  std::vector<bool> is_derived(job.tasks.size());
  for (const TaskIndex task : job.plan->task_order) {
    is_derived[task] = job.can_rerun(task) && std::ranges::any_of(job.get_inputs(task), [&](ObjectIndex input) {
                         return is_held(input) || is_derived[job.graph->get_producer(input)];
                       });
    if (!is_derived[task]) continue;
    for (const ObjectIndex output : job.get_outputs(task)) replicate_object(state, job, output);
  }
  queue_replication(state, job);
  return true;
}

// Returns whether the job had copied its outputs in expectation of mirroring, and has now stopped.
bool release_early_copies(State& state, Job& job) {
  if (!job.booking.has_output_copies || job.mirrors_outputs() || job.bytes_stored == 0) return false;
  suspend_output_copies(state, job);
  job.has_failed_search = false;
  return true;
}

// Returns whether the job had redundant copies, and has now stopped protecting them.
bool drop_redundancy(State& state, Job& job) {
  if (!has_redundancy(state, job)) return false;
  add_job_event(state, job, "disks_full", kNone,
                "the disks are full, so from now on input files, outputs with rerun=never and outputs that change "
                "in reruns keep only one copy, and only until their consumers have finished");
  job.has_failed_search = false;
  // What it holds for reruns may now be deleted, so only mirroring can protect it again.
  if (job.booking.has_irreplaceable_output) state.change_totals(job).set_mirrors_outputs(true);
  suspend_output_copies(state, job);
  return job.is_short_of_space = true;
}

// Takes the first step that applies to any of `jobs`: they mirror their outputs, release their early copies, or drop
// their redundant ones. Returns false if none applies.
bool release_copies(State& state, const std::vector<Job*>& jobs) {
  for (const auto take_step : {start_mirroring, release_early_copies, drop_redundancy}) {
    bool has_released = false;
    for (Job* job : jobs) has_released |= take_step(state, *job);
    if (has_released) return true;
  }
  return false;
}

// The last resort, one step per call: the jobs release copies, and then one fails. That is an oversized task first, and
// otherwise the job that frees the most for the others.
void release_space(State& state) {
  const std::vector<Job*> stalled_jobs = list_stalled_jobs(state);
  std::vector<Job*> jobs = stalled_jobs;
  std::erase_if(jobs, [&](Job* job) { return !waits_for_space(state, *job); });
  state.stall = {};
  if (jobs.empty() || release_copies(state, jobs)) return;
  // A job that does not wait for space may have early copies too.
  const auto release_job_copies = [&](Job* job) { return release_early_copies(state, *job); };
  if (std::ranges::count_if(state.list_live_jobs(), release_job_copies) > 0) return;
  const auto get_order = [&](const Job* job) {
    return std::pair(is_oversized(state, *job, get_front_task(*job)), job->booking.held_bytes);
  };
  Job& job = *std::ranges::max(jobs, {}, get_order);
  // The other jobs risk their irreplaceable objects only for a job that can finish.
  const bool fits_pool = !is_oversized(state, job, get_front_task(job)) &&
                         estimate_single_copy_peak(job) <= state.admission.capacity_bytes;
  if (!fits_pool || !release_copies(state, stalled_jobs)) fail_for_space(state, job);
}

}  // namespace

void resolve_stall(State& state) {
  StallState& stall = state.stall;
  if (!is_cluster_idle(state) || state.live_jobs.empty()) {
    stall.idle_since = 0;
    return;
  }
  if (stall.idle_since == 0) stall.idle_since = state.now;
  if (stall.candidates.empty() && state.now < std::max(stall.idle_since + kPolicyDelayUs, stall.next_search_at)) return;
  stall.next_search_at = state.now + kPolicyDelayUs;
  if (awaits_copy_retry(state)) return;
  const auto is_usable = [&](WorkerIndex index) { return state.is_usable(state.get_worker(index)); };
  const bool has_worker = std::ranges::any_of(state.live_workers, is_usable);
  const std::optional<TimeUs> timeout_us = has_worker ? get_stall_timeout(state) : std::nullopt;
  if (!timeout_us) stall.exhausted_at = 0;
  if (stall.candidates.empty() && has_worker) {
    stall.has_waited = false;
    list_candidates(state, timeout_us.has_value());
  }
  if (advance_candidates(state, timeout_us.has_value()) || !timeout_us || stall.has_waited) return;
  // A search that has failed is repeated rarely, because it moves objects back and forth.
  stall.next_search_at = state.now + state.options.lease_us / 2;
  if (stall.exhausted_at == 0) stall.exhausted_at = state.now;
  if (state.now - stall.exhausted_at >= *timeout_us) release_space(state);
}

}  // namespace handoff
