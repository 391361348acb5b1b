#include "scheduler/core/recovery.h"

#include <absl/container/flat_hash_set.h>

#include "scheduler/core/journal.h"
#include "scheduler/core/missing_objects.h"
#include "scheduler/core/preloads.h"
#include "scheduler/core/replaceability.h"
#include "scheduler/core/replicas.h"
#include "scheduler/core/replication.h"
#include "scheduler/core/retention.h"
#include "scheduler/core/stored_copies.h"
#include "scheduler/core/tasks.h"
#include "scheduler/core/uploads.h"

namespace handoff {
namespace {

// Fails what still waits for `object`. An attempt that is assigned may still succeed; if not, this is called again.
void abandon_object(State& state, Job& job, ObjectIndex object, const std::string& reason) {
  const auto describe = [&](const char* role) {
    return reason.empty() ? "" : fmt::format("{} {} {}", role, job.graph->get_object_name(object), reason);
  };
  if (job.is_pending_result(object)) {
    set_delivery(state, job, object, Delivery::kAbandoned);
    if (!reason.empty()) add_job_error(state, job, describe("result"));
  }
  for (const TaskIndex consumer : job.graph->get_consumers(object)) {
    const TaskRow& row = job.get_row(consumer);
    if (row.state == TaskState::kPending && !job.is_omitted_input(consumer, object))
      fail_task(state, job, consumer, row, describe("input"));
  }
}

// The committed consumers of a task that is stale and cannot rerun have outputs that can never be confirmed.
void fail_committed_consumers(State& state, Job& job, ObjectIndex object) {
  for (const TaskIndex consumer : job.graph->get_consumers(object)) {
    TaskRow row = job.get_row(consumer);
    if (!row.has_committed() || row.is_stale || row.state == TaskState::kAssigned || has_final_skip(job, consumer))
      continue;
    row.is_stale = true;
    fail_task(state, job, consumer, row, "");
  }
}

bool is_lost_before_save(const Job& job, ObjectIndex object) {
  const TaskIndex producer = job.graph->get_producer(object);
  return job.get_row(producer).state == TaskState::kSaving && !job.is_upload(producer) && !job.has_copy(object) &&
         job.objects[object].reference_count > 0;
}

void abandon_unavailable_upload(State& state, Job& job, ObjectIndex object) {
  abandon_object(state, job, object, "has replica_count=0, and the client " + job.uploads.unavailable.at(object));
}

void recover_unavailable_upload(State& state, Job& job, ObjectIndex object) {
  if (!job.is_lost(object)) return;
  if (!was_upload_reopened(job, object)) return abandon_unavailable_upload(state, job, object);
  if (job.objects[object].silent_count > 0) {
    state.worklists.unconfirmed_losses.insert(job.get_key(object));
  } else {
    start_missing_wait(state, job, object);
  }
}

void recover_object(State& state, Job& job, ObjectIndex object) {
  const Object& entry = job.objects[object];
  const TaskIndex producer = job.graph->get_producer(object);
  const TaskRow& row = job.get_row(producer);
  if (job.has_stored_copy(object)) review_stored_copy(state, job, object);
  if (entry.is_available) return;
  if (job.uploads.unavailable.contains(object)) return recover_unavailable_upload(state, job, object);
  if (row.state == TaskState::kSaving && job.is_upload(producer)) {
    if (job.has_copy(object) || job.uploads.in_flight.contains(object) || !entry.is_needed()) return;
    delete_incomplete_replicas(state, job, object);
    job.uploads.unplaced.emplace(job.get_rank(producer), object);
    state.uploading_jobs.insert(job.get_id());
    return;
  }
  if (entry.present_count == 0) delete_incomplete_replicas(state, job, object);
  if (job.is_kept(producer) && !job.exports_results() && job.is_lost(object))
    return reopen_lost_upload(state, job, object);
  // Only a silent worker's loss, not its silence, may fail a task or discard one that cannot rerun.
  const bool is_speculative = job.silent_replica_count > 0 && row.committed_attempt != 0 && !row.is_stale;
  if (is_speculative && (row.state == TaskState::kFailed || !job.can_rerun(producer))) {
    state.worklists.unconfirmed_losses.insert(job.get_key(object));
    return;
  }
  if (row.state == TaskState::kFailed) {
    if (row.is_stale) fail_committed_consumers(state, job, object);
    if (job.has_copy(object) && row.has_committed() && !row.is_stale) return;
    const bool is_explained = !row.has_committed() || row.is_stale;
    return abandon_object(state, job, object,
                          is_explained ? "" : "has replica_count=0 and its producer failed to rerun");
  }
  if (is_lost_before_save(job, object)) {
    return job.can_rerun(producer) ? discard_unsaved_outputs(state, job, producer)
                                   : start_missing_wait(state, job, object);
  }
  if (row.state != TaskState::kDone || !job.is_lost(object)) return;
  if (!job.can_rerun(producer)) return start_missing_wait(state, job, object);
  add_job_event(state, job, "rerun", producer,
                fmt::format("output {} is needed and {}", job.graph->get_object_name(object),
                            entry.silent_count > 0 ? "its holder is silent" : "has replica_count=0"));
  set_task_state(state, job, producer, TaskState::kPending);
}

// Returns whether the list is empty afterwards.
template <typename Handler>
bool process_worklist(State& state, std::deque<Key>& list, Handler handle_entry) {
  size_t entry_count = 0;
  for (const WorkBudget budget(state.metrics, state.options, WorkBudget::kWorklist);
       !list.empty() && !budget.is_spent(); ++state.metrics.lookup_count) {
    if (&list != &state.worklists.finished_components && entry_count++ % kPreloadBatchSize == 0)
      preload_listed_objects(state, list);
    const Key key = list.front();
    list.pop_front();
    if (Job* job = state.find_live_job(get_job_id(key))) handle_entry(state, *job, get_index(key));
  }
  return list.empty();
}

// Whether each needed output of `task` has a responsive holder that satisfies `is_trusted`.
bool has_trusted_holders(const State& state, const Job& job, TaskIndex task,
                         absl::FunctionRef<bool(const WorkerHealth&)> is_trusted) {
  return std::ranges::all_of(job.get_outputs(task), [&](ObjectIndex output) {
    return job.objects[output].reference_count == 0 || job.has_stored_copy(output) || job.is_absent(output) ||
           std::ranges::any_of(job.objects[output].holders, [&](WorkerIndex index) {
             const WorkerEntry& holder = state.get_worker(index);
             return state.is_responsive(holder) && holder.has_present_replica(job.get_key(output)) &&
                    is_trusted(holder.health);
           });
  });
}

// Whether an attempt of `task` is assigned, or one of an ancestor that it waits for.
bool has_rerun_started(State& state, const Job& job, TaskIndex task) {
  absl::flat_hash_set<TaskIndex> visited_tasks;
  for (std::vector<TaskIndex> stack = {task}; !stack.empty();) {
    const TaskIndex next = stack.back();
    stack.pop_back();
    if (job.get_row(next).state == TaskState::kAssigned) return true;
    if (job.get_row(next).state != TaskState::kPending) continue;
    state.metrics.lookup_count += job.get_inputs(next).size();
    for (const ObjectIndex input : job.get_inputs(next)) {
      const TaskIndex producer = job.graph->get_producer(input);
      if (!job.objects[input].is_available && visited_tasks.insert(producer).second) stack.push_back(producer);
    }
  }
  return false;
}

// An exclusion ends by its timer, which does not show that the worker has become reachable. A rerun that takes longer
// than the exclusion would be cancelled each time.
bool should_continue_rerun(State& state, const Job& job, TaskIndex task) {
  const auto is_any = [](const WorkerHealth&) { return true; };
  const auto has_served = [](const WorkerHealth& health) { return health.unreachable_count == 0; };
  return !has_trusted_holders(state, job, task, has_served) && has_trusted_holders(state, job, task, is_any) &&
         has_rerun_started(state, job, task);
}

void release_object(State& state, Job& job, ObjectIndex object) {
  review_rerun(state, job, job.graph->get_producer(object));
  collect_garbage(state, job, object);
}

}  // namespace

void process_object_worklists(State& state) {
  Worklists& lists = state.worklists;
  // A rerun may need an unreferenced object, so nothing is deleted while a loss is unprocessed.
  if (!state.is_in_grace_period() && process_worklist(state, lists.lost_objects, recover_object)) {
    process_worklist(state, lists.finished_components, release_holds);
    process_worklist(state, lists.released_objects, release_object);
  }
  process_worklist(state, lists.underreplicated_objects, replicate_object);
}

void review_inputs(State& state, const Job& job, TaskIndex task) {
  for (const ObjectIndex input : job.get_dependencies(task)) {
    if (!job.objects[input].is_available) state.worklists.lost_objects.push_back(job.get_key(input));
  }
}

void set_rerun_deferral(State& state, bool defers_reruns) {
  for (Job* job : state.list_live_jobs()) {
    job->defers_reruns = defers_reruns;
    for (TaskIndex task = 0; task < job->tasks.size(); ++task) update_readiness(state, *job, task);
  }
}

void review_all_objects(State& state) {
  for (const Job* job : state.list_live_jobs()) {
    for (TaskIndex task = 0; task < job->tasks.size(); ++task) {
      const TaskRow& row = job->get_row(task);
      if (row.committed_attempt == 0 && row.state != TaskState::kFailed) continue;
      for (const ObjectIndex output : job->get_outputs(task)) {
        const Object& entry = job->objects[output];
        const Key key = job->get_key(output);
        if (!entry.is_available && (entry.is_needed() || row.is_stale)) state.worklists.lost_objects.push_back(key);
        if (entry.reference_count == 0 && row.state == TaskState::kPending) {
          state.worklists.released_objects.push_back(key);
        }
      }
    }
  }
}

void expire_missing_objects(State& state) {
  restart_unreachable_waits(state);
  record_missing_waits(state);
  std::vector<Key> expired_keys;
  for (const auto& [key, deadline] : state.missing_objects) {
    if (deadline <= state.now) expired_keys.push_back(key);
  }
  for (const Key key : expired_keys) {
    Job* job = state.find_live_job(get_job_id(key));
    const ObjectIndex object = get_index(key);
    if (job != nullptr && is_lost_before_save(*job, object)) {
      discard_unsaved_outputs(state, *job, job->graph->get_producer(object));
    } else if (job == nullptr || !job->is_lost(object) || !state.missing_objects.contains(key)) {
      state.missing_objects.erase(key);
    } else if (job->uploads.unavailable.contains(object)) {
      abandon_unavailable_upload(state, *job, object);
    } else if (job->can_rerun(job->graph->get_producer(object))) {
      continue;  // A stopped job has waited for this result, and now ends without it.
    } else if (!job->is_upload(job->graph->get_producer(object))) {
      abandon_object(state, *job, object, "has replica_count=0 and its producer has rerun=never");
    } else if (job->has_kept_exports(job->graph->get_producer(object))) {
      abandon_object(
          state, *job, object,
          fmt::format("was kept by --resume, and is now missing or differs below {}. Run with --resume again",
                      job->graph->get_results_url()));
    } else if (state.now >= job->uploads.attached_until) {
      abandon_object(state, *job, object, "has replica_count=0 and was uploaded by the submitter");
    }
  }
}

bool is_rerun_unneeded(const State& state, const Job& job, TaskIndex task) {
  const TaskRow& row = job.get_row(task);
  return row.has_committed() && !row.is_stale &&
         !job.lost_output_cursors.has_match(task, job.get_outputs(task), state.metrics.lookup_count,
                                            [&](ObjectIndex output) { return job.is_lost(output); });
}

bool can_discard_rerun(const State& state, const Job& job, TaskIndex task) {
  // While downloads from a holder that was excluded fail again, its next exclusion or its first success is near.
  const auto is_trusted = [&](const WorkerHealth& health) {
    return health.unreachable_count == 0 || state.now - health.last_failed_to_serve_at > state.options.lease_us;
  };
  // A consumer that an unprocessed loss reopens may still need it.
  return !state.may_have_unprocessed_loss() && is_rerun_unneeded(state, job, task) &&
         has_trusted_holders(state, job, task, is_trusted);
}

void cancel_unneeded_rerun(State& state, Job& job, TaskIndex task) {
  state.worklists.unneeded_reruns.erase(job.get_key(task));
  review_rerun(state, job, task);
}

void review_rerun(State& state, Job& job, TaskIndex task) {
  if (job.get_row(task).state > TaskState::kAssigned) return;
  for (std::vector<TaskIndex> stack = {task}; !stack.empty();) {
    const TaskIndex next = stack.back();
    stack.pop_back();
    const TaskState task_state = job.get_row(next).state;
    if (task_state > TaskState::kAssigned || job.get_row(next).is_revoked ||
        state.worklists.unneeded_reruns.contains(job.get_key(next)) || !is_rerun_unneeded(state, job, next))
      continue;
    const bool is_assigned = task_state == TaskState::kAssigned;
    if ((is_assigned && !can_discard_rerun(state, job, next)) || should_continue_rerun(state, job, next)) {
      state.worklists.unneeded_reruns.insert(job.get_key(next));
      continue;
    }
    if (is_assigned) {
      revoke_all_attempts(state, job, next);
      continue;
    }
    TaskRow row = job.get_row(next);
    row.state = TaskState::kDone;
    if (row.committed_worker != kNone) row.worker = std::exchange(row.committed_worker, kNone);
    update_task(state, job, next, row);
    for (const ObjectIndex input : job.get_inputs(next)) stack.push_back(job.graph->get_producer(input));
  }
}

void discard_unsaved_outputs(State& state, Job& job, TaskIndex task) {
  for (const ObjectIndex output : job.get_outputs(task)) {
    delete_all_replicas(state, job, output, DeleteReason::kUnsaved);
    invalidate_stored_copies(state, job, output);
    end_missing_wait(state, job, output);
  }
  std::vector<ObjectRow> outputs = copy_output_rows(job, task);
  for (ObjectRow& output : outputs) output.attempt = 0;
  TaskRow row = job.get_row(task);
  row.state = TaskState::kPending;
  row.committed_attempt = 0;
  update_task(state, job, task, row, outputs);
  review_inputs(state, job, task);
  add_job_event(state, job, "attempt_failed", task,
                fmt::format("the outputs of attempt {} were dropped before they {}", row.get_attempt(),
                            job.can_rerun(task) ? "were synced" : "had two copies"));
}

void fail_task(State& state, Job& job, TaskIndex task, TaskRow row, const std::string& cause) {
  row.state = TaskState::kFailed;
  row.is_revoked = false;
  update_task(state, job, task, row);
  for (const ObjectIndex output : job.get_outputs(task)) {
    state.worklists.lost_objects.push_back(job.get_key(output));
  }
  if (cause.empty()) return;
  add_job_error(state, job, fmt::format("task {} failed: {}", job.graph->get_task_name(task), cause));
  add_job_event(state, job, "task_failed", task, cause);
}

}  // namespace handoff
