#include "scheduler/core/shortage.h"

#include "base/units.h"
#include "scheduler/core/absences.h"
#include "scheduler/core/admission.h"
#include "scheduler/core/attempts.h"
#include "scheduler/core/booking.h"
#include "scheduler/core/commit.h"
#include "scheduler/core/jobs.h"
#include "scheduler/core/journal.h"
#include "scheduler/core/mirroring.h"
#include "scheduler/core/replicas.h"
#include "scheduler/core/replication.h"
#include "scheduler/core/retention.h"

namespace handoff {
namespace {

// The disks of all live workers, with the draining ones.
struct DiskTotals {
  uint64_t capacity_bytes = 0;
  uint64_t largest_bytes = 0;
  uint64_t used_bytes = 0;
};

DiskTotals sum_disks(const State& state) {
  DiskTotals totals;
  for (const WorkerIndex index : state.live_workers) {
    const WorkerEntry& worker = state.get_worker(index);
    totals.capacity_bytes += std::min(worker.capacity_bytes, kMaxDiskBytes);
    totals.largest_bytes = std::max(totals.largest_bytes, std::min(worker.capacity_bytes, kMaxDiskBytes));
    totals.used_bytes += worker.used_bytes;
  }
  return totals;
}

// Admission covers no task that takes over half of a disk unannounced.
bool is_oversized(const State& state, const Job& job, TaskIndex task) {
  return job.tasks[task].is_ready &&
         job.get_row(task).min_disk_bytes >
             std::max<uint64_t>(job.graph->get_settings(task).disk_hint_bytes, state.admission.largest_disk_bytes / 2);
}

// Whether the job's first open task is oversized and has 99% of the largest disk, so that no other job can help it.
bool has_outgrown_disks(const State& state, const Job& job) {
  const TaskIndex task = get_front_task(job);
  return is_oversized(state, job, task) && std::ranges::any_of(state.live_workers, [&](WorkerIndex index) {
           const WorkerEntry& worker = state.get_worker(index);
           const uint64_t present_bytes = count_input_bytes(job, task) - get_sandbox_input_bytes(job, task) -
                                          count_absent_bytes(job, task, worker);
           return state.is_usable(worker) && worker.can_fit(job.get_demand(task)) &&
                  worker.get_free_bytes() + present_bytes >= sum_disks(state).largest_bytes / 100 * 99;
         });
}

bool lacks_copy_target(State& state, Job& job, ObjectIndex object) {
  const auto is_durable = [&](WorkerIndex holder) {
    return state.get_worker(holder).get_replica_state(job.get_key(object)) == ReplicaState::kDurable;
  };
  return needs_durable_copies(state, job, object) && !has_required_copies(state, job, object) &&
         std::ranges::all_of(job.objects[object].holders, is_durable) &&
         choose_copy_target(state, job, object) == nullptr;
}

std::vector<Job*> list_jobs_that_wait_for_space(State& state) {
  std::vector<Job*> jobs = state.list_live_jobs();
  std::erase_if(jobs, [&](Job* job) {
    return job->counts.open_task_count == 0 || job->is_stopped || !waits_for_space(state, *job);
  });
  return jobs;
}

std::string describe_shortage(const State& state, const Job& job) {
  const TaskIndex task = get_front_task(job);
  const std::string name = job.graph->get_task_name(task);
  const uint64_t hint_bytes = job.graph->get_settings(task).disk_hint_bytes;
  const uint64_t min_bytes = job.get_row(task).min_disk_bytes;
  uint64_t output_bytes = 0;
  for (const ObjectIndex output : job.get_outputs(task)) output_bytes += job.get_size(output);
  const std::string need =
      job.tasks[task].is_ready
          ? fmt::format("task {} needs {} for its inputs and {}{} for its outputs", name,
                        format_size(count_input_bytes(job, task)), hint_bytes > min_bytes ? "" : "more than ",
                        format_size(std::max(hint_bytes, min_bytes)))
      : job.is_skipped(task) ? fmt::format("the upload of {}, which --resume kept, finds no space", name)
                             : fmt::format("the outputs of {} cannot be recomputed and need two copies of {}", name,
                                           format_size(output_bytes));
  const DiskTotals disks = sum_disks(state);
  return fmt::format(
      "{}; {} workers hold {} that is still needed, with disk limits of {} in all and {} at most. Raise "
      "--disk-limit or add workers",
      need, state.live_workers.size(), format_size(disks.used_bytes), format_size(disks.capacity_bytes),
      format_size(disks.largest_bytes));
}

void fail_for_space(State& state, Job& job) {
  if (is_oversized(state, job, get_front_task(job))) return fail_oversized_task(state, job, get_front_task(job));
  add_job_error(state, job, "the job does not fit on the workers' disks: " + describe_shortage(state, job));
  fail_job(state, job);
}

// Fails each ready task that would exceed an empty disk. Returns whether there was one.
bool fail_unfit_tasks(State& state, Job& job) {
  const uint64_t largest_bytes = sum_disks(state).largest_bytes;
  bool has_failed = false;
  for (TaskIndex task = 0; task < job.tasks.size(); ++task) {
    if (!job.tasks[task].is_ready || !fits_any_worker(state, job, task) ||
        count_input_bytes(job, task) + job.get_row(task).min_disk_bytes <= largest_bytes) {
      continue;
    }
    fail_oversized_task(state, job, task);
    has_failed = true;
  }
  return has_failed;
}

// Gives up each upload that would exceed an empty disk, so that only its consumers fail. Returns whether there was one.
bool fail_unfit_uploads(State& state, Job& job) {
  const uint64_t largest_bytes = sum_disks(state).largest_bytes;
  const size_t count = job.uploads.unplaced.size();
  absl::erase_if(job.uploads.unplaced, [&](const auto& entry) {
    const ObjectIndex object = entry.second;
    if (job.get_size(object) <= largest_bytes || !job.objects[object].holders.empty()) return false;
    job.uploads.unavailable[object] =
        fmt::format("cannot upload {}: it has {}, and the largest disk limit is {}. Raise --disk-limit",
                    job.graph->get_object_name(object), format_size(job.get_size(object)), format_size(largest_bytes));
    state.worklists.lost_objects.push_back(job.get_key(object));
    return true;
  });
  return job.uploads.unplaced.size() < count;
}

// Deletes the stored outputs of the job's first open task, if that is a rerun which fits without them.
bool delete_rewritten_outputs(State& state, Job& job) {
  const TaskIndex task = get_front_task(job);
  const auto is_stored = [&](ObjectIndex output) { return !job.objects[output].holders.empty(); };
  if (!job.tasks[task].is_ready || !job.can_rerun(task) || std::ranges::none_of(job.get_outputs(task), is_stored) ||
      count_input_bytes(job, task) + get_booked_bytes(job, task) / job.get_booked_copy_count(task) >
          sum_disks(state).largest_bytes) {
    return false;
  }
  add_job_event(state, job, "rerun", task, "the rerun needs the space of the outputs that it replaces");
  for (const ObjectIndex output : job.get_outputs(task))
    delete_all_replicas(state, job, output, DeleteReason::kRewritten);
  return true;
}

// Whether `object` is irreplaceable, and stored only for reruns.
bool is_held_for_reruns(const Job& job, ObjectIndex object) {
  const Object& entry = job.objects[object];
  return entry.reference_count == 0 && entry.hold_count > 0 && entry.present_count > 0 && !job.can_recompute(object);
}

// Whether the job stores objects that no stall evicts while its reruns are open. Linear in the job.
bool has_reserved_rollback_inputs(const State& state, const Job& job) {
  return std::ranges::any_of(std::views::iota(ObjectIndex{0}, job.graph->get_object_count()), [&](ObjectIndex object) {
    const Object& entry = job.objects[object];
    return entry.reference_count == 0 && entry.present_count > 0 && is_reserved_for_rollback(state, job, object);
  });
}

// Returns whether the job stores irreplaceable objects only for reruns, and now mirrors its outputs instead.
bool start_mirroring(State& state, Job& job) {
  const auto objects = std::views::iota(ObjectIndex{0}, job.graph->get_object_count());
  const auto is_held = [&](ObjectIndex object) { return is_held_for_reruns(job, object); };
  if (job.totals.mirrors_outputs() || state.admission.copy_count == 1 || std::ranges::none_of(objects, is_held))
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

bool risk_never_outputs(State& state, Job& job) {
  if (!protects_never_outputs(state, job)) return false;
  add_job_event(state, job, "disks_full", kNone,
                "the disks are still full, so that also applies to the outputs with rerun=never");
  job.has_failed_search = false;
  return job.risks_never_outputs = true;
}

// A hint may be too high.
bool undercut_hints(State& /*state*/, Job& job) {
  const TaskIndex task = get_front_task(job);
  return job.tasks[task].is_ready && job.graph->get_settings(task).disk_hint_bytes > job.get_row(task).min_disk_bytes &&
         !std::exchange(job.may_undercut_hints, true);
}

bool risk_rollback_inputs(State& state, Job& job) {
  if (!protects_rollback_inputs(state, job)) return false;
  // A local run gives up even outputs of rerun=never, so it first tries the free space.
  if (state.options.has_fixed_workers && job.booking.has_never_task && undercut_hints(state, job)) return true;
  job.has_failed_search = false;
  return job.space_wait.risks_rollback_inputs = true;
}

// Returns whether `take_step` applied to any of `jobs`.
bool apply_step(State& state, const std::vector<Job*>& jobs, bool (*take_step)(State&, Job&)) {
  bool has_applied = false;
  for (Job* job : jobs) has_applied |= take_step(state, *job);
  return has_applied;
}

// Whether a collector could free over `max_bytes`.
bool has_results_over(const State& state, uint64_t max_bytes) {
  uint64_t bytes = 0;
  return std::ranges::any_of(state.live_jobs | std::views::values, [&](const Job* job) {
    return std::ranges::any_of(job->collectable_results,
                               [&](ObjectIndex result) { return (bytes += job->get_size(result)) > max_bytes; });
  });
}

bool has_large_results(const State& state) { return has_results_over(state, sum_disks(state).largest_bytes / 100); }

uint64_t count_bytes_held_for_reruns(const Job& job) {
  uint64_t bytes = 0;
  for (ObjectIndex object = 0; object < job.objects.size(); ++object)
    bytes += is_held_for_reruns(job, object) ? job.get_size(object) : 0;
  return bytes;
}

// Leaves the shortage to a collector if that frees more than mirroring would.
bool start_mirroring_unless_results_are_larger(State& state, Job& job) {
  return !(has_large_results(state) && has_results_over(state, count_bytes_held_for_reruns(job))) &&
         start_mirroring(state, job);
}

bool fits_one_disk(const State& state, const Job& job) {
  const int64_t peak_bytes =
      std::min(estimate_single_copy_peak(job), estimate_single_copy_peak(job, /*is_whole_job=*/true));
  return std::cmp_less_equal(peak_bytes, sum_disks(state).largest_bytes);
}

// Whether the job can go on only with a larger worker or a client.
bool awaits_worker_or_client(const State& state, const Job& job) {
  if (job.counts.open_task_count == 0 || job.is_stopped) return !job.collectable_results.empty();
  const TaskIndex task = get_front_task(job);
  if (job.is_skipped(task)) return state.now - job.uploads.last_request_at > state.options.lease_us;
  return job.tasks[task].is_ready && !fits_any_worker(state, job, task);
}

// Has a job that waits for a worker or a client mirror, if that frees space. It still survives the loss of one worker.
bool yield_space(State& state, Job& job) {
  if (state.admission.copy_count == 1 || !job.booking.has_irreplaceable_output || !awaits_worker_or_client(state, job))
    return false;
  uint64_t single_copy_bytes = 0;
  for (ObjectIndex object = 0; object < job.objects.size(); ++object) {
    const Object& entry = job.objects[object];
    if (entry.reference_count > 0 && entry.present_count == 1) single_copy_bytes += job.get_size(object);
  }
  return single_copy_bytes < count_bytes_held_for_reruns(job) && start_mirroring(state, job);
}

// Returns whether any job that holds space outside `waiting_jobs` has yielded some to a job that fits.
bool reclaim_space_of_other_jobs(State& state, const std::vector<Job*>& waiting_jobs) {
  std::vector<Job*> others = state.list_live_jobs();
  std::erase_if(others,
                [&](Job* job) { return job->booking.held_bytes == 0 || std::ranges::count(waiting_jobs, job) > 0; });
  // Without a failed search or a blocked save, only the margins of admission are lacking.
  const auto must_run = [&](Job* job) {
    return (job->has_failed_search || is_front_save_blocked(state, *job)) && job->collectable_results.empty() &&
           fits_one_disk(state, *job);
  };
  return !others.empty() && std::ranges::any_of(waiting_jobs, must_run) && apply_step(state, others, yield_space);
}

// Whether every job that holds space waits for more, and no collector can free any.
bool is_deadlocked(const State& state, const std::vector<Job*>& waiting_jobs) {
  return std::ranges::all_of(state.live_jobs | std::views::values, [&](Job* job) {
    return job->collectable_results.empty() &&
           (job->booking.held_bytes == 0 || std::ranges::count(waiting_jobs, job) > 0);
  });
}

// Whether a job outside `waiting_jobs` holds space that its open tasks may release.
bool has_other_unfinished_holder(const State& state, const std::vector<Job*>& waiting_jobs) {
  return std::ranges::any_of(state.live_jobs | std::views::values, [&](Job* job) {
    return job->booking.held_bytes > 0 && job->counts.open_task_count > 0 && std::ranges::count(waiting_jobs, job) == 0;
  });
}

}  // namespace

bool fits_any_worker(const State& state, const Job& job, TaskIndex task) {
  return std::ranges::any_of(state.live_workers, [&](WorkerIndex index) {
    const WorkerEntry& worker = state.get_worker(index);
    return (state.is_usable(worker) || state.can_pause_drain(worker)) && worker.can_fit(job.get_demand(task));
  });
}

uint64_t count_absent_bytes(const Job& job, TaskIndex task, const WorkerEntry& worker) {
  uint64_t bytes = 0;
  for (const ObjectIndex input : job.get_inputs(task)) {
    if (!worker.replicas.contains(job.get_key(input))) bytes += job.get_size(input);
  }
  return bytes;
}

bool has_redundancy(const State& state, const Job& job) {
  const auto is_pinned = [&](Key key) {
    return get_job_id(key) == job.get_id() && is_pinned_for_rollback(job, get_index(key));
  };
  return !job.is_short_of_space && ((job.booking.has_irreplaceable_output && job.bytes_stored > 0) ||
                                    std::ranges::any_of(state.worklists.retained_objects, is_pinned));
}

bool allow_required_evictions(State& state, Job& job) {
  if (!has_redundancy(state, job)) return false;
  add_job_event(state, job, "disks_full", kNone,
                "the disks are full, so from now on a second copy, or a file that only a rerun would read, yields to a "
                "task that has no other space. Second copies are restored when there is room");
  job.has_failed_search = false;
  // What it holds for reruns may now be deleted, so only mirroring can protect it again.
  if (job.booking.has_irreplaceable_output) {
    state.change_totals(job).set_mirrors_outputs(true);
    queue_replication(state, job);
  }
  return job.is_short_of_space = true;
}

bool is_front_save_blocked(State& state, Job& job) {
  const TaskIndex front = get_front_task(job);
  return job.get_row(front).state == TaskState::kSaving &&
         std::ranges::any_of(job.get_outputs(front),
                             [&](ObjectIndex output) { return lacks_copy_target(state, job, output); });
}

bool waits_for_space(State& state, Job& job) {
  const TaskIndex front = get_front_task(job);
  return is_front_save_blocked(state, job) || (job.tasks[front].is_ready && fits_any_worker(state, job, front));
}

bool protects_never_outputs(const State& state, const Job& job) {
  return job.is_short_of_space && job.booking.has_never_task && !job.risks_never_outputs &&
         state.admission.copy_count > 1 && job.bytes_stored > 0;
}

bool must_finish(const State& state, const Job& job) { return has_one_machine(state) || fits_one_disk(state, job); }

bool protects_rollback_inputs(const State& state, const Job& job) {
  if (!job.is_short_of_space || job.space_wait.risks_rollback_inputs) return false;
  return std::ranges::any_of(std::views::iota(ObjectIndex{0}, job.graph->get_object_count()), [&](ObjectIndex object) {
    const Object& entry = job.objects[object];
    return entry.reference_count == 0 && entry.present_count > 0 && may_be_rollback_input(job, object) &&
           can_release_copy(state, job, object);
  });
}

std::vector<TaskIndex> list_early_reruns(const State& state, const Job& job, size_t max_count) {
  std::vector<TaskIndex> tasks;
  if (!job.is_short_of_space && !job.mirrors_outputs()) return tasks;
  std::optional<int64_t> spare_bytes;
  for (const TaskIndex task : job.plan->task_order | std::views::drop(job.booking.front_rank)) {
    if (!job.tasks[task].is_ready || !job.get_row(task).has_committed() ||
        job.components[job.tasks[task].component].open_rerun_count == 0 || !fits_any_worker(state, job, task))
      continue;
    if (!spare_bytes) {
      spare_bytes = state.admission.capacity_bytes - (state.admission.held_bytes - job.booking.held_bytes) -
                    estimate_single_copy_peak(job);
    }
    uint64_t kept_bytes = 0;
    for (const ObjectIndex output : job.get_outputs(task))
      kept_bytes += job.objects[output].reference_count > 0 ? job.get_size(output) : 0;
    if (std::cmp_less_equal(kept_bytes, *spare_bytes)) tasks.push_back(task);
    if (tasks.size() == max_count) break;
  }
  return tasks;
}

bool is_collection_useless(State& state) {
  if (has_large_results(state)) return false;
  int64_t result_bytes = 0;
  for (const Job* job : state.live_jobs | std::views::values) {
    for (const ObjectIndex result : job->collectable_results) {
      result_bytes +=
          static_cast<int64_t>(job->get_size(result)) * job->get_booked_copy_count(job->graph->get_producer(result));
    }
  }
  return std::ranges::none_of(state.list_live_jobs(), [&](Job* job) {
    if (job->counts.open_task_count == 0 || job->is_stopped) return false;
    const TaskIndex front = get_front_task(*job);
    if (is_front_save_blocked(state, *job)) return true;
    const bool may_start = job->is_upload(front) || (job->tasks[front].is_ready && fits_any_worker(state, *job, front));
    return may_start && is_admitted_after_release(state, *job, front, result_bytes);
  });
}

bool unblock_saving_tasks(State& state) {
  for (const Key key : state.saving_tasks) {
    Job& job = state.get_job(key);
    const TaskIndex task = get_index(key);
    if (job.can_rerun(task)) continue;
    bool can_finish = true;
    for (const ObjectIndex output : job.get_outputs(task)) {
      if (is_saved(state, job, output)) continue;
      const bool has_one_copy = count_safe_copies(state, job, output) == 1;
      const bool is_blocked = has_one_copy && lacks_copy_target(state, job, output);
      // That search may have evicted a copy that is redundant only while a drain is paused. Unless the output takes the
      // space now, the drain restores that copy.
      const bool must_copy_now = has_one_copy && state.stall.is_last_resort && !has_required_copies(state, job, output);
      const EvictionCost max_cost = job.is_never_output(output) ? EvictionCost::kFileCopy : EvictionCost::kMirrorCopy;
      if ((is_blocked || must_copy_now) && add_durable_copy(state, job, output, kNone, max_cost)) return true;
      can_finish &= is_blocked && can_release_copy(state, job, output);
    }
    if (!can_finish) continue;
    mark_saved(state, job, task);
    return true;
  }
  return false;
}

void describe_shortages(State& state) {
  state.stall.space_notes.clear();
  for (const Job* job : list_jobs_that_wait_for_space(state)) {
    const auto other_bytes = static_cast<uint64_t>(state.admission.held_bytes - job->booking.held_bytes);
    state.stall.space_notes[job->get_id()] = fmt::format(
        "waiting for disk space{}{}: {}",
        other_bytes > 0 ? fmt::format(", of which other jobs hold {}", format_size(other_bytes)) : "",
        protects_never_outputs(state, *job)         ? ", to keep two copies of the outputs with rerun=never"
        : has_reserved_rollback_inputs(state, *job) ? ", to keep the outputs with rerun=never that a rollback may read"
                                                    : "",
        describe_shortage(state, *job));
  }
}

bool mirror_waiting_jobs(State& state) {
  return apply_step(state, list_jobs_that_wait_for_space(state), start_mirroring_unless_results_are_larger);
}

bool resolve_shortage(State& state, bool may_fail) {
  const std::vector<Job*> jobs = list_jobs_that_wait_for_space(state);
  if (jobs.empty()) return false;
  if ((may_fail && (apply_step(state, jobs, fail_unfit_tasks) || apply_step(state, jobs, fail_unfit_uploads))) ||
      mirror_waiting_jobs(state))
    return true;
  const bool awaits_collector = has_large_results(state);
  if (!awaits_collector && (apply_step(state, jobs, release_early_copies) ||
                            apply_step(state, state.list_live_jobs(), release_early_copies) ||
                            apply_step(state, jobs, allow_required_evictions))) {
    return true;
  }
  if (reclaim_space_of_other_jobs(state, jobs) || (!awaits_collector && apply_step(state, jobs, risk_rollback_inputs)))
    return true;

  // Further steps need proof: a deadlock, or a job that would not fit even if it were alone.
  const auto is_hopeless = [&](const Job* job) {
    return has_outgrown_disks(state, *job) ||
           (job->collectable_results.empty() &&
            std::cmp_greater(estimate_single_copy_peak(*job), sum_disks(state).capacity_bytes));
  };
  const bool awaits_lost_worker = std::ranges::any_of(jobs, [&](const Job* job) {
    const TaskIndex front = get_front_task(*job);
    return job->tasks[front].is_ready && has_larger_lost_disk(state, job->get_demand(front));
  });
  std::vector<Job*> blocked_jobs = jobs;
  if (is_deadlocked(state, jobs)) {
    // The return of a crashed worker with a larger disk may end the deadlock without that risk.
    const bool may_risk =
        !awaits_lost_worker &&
        std::cmp_less_equal(get_largest_lost_disk_bytes(state), state.admission.largest_limit_bytes) &&
        std::ranges::any_of(jobs, [&](const Job* job) { return must_finish(state, *job); });
    if (apply_step(state, jobs, delete_rewritten_outputs) || (may_risk && apply_step(state, jobs, risk_never_outputs)))
      return true;
    if (apply_step(state, jobs, undercut_hints)) return true;
    const auto keeps_never_outputs = [&](const Job* job) {
      return protects_never_outputs(state, *job) || has_reserved_rollback_inputs(state, *job);
    };
    if (std::ranges::any_of(jobs, keeps_never_outputs)) std::erase_if(blocked_jobs, std::not_fn(is_hopeless));
  } else {
    if (!awaits_collector && !has_other_unfinished_holder(state, jobs) && apply_step(state, jobs, undercut_hints))
      return true;
    std::erase_if(blocked_jobs, std::not_fn(is_hopeless));
    if (apply_step(state, blocked_jobs, delete_rewritten_outputs) || apply_step(state, blocked_jobs, undercut_hints))
      return true;
  }
  if (!may_fail || awaits_lost_worker || blocked_jobs.empty()) return false;
  // An oversized task fails first, and otherwise the job that frees the most for the others.
  fail_for_space(state, *std::ranges::max(blocked_jobs, {}, [&](const Job* job) {
                   return std::pair(is_oversized(state, *job, get_front_task(*job)), job->booking.held_bytes);
                 }));
  return true;
}

}  // namespace handoff
