#include "scheduler/core/jobs.h"

#include "base/checksum.h"
#include "base/populate.h"
#include "base/status.h"
#include "base/units.h"
#include "scheduler/core/absences.h"
#include "scheduler/core/attempts.h"
#include "scheduler/core/booking.h"
#include "scheduler/core/commit.h"
#include "scheduler/core/digests.h"
#include "scheduler/core/exports.h"
#include "scheduler/core/held_jobs.h"
#include "scheduler/core/journal.h"
#include "scheduler/core/missing_objects.h"
#include "scheduler/core/replicas.h"
#include "scheduler/core/retry_delays.h"
#include "scheduler/core/shortage.h"
#include "scheduler/core/skips.h"
#include "scheduler/core/store_cleanup.h"
#include "scheduler/core/stored_copies.h"
#include "scheduler/core/takeover.h"
#include "scheduler/core/tasks.h"
#include "scheduler/core/uploads.h"
#include "scheduler/core/usage.h"

namespace handoff {
namespace {

// Ended jobs keep their graphs and task rows up to this many tasks, and bytes of events and reports, in all. The latest
// one always does.
constexpr size_t kMaxRetainedTaskCount = 250000;
constexpr size_t kMaxRetainedHistoryBytes = 128 << 20;
constexpr size_t kMaxEndedJobCount = 1000;
constexpr uint32_t kMaxArrayCount = 100;

// Until an upload is saved, its rows follow from the graph and are not journaled.
void derive_upload_rows(Job& job) {
  for (TaskIndex task = 0; task < job.journaled.tasks.size(); ++task) {
    if (!job.is_upload(task) || job.get_row(task).state != TaskState::kPending) continue;
    job.journaled.tasks[task] = {.attempt_count = 1,
                                 .committed_attempt = 1,
                                 .state = job.has_kept_exports(task) ? TaskState::kDone : TaskState::kSaving};
    if (!job.is_live()) continue;
    for (const ObjectIndex output : job.get_outputs(task)) {
      if (job.graph->get_consumers(output).empty()) continue;
      const ObjectContent content = job.graph->get_upload_content(output);
      job.journaled.objects.get_mutable(output) = make_object_row(content, 1);
      job.journaled.objects.get_mutable(output).is_exported = job.has_kept_exports(task) && !content.is_absent;
    }
  }
}

void derive_job(Job& job) {
  derive_upload_rows(job);
  job.totals = job.journaled.totals;
  if (!job.plan) job.plan = std::make_shared<const JobPlan>(build_job_plan(*job.graph));
  derive_job_tables(job);
  derive_booking(job);
  for (TaskIndex task = 0; task < job.tasks.size(); ++task) {
    job.tasks[task].is_ready =
        job.tasks[task].missing_input_count == 0 && job.get_row(task).state == TaskState::kPending;
    job.ready_task_count += job.tasks[task].is_ready ? 1 : 0;
  }
}

std::vector<ObjectIndex> list_unsaved_uploads(const Job& job) {
  std::vector<ObjectIndex> objects;
  for (const UploadRecord& upload : job.graph->get_uploads()) {
    if (job.objects[upload.object].is_needed() && !job.has_stored_copy(upload.object) && !upload.is_absent)
      objects.push_back(upload.object);
  }
  return objects;
}

absl::Status check_upload_size(const State& state, const Job& job) {
  uint64_t upload_bytes = 0;
  for (const ObjectIndex object : list_unsaved_uploads(job)) {
    if (!job.can_recompute(object)) upload_bytes += job.get_size(object);
  }
  if (upload_bytes <= get_largest_departed_disk_bytes(state)) return absl::OkStatus();
  uint64_t capacity_bytes = 0;
  uint64_t worker_count = 0;
  for (const WorkerIndex index : state.live_workers) {
    const WorkerEntry& worker = state.get_worker(index);
    // A job that fits on one worker must finish, if necessary with one copy.
    if (worker.session == SessionState::kAwaited || upload_bytes <= worker.configured_capacity_bytes)
      return absl::OkStatus();
    capacity_bytes += worker.configured_capacity_bytes;
    ++worker_count;
  }
  const uint64_t copy_count = std::min<uint64_t>(worker_count, 2);
  if (upload_bytes * copy_count <= capacity_bytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(fmt::format(
      "the job's input files are {}, and {} copies of them do not fit the disk limits of the {} workers, {} in all. "
      "Let the first task of each sample fetch bulk data instead of listing it in [files]",
      format_size(upload_bytes), copy_count, worker_count, format_size(capacity_bytes)));
}

void activate_job(State& state, Job& job) {
  const JobId id = job.get_id();
  job.uploads.last_request_at = state.now;
  job.stall.last_active_at = state.now;
  state.stall = {};
  book_job(state, job, 1);
  if (job.booking.copy_count != state.admission.copy_count) state.admission.outdated_profiles.insert(id);
  if (job.counts.open_upload_count > 0) state.uploading_jobs.insert(id);
  if (job.is_held()) state.held_jobs.insert(id);
  job.hold_started_at = state.now - static_cast<TimeUs>(job.totals.held_elapsed_ms()) * kMillisecond;
  if (!job.totals.missing_objects().empty()) state.jobs_with_waits.insert(id);
  state.worklists.changed_jobs.insert(id);
  state.notify_change({Change::kJobStarted, job.get_key(0)});
  update_protection_wait(state, job);
  activate_stored_copies(state, job);
  activate_absent_objects(state, job);
  for (TaskIndex task = 0; task < job.tasks.size(); ++task) {
    restore_retry_delay(state, job, task);
    restore_failure_history(state, job, task);
    if (job.lacks_check_receipt(task)) state.storage.unexported_tasks.insert(job.get_key(task));
    if (job.get_row(task).state != TaskState::kSaving) continue;
    state.saving_tasks.insert(job.get_key(task));
    // After a restart, the grace period has yet to begin, so the outputs of rerun=never would count as lost.
    if (job.can_rerun(task) || job.is_upload(task)) finish_saving(state, job, task);
  }
}

Job* find_held_job(const State& state, const std::string& token) {
  const auto entry = state.jobs_by_token.find(token);
  return entry != state.jobs_by_token.end() && state.held_jobs.contains(entry->second)
             ? state.find_live_job(entry->second)
             : nullptr;
}

// Attempts that have started continue until the job ends.
void stop_tasks(State& state, Job& job) {
  if (job.is_stopped) return;
  book_job(state, job, -1);
  job.is_stopped = true;
  book_job(state, job, 1);
  for (TaskIndex task = 0; task < job.tasks.size(); ++task) {
    const TaskRow& row = job.get_row(task);
    if (row.state == TaskState::kAssigned) retract_attempt(state, state.get_worker(row.worker), job.get_key(task));
    update_readiness(state, job, task);
  }
}

// Starts the wait for each lost result that descends from an output of rerun=never, which a resume could recompute only
// by running that task again. Returns whether such a wait has yet to end, and otherwise names those results in errors.
bool await_derived_results(State& state, const Job& job) {
  if (!job.booking.has_never_task) return false;
  bool has_waits = false;
  std::vector<ObjectIndex> results;
  std::vector<bool> is_derived(job.tasks.size());
  for (const TaskIndex task : job.plan->task_order) {
    is_derived[task] = std::ranges::any_of(job.graph->get_inputs(task), [&](ObjectIndex input) {
      return job.is_never_output(input) || is_derived[job.graph->get_producer(input)];
    });
    if (!is_derived[task] || !job.get_row(task).has_committed() || !job.is_current(task)) continue;
    for (const ObjectIndex output : job.get_outputs(task)) {
      if (!job.is_pending_result(output) || !job.is_lost(output)) continue;
      start_missing_wait(state, job, output);
      results.push_back(output);
      has_waits |= state.missing_objects.at(job.get_key(output)) > state.now;
    }
  }
  if (has_waits) return true;
  for (const ObjectIndex result : results) {
    add_job_error(state, job,
                  fmt::format("result {} has replica_count=0, and the stopped job does not rerun its producer",
                              job.graph->get_object_name(result)));
  }
  return false;
}

// During the grace period, the holder of any pending result may still report it. A lost result that depends on
// rerun=never is awaited for --missing-input-timeout.
bool await_collectable_results(State& state, const Job& job) {
  if (!job.collectable_results.empty() || has_exportable_receipt(job)) return true;
  if (job.counts.pending_result_count == 0) return false;
  const auto is_result = [&](Key key) {
    return get_job_id(key) == job.get_id() && job.is_pending_result(get_index(key));
  };
  const auto is_never_result = [&](Key key) { return is_result(key) && job.is_never_output(get_index(key)); };
  return state.may_have_unprocessed_loss() || job.silent_replica_count > 0 ||
         std::ranges::any_of(state.worklists.unconfirmed_losses, is_never_result) ||
         std::ranges::any_of(get_missing_objects(state, job) | std::views::keys, is_never_result) ||
         await_derived_results(state, job);
}

void limit_retention(State& state) {
  const auto release_graph = [&](JobId id) {
    if (state.jobs.at(id)->graph == nullptr) return;
    state.outbox.get_effects().released_graphs.push_back(state.jobs.at(id)->journaled.token);
    commit_record(state, [&](pb::JournalRecord& record) {
      build_usage_record(*state.jobs.at(id), kMaxArrayCount, record.mutable_usage());
    });
  };
  size_t& released_count = state.released_job_count;
  const auto get_history_bytes = [&](size_t index) {
    const Job& job = *state.jobs.at(state.ended_jobs[index]);
    return job.graph == nullptr ? 0 : job.journaled.get_history_bytes();
  };
  size_t history_bytes = 0;
  for (size_t index = released_count; index < state.ended_jobs.size(); ++index) {
    history_bytes += get_history_bytes(index);
  }
  while ((state.retained_task_count > kMaxRetainedTaskCount || history_bytes > kMaxRetainedHistoryBytes) &&
         released_count + 1 < state.ended_jobs.size()) {
    history_bytes -= get_history_bytes(released_count);
    release_graph(state.ended_jobs[released_count++]);
  }
  while (state.ended_jobs.size() > kMaxEndedJobCount) {
    // The highest id stays, because the next job's id follows from it.
    const JobId id = state.ended_jobs[state.ended_jobs[0] == state.jobs.rbegin()->first ? 1 : 0];
    release_graph(id);
    commit_record(state, [&](pb::JournalRecord& record) { record.set_job_removed(id); });
    released_count -= std::min<size_t>(released_count, 1);
  }
}

}  // namespace

std::shared_ptr<Job> prepare_job(std::shared_ptr<const JobGraph> graph) {
  const JobGraph& planned_graph = *graph;
  return prepare_job(std::move(graph), [&] { return build_job_plan(planned_graph); });
}

std::shared_ptr<Job> prepare_job(std::shared_ptr<const JobGraph> graph, absl::FunctionRef<JobPlan()> get_plan) {
  auto job = std::make_shared<Job>();
  resize_and_populate(job->journaled.tasks, graph->get_task_count());
  resize_and_populate(job->tasks, graph->get_task_count());
  resize_and_populate(job->objects, graph->get_object_count());
  resize_and_populate(job->booking.release_ranks, graph->get_object_count());
  job->journaled.objects = ObjectRows(graph->get_object_count());
  job->graph = std::move(graph);
  job->plan = std::make_shared<const JobPlan>(get_plan());
  derive_job(*job);
  return job;
}

void release_object_pages(State& state) {
  for (const auto& [id, job] : state.live_jobs)
    job->object_pages.release_next_blocks(std::as_writable_bytes(std::span(job->objects)));
}

absl::StatusOr<JobId> accept_job(State& state, const std::string& token, std::shared_ptr<Job> job) {
  if (const auto existing = state.jobs_by_token.find(token); existing != state.jobs_by_token.end()) {
    state.outbox.get_effects().released_graphs.push_back(token);
    state.free_in_background(std::move(job));
    // A repeated submit shows that the submitter is still there.
    if (Job* live_job = state.find_live_job(existing->second)) live_job->uploads.last_request_at = state.now;
    return existing->second;
  }
  if (const std::optional<JobId> removed_id = state.removed_jobs.find_job(hash_bytes(token).low)) {
    state.outbox.get_effects().released_graphs.push_back(token);
    return *removed_id;
  }
  absl::Status status = check_protection_is_possible(state, *job);
  status.Update(check_upload_size(state, *job));
  if (!status.ok()) {
    state.outbox.get_effects().released_graphs.push_back(token);
    return status;
  }
  const auto fill_record = [&](pb::JournalRecord& record) {
    job->journaled.encode_job(record.mutable_job());
    record.mutable_job()->set_job(state.jobs.empty() ? 1 : state.jobs.rbegin()->first + 1);
    record.mutable_job()->set_token(token);
    record.mutable_job()->set_submitted_at_unix_ms(state.unix_ms);
  };
  commit_record(state, fill_record, job);
  for (const WorkerIndex index : state.live_workers)
    state.outbox.add_job_token(state.get_worker(index), job->journaled);
  add_job_event(state, *job, "submitted", kNone,
                fmt::format("{} tasks", job->counts.open_task_count - job->counts.open_upload_count));
  state.change_totals(*job).set_needs_persistent_copy(true);
  activate_job(state, *job);
  measure_protection(state);
  record_largest_disks(state);
  if (Job* held_job = find_held_job(state, job->graph->get_held_job_token())) {
    take_over_job(state, *job, *held_job);
    // The next resume must find the adopted outputs, even if this client never binds the job to its directory.
    *state.change_totals(*job).mutable_results_directory() = held_job->totals.results_directory();
    record_changed_totals(state);
    end_job(state, *held_job, "failed");
  }
  for (const ObjectIndex object : list_unsaved_uploads(*job)) {
    job->uploads.unplaced.emplace(job->get_rank(job->graph->get_producer(object)), object);
  }
  return job->get_id();
}

absl::Status load_jobs(State& state, const GraphLoader& load_graph) {
  for (auto& [id, job] : state.jobs) {
    const JournaledJob& journaled = job->journaled;
    if (!job->is_live() && journaled.tasks.empty()) continue;
    HANDOFF_ASSIGN_OR_RETURN(const PlannedGraph loaded, load_graph(journaled.token));
    job->graph = loaded.graph;
    if (job->graph->get_task_count() != journaled.tasks.size() ||
        (job->is_live() && job->graph->get_object_count() != journaled.objects.size())) {
      return absl::DataLossError(fmt::format("the stored graph of job {} has task_count={}, and the journal has {}", id,
                                             job->graph->get_task_count(), journaled.tasks.size()));
    }
    if (job->is_live()) {
      job->plan = loaded.plan;
      derive_job(*job);
    } else {
      derive_upload_rows(*job);
    }
  }
  return absl::OkStatus();
}

absl::Status restore_jobs(State& state, const GraphLoader& load_graph) {
  HANDOFF_RETURN_IF_ERROR(load_jobs(state, load_graph));
  for (Job* job : state.list_live_jobs()) {
    activate_job(state, *job);
    if (job->totals.has_attached_client()) await_attached_client(state, *job);
  }
  return absl::OkStatus();
}

pb::JobStatus summarize_job(const State& state, const Job& job) {
  const JournaledJob& journaled = job.journaled;
  pb::JobStatus status = journaled.final_status.value_or(pb::JobStatus());
  status.set_token(journaled.token);
  if (!job.is_live()) return status;
  const auto count_tasks = [&](TaskState task_state) {
    return job.counts.tasks_by_state[static_cast<int>(task_state)];
  };
  status.set_id(journaled.id);
  *status.mutable_results_directory() = job.totals.results_directory();
  status.set_name(job.graph->get_name());
  status.set_priority(job.graph->get_priority());
  status.set_state(job.counts.open_task_count > 0 && !job.is_stopped ? "running" : "collecting");
  if (job.is_held()) status.set_state("held");
  status.set_held_until_unix_ms(get_hold_deadline_unix_ms(state, job));
  pb::TaskCounts& counts = *status.mutable_task_counts();
  counts.set_waiting(count_tasks(TaskState::kPending) - job.ready_task_count);
  counts.set_ready(job.ready_task_count);
  counts.set_running(count_tasks(TaskState::kAssigned) + count_tasks(TaskState::kSaving));
  counts.set_finished(count_tasks(TaskState::kDone) - job.counts.skipped_task_count);
  counts.set_skipped(job.counts.skipped_task_count);
  counts.set_failed(count_tasks(TaskState::kFailed) - job.counts.cancelled_task_count);
  counts.set_cancelled(job.counts.cancelled_task_count);
  status.set_adopted_task_count(journaled.takeover.task_count());
  status.set_attempt_count(job.counts.attempt_count - journaled.takeover.task_count());
  summarize_uploads(job, /*is_ending=*/false, &status);
  status.set_backup_count(job.totals.backup_count());
  status.set_rerun_count(job.counts.rerun_count);
  status.set_bytes_written(job.totals.bytes_written());
  *status.mutable_unreproduced_fingerprints() = job.totals.unreproduced_fingerprints();
  status.set_bytes_transferred(job.totals.bytes_transferred());
  status.set_peak_bytes_stored(job.totals.peak_bytes_stored());
  status.set_bytes_stored(job.bytes_stored);
  status.set_store_url(job.graph->get_store_url());
  status.set_results_url(job.graph->get_results_url());
  status.set_bytes_imported(job.totals.bytes_imported());
  status.set_bytes_exported(job.totals.bytes_exported());
  status.set_bytes_spilled(job.totals.bytes_spilled());
  status.set_bytes_in_store(job.storage.bytes_in_store);
  status.set_task_seconds(to_seconds(static_cast<TimeUs>(job.totals.task_time_us())));
  status.set_rerun_seconds(to_seconds(static_cast<TimeUs>(job.totals.rerun_time_us())));
  status.set_result_count(job.counts.result_count);
  status.set_kept_result_count(job.graph->get_kept_result_count());
  status.set_delivered_result_count(job.counts.delivered_result_count);
  status.set_absent_result_count(job.counts.absent_result_count);
  status.set_uncollected_result_count(job.collectable_results.size());
  status.set_submitted_at_unix_ms(journaled.submitted_at_unix_ms);
  const int64_t end_unix_ms =
      job.is_held() ? job.totals.held_until_unix_ms() - static_cast<int64_t>(get_hold_duration_ms(job)) : state.unix_ms;
  status.set_elapsed_seconds(static_cast<double>(std::max<int64_t>(0, end_unix_ms - journaled.submitted_at_unix_ms)) /
                             1000);
  for (const std::string& error : journaled.errors) status.add_errors(error);
  for (uint32_t index = 0; index < job.arrays.size() && status.arrays_size() < int{kMaxArrayCount}; ++index) {
    const ArrayProgress& progress = job.arrays[index];
    if (progress.task_count == 0) continue;
    pb::ArrayStatus& array = *status.add_arrays();
    array.set_name(job.graph->get_array(index).name);
    array.set_task_count(progress.task_count);
    array.set_finished(progress.finished_count);
    array.set_skipped(progress.skipped_count);
    array.set_failed(progress.failed_count);
    array.set_running(progress.running_count);
    array.set_mean_run_seconds(static_cast<double>(progress.run_time_ms) / 1000 /
                               std::max(progress.finished_count, 1U));
  }
  return status;
}

void end_job(State& state, Job& job, const char* final_state) {
  const JobId id = job.get_id();
  pb::JobStatus status = summarize_job(state, job);
  status.set_state(final_state);
  summarize_uploads(job, /*is_ending=*/true, &status);
  status.set_bytes_stored(0);
  status.set_bytes_in_store(0);
  if (status.state() == "failed" && !job.is_held()) {
    status.add_notes(
        "the outputs that are not results were deleted; with hold_on_failure = \"24h\" in the job, a cluster keeps "
        "them for --resume");
  }
  pb::TaskCounts& counts = *status.mutable_task_counts();
  counts.set_cancelled(counts.cancelled() + counts.waiting() + counts.ready() + counts.running());
  counts.set_waiting(0);
  counts.set_ready(0);
  counts.set_running(0);
  for (pb::ArrayStatus& array : *status.mutable_arrays()) array.set_running(0);
  record_absent_objects(state, job);
  record_final_digests(state, job, status.state() == "finished");
  add_job_event(state, job, "ended", kNone, final_state);
  state.log_line(fmt::format("job {} {} after {:.1f}s", id, final_state, status.elapsed_seconds()));

  for (const WorkerIndex index : state.live_workers) {
    WorkerEntry& worker = state.get_worker(index);
    unregister_job_attempts(state, job, worker);
    state.outbox.add_message(worker)->mutable_drop_job()->set_job(id);
  }
  forget_job_replicas(state, job);
  delete_store_prefixes(state, id);
  forget_retry_delays(state, job);
  book_job(state, job, -1);
  state.admission.started_jobs.erase({job.booking.listed_need_bytes, id});
  state.saving_tasks.erase(state.saving_tasks.lower_bound(job.get_key(0)),
                           state.saving_tasks.upper_bound(job.get_key(kNone)));
  state.uploading_jobs.erase(id);
  state.held_jobs.erase(id);
  state.worklists.changed_jobs.insert(id);
  state.stall = {};
  state.notify_change({Change::kJobEnded, job.get_key(0)});
  commit_record(state, [&](pb::JournalRecord& record) { *record.mutable_job_ended() = std::move(status); });
  limit_retention(state);
}

void fail_job(State& state, Job& job) {
  if (get_hold_duration_ms(job) == 0) return end_job(state, job, "failed");
  // A held job has no open upload.
  pb::JobStatus status;
  summarize_uploads(job, /*is_ending=*/true, &status);
  state.change_totals(job).set_submit_error(status.upload_error());
  hold_job(state, job);
}

void expire_held_jobs(State& state) {
  for (const JobId id : std::vector(state.held_jobs.begin(), state.held_jobs.end())) {
    Job& job = *state.find_live_job(id);
    get_remaining_hold_ms(state, job) <= 0 ? end_job(state, job, "failed") : record_hold_progress(state, job);
  }
}

void end_completed_jobs(State& state, const absl::btree_set<JobId>& ids) {
  for (const JobId id : ids) {
    Job* job = state.find_live_job(id);
    if (job == nullptr || job->is_held()) continue;
    const uint32_t max_failed_tasks = job->graph->get_max_failed_tasks();
    const std::string submit_error = job->totals.submit_error();
    if (job->counts.open_task_count == 0 && job->counts.pending_result_count == 0 && submit_error.empty()) {
      if (has_exportable_receipt(*job)) continue;
      const bool has_failed =
          !job->journaled.errors.empty() || job->counts.tasks_by_state[static_cast<int>(TaskState::kFailed)] > 0;
      has_failed ? fail_job(state, *job) : end_job(state, *job, "finished");
    } else if (!submit_error.empty() || (max_failed_tasks != 0 && job->exhausted_task_count >= max_failed_tasks)) {
      if (await_collectable_results(state, *job)) {
        stop_tasks(state, *job);
        state.worklists.changed_jobs.insert(id);
        continue;
      }
      add_job_error(state, *job,
                    !submit_error.empty() ? submit_error
                                          : fmt::format("the job was stopped: {} tasks failed and max_failed_tasks={}",
                                                        job->exhausted_task_count, max_failed_tasks));
      fail_job(state, *job);
    }
  }
}

}  // namespace handoff
