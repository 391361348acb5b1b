// The first two steps wait while uncollected results take over 1% of the largest disk, or while another job holds space
// and needs a larger worker or a client, unless the stalled job would not fit even alone. The third step applies if the
// job, or one that holds space, has a store. If an input file exceeds every disk, its consumers fail.
//
// get_stall_rules in stall.cc lists the events that delay all steps.
#include "scheduler/core/shortage.h"

#include "base/units.h"
#include "scheduler/core/absences.h"
#include "scheduler/core/admission.h"
#include "scheduler/core/attempts.h"
#include "scheduler/core/booking.h"
#include "scheduler/core/commit.h"
#include "scheduler/core/jobs.h"
#include "scheduler/core/journal.h"
#include "scheduler/core/replaceability.h"
#include "scheduler/core/replicas.h"
#include "scheduler/core/replication.h"
#include "scheduler/core/retention.h"
#include "scheduler/core/storage_orders.h"

namespace handoff {
namespace {

// The disk limits of all live workers, with the draining ones, and without temporary reductions.
struct DiskTotals {
  uint64_t pool_bytes = 0;
  uint64_t largest_bytes = 0;
  uint64_t used_bytes = 0;
};

DiskTotals sum_disks(const State& state) {
  DiskTotals totals;
  // A worker that has replaced another has its address, and the other may not be declared lost yet.
  absl::flat_hash_set<std::string_view> addresses;
  for (const WorkerIndex index : state.live_workers | std::views::reverse) {
    const WorkerEntry& worker = state.get_worker(index);
    if (!addresses.insert(worker.data_address).second) continue;
    const uint64_t disk_bytes = std::min(worker.configured_capacity_bytes, kMaxDiskBytes);
    totals.pool_bytes += disk_bytes;
    totals.largest_bytes = std::max(totals.largest_bytes, disk_bytes);
    totals.used_bytes += worker.used_bytes;
  }
  return totals;
}

// Returns the largest disks that `job` has seen, for whose return it waits. None returns to a local run.
DiskTotals get_seen_disks(const State& state, const Job& job, DiskTotals disks) {
  if (state.options.has_fixed_workers) return disks;
  // A worker that was lost just before the submit counts for one absence timeout.
  const uint64_t lost_bytes = get_largest_departed_disk_bytes(state);
  disks.pool_bytes = std::max({disks.pool_bytes, job.totals.max_pool_bytes(), lost_bytes});
  disks.largest_bytes = std::max({disks.largest_bytes, job.totals.max_disk_bytes(), lost_bytes});
  return disks;
}

bool has_seen_larger_disks(const State& state, const Job& job, const DiskTotals& disks) {
  const DiskTotals seen = get_seen_disks(state, job, disks);
  return seen.pool_bytes > disks.pool_bytes || seen.largest_bytes > disks.largest_bytes;
}

// Admission covers no task that takes over half of a disk unannounced.
bool is_oversized(const State& state, const Job& job, TaskIndex task) {
  return job.tasks[task].is_ready &&
         job.get_row(task).min_disk_bytes >
             std::max<uint64_t>(job.graph->get_settings(task).disk_hint_bytes, state.admission.largest_disk_bytes / 2);
}

// Whether the job's first open task is oversized and has 99% of a disk of `largest_bytes`, so that no other job can
// help.
bool has_outgrown_disks(const State& state, const Job& job, uint64_t largest_bytes) {
  const TaskIndex task = get_front_task(job);
  return is_oversized(state, job, task) && std::ranges::any_of(state.live_workers, [&](WorkerIndex index) {
           const WorkerEntry& worker = state.get_worker(index);
           const uint64_t present_bytes = count_input_bytes(job, task) - get_sandbox_input_bytes(job, task) -
                                          count_absent_bytes(job, task, worker);
           return state.is_usable(worker) && worker.can_fit(job.get_demand(task)) &&
                  worker.get_free_bytes() + present_bytes >= largest_bytes / 100 * 99;
         });
}

// Whether the job would not fit `disks` even if it were alone.
bool exceeds_disks(const State& state, const Job& job, const DiskTotals& disks) {
  return has_outgrown_disks(state, job, disks.largest_bytes) ||
         (job.collectable_results.empty() && !job.has_store() &&
          std::cmp_greater(estimate_single_copy_peak(job), disks.pool_bytes));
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
      : job.is_kept(task)   ? fmt::format("the upload of {}, which --resume kept, finds no space", name)
      : job.is_upload(task) ? fmt::format("the upload of {} needs {}", name, format_size(output_bytes))
                            : fmt::format("the outputs of {} cannot be recomputed and need two copies of {}", name,
                                          format_size(output_bytes));
  const DiskTotals disks = sum_disks(state);
  // The totals mislead if most of the pool cannot take second copies.
  const auto copy_capacity_bytes = static_cast<uint64_t>(state.protection.capacity_bytes);
  const std::string copy_limit =
      !job.tasks[task].is_ready && !job.is_upload(task) && copy_capacity_bytes < disks.pool_bytes / 3
          ? fmt::format(
                ". Only {} can take second copies, which need another failure domain and a worker without --ephemeral",
                format_size(copy_capacity_bytes))
          : "";
  return fmt::format(
      "{}; {} workers hold {} that is still needed, with disk limits of {} in all and {} at most{}. Raise "
      "--disk-limit{}",
      need, state.live_workers.size(), format_size(disks.used_bytes), format_size(disks.pool_bytes),
      format_size(disks.largest_bytes), copy_limit,
      job.has_store() ? " or add workers" : ", add workers, or submit the job with the key `store`");
}

void fail_for_space(State& state, Job& job) {
  if (is_oversized(state, job, get_front_task(job))) return fail_oversized_task(state, job, get_front_task(job));
  add_job_error(state, job, "the job does not fit on the workers' disks: " + describe_shortage(state, job));
  fail_job(state, job);
}

// Fails each ready task that would exceed an empty disk. Returns whether there was one.
bool fail_unfit_tasks(State& state, Job& job) {
  const uint64_t largest_bytes = get_seen_disks(state, job, sum_disks(state)).largest_bytes;
  bool has_failed = false;
  for (TaskIndex task = 0; task < job.tasks.size(); ++task) {
    if (!job.tasks[task].is_ready || count_input_bytes(job, task) + job.get_row(task).min_disk_bytes <= largest_bytes ||
        !fits_any_worker(state, job, task)) {
      continue;
    }
    fail_oversized_task(state, job, task);
    has_failed = true;
  }
  return has_failed;
}

// Gives up each upload that would exceed an empty disk, so that only its consumers fail. Returns whether there was one.
bool fail_unfit_uploads(State& state, Job& job) {
  const uint64_t largest_bytes = get_seen_disks(state, job, sum_disks(state)).largest_bytes;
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

// Returns the sorted outputs of `task` whose replicas must outlast its rerun.
std::vector<ObjectIndex> list_outputs_to_keep(const Job& job, TaskIndex task) {
  std::vector<ObjectIndex> outputs;
  std::ranges::copy_if(job.get_outputs(task), std::back_inserter(outputs), [&](ObjectIndex output) {
    return !job.objects[output].holders.empty() && !job.is_stored_durably(output) && is_retained(job, output);
  });
  // The answer is the same for all outputs of a task.
  if (!outputs.empty() && is_replaceable(job, outputs.front())) outputs.clear();
  return outputs;
}

// Deletes the replaceable stored outputs of the job's first open task, if that is a rerun which fits without them.
bool delete_rewritten_outputs(State& state, Job& job) {
  const TaskIndex task = get_front_task(job);
  if (!job.tasks[task].is_ready || !job.can_rerun(task) ||
      count_input_bytes(job, task) + get_booked_bytes(job, task) / job.get_booked_copy_count(task) >
          sum_disks(state).largest_bytes) {
    return false;
  }
  const std::vector<ObjectIndex> kept_outputs = list_outputs_to_keep(job, task);
  std::vector<ObjectIndex> outputs;
  std::ranges::copy_if(job.get_outputs(task), std::back_inserter(outputs), [&](ObjectIndex output) {
    return !job.objects[output].holders.empty() && !std::ranges::binary_search(kept_outputs, output);
  });
  if (outputs.empty()) return false;
  add_job_event(state, job, "rerun", task, "the rerun needs the space of the outputs that it replaces");
  for (const ObjectIndex output : outputs) delete_all_replicas(state, job, output, DeleteReason::kRewritten);
  return true;
}

// A hint may be too high.
bool undercut_hints(State& /*state*/, Job& job) {
  const TaskIndex task = get_front_task(job);
  return job.tasks[task].is_ready && job.graph->get_settings(task).disk_hint_bytes > job.get_row(task).min_disk_bytes &&
         !std::exchange(job.stall.may_undercut_hints, true);
}

// A task with rerun=never should not be killed for space and repeated, so the store is tried first.
bool undercut_hints_of_rerunnable_task(State& state, Job& job) {
  return job.can_rerun(get_front_task(job)) && undercut_hints(state, job);
}

// The space that a job lacks may be held by another job, which has a store.
bool allow_spills(State& state, Job& job) {
  return std::ranges::any_of(state.live_jobs | std::views::values, &Job::has_store) &&
         !std::exchange(job.stall.may_spill, true);
}

// Returns whether `take_step` applied to any of `jobs`.
bool apply_step(State& state, std::span<Job* const> jobs, bool (*take_step)(State&, Job&)) {
  bool has_applied = false;
  for (Job* job : jobs) has_applied |= take_step(state, *job);
  return has_applied;
}

// Whether a collector could free over 1% of the largest disk.
bool has_large_results(const State& state) {
  int64_t spare_bytes = state.admission.largest_disk_bytes / 100;
  return std::ranges::any_of(state.live_jobs | std::views::values, [&](const Job* job) {
    return std::ranges::any_of(job->collectable_results, [&](ObjectIndex result) {
      return (spare_bytes -= static_cast<int64_t>(job->get_size(result))) < 0;
    });
  });
}

// Whether a job outside `waiting_jobs` holds space that it will release once a worker, a client or a delay lets it go
// on. The search has already allowed for the jobs that are running.
bool has_other_blocked_holder(const State& state, std::span<Job* const> waiting_jobs) {
  return std::ranges::any_of(state.live_jobs | std::views::values, [&](Job* job) {
    return job->booking.held_bytes > 0 && job->counts.open_task_count > 0 && job->activity_count == 0 &&
           std::ranges::count(waiting_jobs, job) == 0;
  });
}

// Whether every job that holds space waits for more, and no collector can free any.
bool is_deadlocked(const State& state, std::span<Job* const> waiting_jobs) {
  // An attempt without an estimate reserves space until it ends, although its job books nothing for it.
  const auto is_reserved = [&](WorkerIndex index) { return state.get_worker(index).guessed_attempt_count > 0; };
  if (std::ranges::any_of(state.live_workers, is_reserved)) return false;
  return std::ranges::all_of(state.live_jobs | std::views::values, [&](Job* job) {
    return job->collectable_results.empty() && !awaits_storage(*job) &&
           (job->booking.held_bytes == 0 || std::ranges::count(waiting_jobs, job) > 0);
  });
}

// Whether the job's first open task is a rerun beside outputs that it may be unable to replace.
bool is_blocked_by_last_copies(const State& state, const Job& job) {
  const TaskIndex task = get_front_task(job);
  return !state.options.has_fixed_workers && job.tasks[task].is_ready && !list_outputs_to_keep(job, task).empty();
}

// The last step. Returns whether a task or a job has failed.
bool fail_hopeless_job(State& state, std::span<Job* const> waiting_jobs) {
  std::vector<Job*> jobs;
  std::ranges::copy_if(waiting_jobs, std::back_inserter(jobs),
                       [&](Job* job) { return !awaits_storage(*job) && !must_keep_outputs(state, *job); });
  if (apply_step(state, jobs, fail_unfit_tasks) || apply_step(state, jobs, fail_unfit_uploads)) return true;
  const DiskTotals disks = sum_disks(state);
  const bool has_deadlock = is_deadlocked(state, waiting_jobs);
  std::erase_if(jobs, [&](const Job* job) {
    if (exceeds_disks(state, *job, get_seen_disks(state, *job, disks))) return false;
    if (!has_deadlock || is_blocked_by_last_copies(state, *job)) return true;
    // A job that is alone and cannot go on exceeds the present pool.
    if (job->booking.held_bytes == state.admission.held_bytes) return has_seen_larger_disks(state, *job, disks);
    return job->booking.held_bytes == 0 || get_largest_departed_disk_bytes(state) > 0;
  });
  if (jobs.empty()) return false;
  // An oversized task fails first, and otherwise the job that frees the most for the others.
  fail_for_space(state, *std::ranges::max(jobs, {}, [&](const Job* job) {
                   return std::pair(is_oversized(state, *job, get_front_task(*job)), job->booking.held_bytes);
                 }));
  return true;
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

std::optional<ObjectIndex> find_blocked_output(State& state, Job& job) {
  const TaskIndex front = get_front_task(job);
  if (job.get_row(front).state != TaskState::kSaving || job.can_rerun(front)) return std::nullopt;
  // Such a task waits for the store or for a worker, and not for space.
  if (!job.is_upload(front) && (job.has_store() || job.awaits_protection)) return std::nullopt;
  for (const ObjectIndex output : job.get_outputs(front)) {
    if (!is_saved(state, job, output) && !can_add_copy(state, job, output, EvictionCost::kKeptLastCopy)) return output;
  }
  return std::nullopt;
}

bool waits_for_space(State& state, Job& job) {
  if (job.counts.open_task_count == 0 || job.is_stopped) return false;
  const TaskIndex front = get_front_task(job);
  return find_blocked_output(state, job) || (job.tasks[front].is_ready && fits_any_worker(state, job, front));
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
    if (find_blocked_output(state, *job)) return true;
    const bool may_start = job->is_upload(front) || (job->tasks[front].is_ready && fits_any_worker(state, *job, front));
    return may_start && is_admitted_after_release(state, *job, front, result_bytes);
  });
}

bool must_keep_outputs(const State& state, const Job& job) {
  return job.booking.has_never_task && !state.options.has_fixed_workers &&
         std::ranges::any_of(std::views::iota(ObjectIndex{0}, job.graph->get_object_count()), [&](ObjectIndex object) {
           return job.is_never_output(object) && job.has_copy(object) && is_retained(job, object);
         });
}

void record_largest_disks(State& state) {
  if (state.live_jobs.empty()) return;
  const DiskTotals disks = sum_disks(state);
  bool has_changed = false;
  for (Job* job : state.live_jobs | std::views::values) {
    if (disks.pool_bytes <= job->totals.max_pool_bytes() && disks.largest_bytes <= job->totals.max_disk_bytes())
      continue;
    pb::JobTotals& totals = state.change_totals(*job);
    totals.set_max_pool_bytes(std::max(totals.max_pool_bytes(), disks.pool_bytes));
    totals.set_max_disk_bytes(std::max(totals.max_disk_bytes(), disks.largest_bytes));
    has_changed = true;
  }
  if (has_changed) record_changed_totals(state);
}

bool exceeds_every_disk(const State& state, const Job& job, TaskIndex task) {
  const uint64_t bytes = count_input_bytes(job, task) + job.get_row(task).min_disk_bytes;
  return std::cmp_greater(bytes, state.admission.largest_limit_bytes) && !state.is_in_grace_period() &&
         !has_absent_worker(state) && bytes > get_seen_disks(state, job, sum_disks(state)).largest_bytes &&
         !must_keep_outputs(state, job);
}

std::string describe_space_wait(const State& state, const Job& job) {
  std::string note = "waiting for disk space";
  const int64_t other_bytes = state.admission.held_bytes - job.booking.held_bytes;
  if (other_bytes > 0)
    note += fmt::format(", of which other jobs hold {}", format_size(static_cast<uint64_t>(other_bytes)));
  // The linear scans are spared while the job merely waits for its turn.
  if (job.stall.exhausted_at != 0) {
    const DiskTotals disks = sum_disks(state);
    if (other_bytes > 0) {
      const auto get_other_bytes = [&](const Job* other) { return other == &job ? 0 : other->booking.held_bytes; };
      note +=
          fmt::format(" (most of all job {})", std::ranges::max(state.list_live_jobs(), {}, get_other_bytes)->get_id());
    }
    if (must_keep_outputs(state, job)) {
      note += ", to keep its outputs with rerun=never";
    } else if (is_blocked_by_last_copies(state, job)) {
      note += ", to keep outputs whose rerun would be rejected if it wrote other bytes";
    } else if (has_seen_larger_disks(state, job, disks)) {
      const DiskTotals seen = get_seen_disks(state, job, disks);
      note += fmt::format(", because the workers have had disk limits of {} in all and {} at most",
                          format_size(seen.pool_bytes), format_size(seen.largest_bytes));
    }
  }
  return fmt::format("{}: {}", note, describe_shortage(state, job));
}

bool resolve_shortage(State& state, std::span<Job* const> jobs, bool may_fail) {
  // The steps that may waste work are left out while a collector or another job may still release enough space.
  const bool may_gain_space = has_large_results(state) || has_other_blocked_holder(state, jobs);
  const DiskTotals disks = sum_disks(state);
  std::vector<Job*> blocked_jobs;
  std::ranges::copy_if(jobs, std::back_inserter(blocked_jobs),
                       [&](const Job* job) { return !may_gain_space || exceeds_disks(state, *job, disks); });
  return apply_step(state, blocked_jobs, delete_rewritten_outputs) ||
         apply_step(state, blocked_jobs, undercut_hints_of_rerunnable_task) || apply_step(state, jobs, allow_spills) ||
         apply_step(state, blocked_jobs, undercut_hints) || (may_fail && fail_hopeless_job(state, jobs));
}

}  // namespace handoff
