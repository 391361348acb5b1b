#include "scheduler/core/commit.h"

#include <absl/container/flat_hash_set.h>

#include "scheduler/core/booking.h"
#include "scheduler/core/digests.h"
#include "scheduler/core/exports.h"
#include "scheduler/core/journal.h"
#include "scheduler/core/recovery.h"
#include "scheduler/core/replaceability.h"
#include "scheduler/core/replicas.h"
#include "scheduler/core/replication.h"
#include "scheduler/core/retention.h"
#include "scheduler/core/stored_copies.h"
#include "scheduler/core/tasks.h"
#include "scheduler/core/usage.h"

namespace handoff {
namespace {

bool has_outdated_producer(const State& state, const Job& job, TaskIndex task) {
  return job.outdated_input_cursors.has_match(
      task, job.graph->get_inputs(task), state.metrics.lookup_count,
      [&](ObjectIndex input) { return !job.is_current(job.graph->get_producer(input)); });
}

// Call after the task's is_stale, has_stale_ancestor or has_committed changed. The outputs of a committed task with a
// stale ancestor are unavailable until that ancestor's rerun shows whether they have to change.
void propagate_staleness(State& state, Job& job, TaskIndex origin) {
  std::vector<TaskIndex> stack = {origin};
  while (!stack.empty()) {
    const TaskIndex task = stack.back();
    stack.pop_back();
    const bool is_outdated = !job.is_current(task);
    for (const ObjectIndex output : job.get_outputs(task)) {
      update_availability(state, job, output);
      for (const TaskIndex consumer : job.graph->get_consumers(output)) {
        if (!job.get_row(consumer).has_committed() || job.tasks[consumer].has_stale_ancestor == is_outdated) continue;
        if (has_final_skip(job, consumer) || (!is_outdated && has_outdated_producer(state, job, consumer))) continue;
        job.tasks[consumer].has_stale_ancestor = is_outdated;
        stack.push_back(consumer);
      }
    }
  }
}

bool has_unsaved_output(State& state, const Job& job, TaskIndex task) {
  return job.unsaved_output_cursors.has_match(task, job.get_outputs(task), state.metrics.lookup_count,
                                              [&](ObjectIndex output) { return !is_saved(state, job, output); });
}

// Handles a consumer that has read, or is reading, the old bytes of `input`.
void roll_back_consumer(State& state, Job& job, TaskIndex consumer, ObjectIndex input, bool keeps_commit) {
  if (has_final_skip(job, consumer)) return;
  // This comes first, because no record changes a task with two attempts except to drop one.
  if (job.get_row(consumer).state == TaskState::kAssigned) revoke_all_attempts(state, job, consumer);
  TaskRow row = job.get_row(consumer);
  if (row.state == TaskState::kSaving && !keeps_commit) return discard_unsaved_outputs(state, job, consumer);
  if (row.has_committed() && !keeps_commit && !row.is_stale) {
    const std::string cause = fmt::format("input {} changed in a rerun", job.graph->get_object_name(input));
    row.is_stale = true;
    // Only the journal of release 0.5.0 or an earlier one can have a finished task with rerun=never below a stale one.
    if (row.state == TaskState::kFailed || !job.can_rerun(consumer)) {
      fail_task(state, job, consumer, row,
                cause + (job.can_rerun(consumer) ? ", and the task had failed" : ", and the task has rerun=never"));
    } else {
      if (row.state == TaskState::kDone) row.state = TaskState::kPending;
      update_task(state, job, consumer, row);
      add_job_event(state, job, "rerun", consumer, cause);
    }
    propagate_staleness(state, job, consumer);
  }
}

// How a report differs from the task's last commit.
struct OutputChanges {
  bool has_new_presence = false;  // An output has become present or absent.
  bool keeps_consumers = false;   // The difference does not matter to those that have committed.
  // Those with other bytes. With `has_new_presence`, each that is or was present: the consumers of an output with the
  // same bytes may have read those of an earlier equivalent attempt.
  std::vector<ObjectIndex> outputs;
};

OutputChanges compare_outputs(const Job& job, TaskIndex task, const pb::AttemptFinished& report) {
  const TaskRow& row = job.get_row(task);
  const auto get_content = [&](ObjectIndex output) {
    return from_proto(report.outputs(static_cast<int>(output - job.graph->get_first_output(task))));
  };
  OutputChanges changes;
  if (row.has_committed()) {
    changes.has_new_presence = std::ranges::any_of(job.get_outputs(task), [&](ObjectIndex output) {
      return get_content(output).is_absent != job.is_absent(output);
    });
    std::ranges::copy_if(job.get_outputs(task), std::back_inserter(changes.outputs), [&](ObjectIndex output) {
      return get_content(output) != job.get_object_row(output).get_content() ||
             (changes.has_new_presence && !job.is_absent(output));
    });
  }
  // After a stale task's rerun, different bytes are a real change even with rerun=equivalent.
  changes.keeps_consumers =
      job.graph->get_settings(task).rerun == RerunMode::kEquivalent && !row.is_stale && !changes.has_new_presence;
  return changes;
}

// Returns the rows that the outputs get, and deletes the replicas of those whose bytes are new.
std::vector<ObjectRow> build_output_rows(State& state, Job& job, TaskIndex task, const pb::AttemptFinished& report) {
  std::vector<ObjectRow> rows = copy_output_rows(job, task);
  pb::JobTotals& totals = state.change_totals(job);
  for (int index = 0; index < report.outputs_size(); ++index) {
    const ObjectContent content = from_proto(report.outputs(index));
    const ObjectIndex output = job.graph->get_first_output(task) + index;
    ObjectRow& row = rows[index];
    totals.set_bytes_written(totals.bytes_written() + content.size_bytes);
    if (row.attempt != 0 && row.get_content() == content) continue;
    delete_all_replicas(state, job, output, DeleteReason::kSuperseded);
    invalidate_stored_copies(state, job, output);
    row = make_object_row(content, report.id().attempt());
  }
  return rows;
}

// Returns the logs among `changed_outputs` whose readers rerun even if `task` has rerun=equivalent. Only a job of
// release 0.5.0 or an earlier one can have such readers.
std::vector<ObjectIndex> find_logs_to_roll_back(const Job& job, TaskIndex task,
                                                const std::vector<ObjectIndex>& changed_outputs) {
  if (!job.journaled.takeover.reruns_log_readers()) return {};
  const ObjectIndex first_log = job.graph->get_first_output(task) + job.graph->get_declared_output_count(task);
  std::vector<ObjectIndex> logs;
  std::ranges::copy_if(changed_outputs, std::back_inserter(logs), [&](ObjectIndex output) {
    return output >= first_log && !job.graph->get_consumers(output).empty();
  });
  if (find_never_descendant(job, logs)) return {};
  return logs;
}

void add_output_replica(State& state, Job& job, ObjectIndex output, WorkerEntry& worker, uint32_t attempt) {
  const Key key = job.get_key(output);
  const ReplicaState replica_state = worker.get_replica_state(key);
  if (replica_state == ReplicaState::kIncoming) delete_replica(state, job, output, worker, DeleteReason::kIncomplete);
  if (replica_state > ReplicaState::kIncoming) {
    // The older file may be corrupt, like the one whose loss caused the rerun.
    replace_replica(state, job, output, worker, attempt);
  } else {
    const bool is_syncing = job.is_syncing(job.graph->get_producer(output));
    add_replica(state, job, output, worker, attempt, is_syncing ? ReplicaState::kSyncing : ReplicaState::kDurable);
    if (is_syncing) state.notify_change({Change::kObjectAvailable, key});
  }
  if (requires_protection(job, output) || !worker.keeps_replicas())
    state.worklists.underreplicated_objects.push_back(key);
  if (worker.is_silent) state.worklists.lost_objects.push_back(key);  // A deferred report commits there.
  if (job.objects[output].reference_count == 0) state.worklists.released_objects.push_back(key);
}

// `row` is that of the task, with the caller's changes. `worker` is null for a skip.
void commit_outputs(State& state, Job& job, TaskIndex task, TaskRow row, WorkerEntry* worker,
                    const pb::AttemptFinished& report) {
  const bool is_rerun = row.has_committed() && worker != nullptr;
  const bool is_rollback_in_progress = job.counts.stale_task_count > 0;
  const bool is_equivalent = job.graph->get_settings(task).rerun == RerunMode::kEquivalent;
  const OutputChanges changes = compare_outputs(job, task, report);
  const bool keeps_consumers = changes.keeps_consumers;
  const std::vector<ObjectIndex>& changed_outputs = changes.outputs;
  std::vector<ObjectRow> outputs = build_output_rows(state, job, task, report);
  limit_modification_times(outputs, job.graph->get_output_time_limit_ns(task));
  // What descends from a changed output stays newer, even if it keeps its commit or its bytes, as an index may.
  for (const ObjectIndex output : changed_outputs) {
    ObjectRow& changed = outputs[output - job.graph->get_first_output(task)];
    if (!changed.is_absent && !job.is_absent(output))
      changed.modified_at_ns = job.get_object_row(output).modified_at_ns;
  }
  const std::vector<ObjectIndex> rolled_back_logs = find_logs_to_roll_back(job, task, changed_outputs);
  const bool rolls_back_log_readers = !rolled_back_logs.empty();
  // Like any consumer, the collector gets all results from one attempt, so it keeps only a complete set.
  const bool keeps_results =
      keeps_consumers && !rolls_back_log_readers &&
      std::ranges::none_of(job.get_outputs(task), [&](ObjectIndex output) { return job.is_pending_result(output); });
  for (const ObjectIndex output : changed_outputs) {
    if (!keeps_results && job.graph->is_result(output)) set_delivery(state, job, output, Delivery::kPending);
    for (const TaskIndex consumer : job.graph->get_consumers(output)) {
      roll_back_consumer(state, job, consumer, output,
                         keeps_consumers && std::ranges::count(rolled_back_logs, output) == 0);
    }
  }
  if (is_equivalent && (row.is_stale || rolls_back_log_readers) && row.rerun_count > 0) {
    // An earlier rerun may have kept the delivered results, so even an unchanged output may differ from them.
    for (const ObjectIndex output : job.get_outputs(task)) {
      if (job.graph->is_result(output)) set_delivery(state, job, output, Delivery::kPending);
    }
  }
  renew_export(state, job, task, keeps_results);
  if (!changed_outputs.empty()) {
    uint8_t& rollback_count = job.tasks[task].rollback_count;
    if ((!keeps_consumers || rolls_back_log_readers) && !row.is_stale && rollback_count < UINT8_MAX) ++rollback_count;
    const bool is_unreproduced = !keeps_consumers && !row.is_stale && !changes.has_new_presence;
    invalidate_sent_digests(job, task);
    add_job_event(state, job, "output_changed", task,
                  fmt::format("{} changed {}{} outputs, such as {}; committed consumers {}{}",
                              worker == nullptr ? "its skip" : fmt::format("attempt {}", row.get_attempt()),
                              changes.has_new_presence ? "which outputs are present, and so " : "",
                              changed_outputs.size(), job.graph->get_object_name(changed_outputs.front()),
                              !keeps_consumers         ? "rerun"
                              : rolls_back_log_readers ? "stay (rerun=equivalent), except for the readers of a log"
                                                       : "stay (rerun=equivalent)",
                              is_unreproduced ? format_directory_hint(*job.graph, task) : ""));
  }

  row.state =
      worker == nullptr || (job.can_rerun(task) && !report.is_syncing()) ? TaskState::kDone : TaskState::kSaving;
  row.committed_attempt = report.id().attempt();
  row.committed_worker = kNone;
  record_usage(job, report, &row);
  row.rerun_count += is_rerun ? 1 : 0;
  row.loss_count = 0;
  job.tasks[task].signal_count = 0;
  job.tasks[task].is_exclusive = false;
  row.is_stale = false;
  row.has_receipt = false;
  job.tasks[task].has_stale_ancestor =
      is_rollback_in_progress && row.has_committed() && has_outdated_producer(state, job, task);
  for (size_t index = 0; index < outputs.size(); ++index) {
    outputs[index].delivery = job.get_object_row(job.graph->get_first_output(task) + index).delivery;
  }
  book_sandbox_inputs(state, job, task, outputs);
  update_task(state, job, task, row, outputs);
  for (const ObjectIndex output : job.get_outputs(task)) {
    if (changes.has_new_presence) update_availability(state, job, output);
    if (!job.is_absent(output)) add_output_replica(state, job, output, *worker, row.committed_attempt);
  }
  if (is_rollback_in_progress) propagate_staleness(state, job, task);
  if (job.tasks[task].has_stale_ancestor) review_inputs(state, job, task);  // An ancestor may have failed meanwhile.

  state.metrics.rerun_count += is_rerun ? 1 : 0;
  if (row.state == TaskState::kSaving) finish_saving(state, job, task);
}

}  // namespace

void limit_modification_times(std::vector<ObjectRow>& rows, int64_t limit_ns) {
  if (limit_ns == INT64_MAX) return;
  std::vector<int64_t*> times_ns;
  for (ObjectRow& row : rows) times_ns.push_back(&row.modified_at_ns);
  std::ranges::sort(times_ns, std::greater(), [](const int64_t* time_ns) { return *time_ns; });
  for (size_t index = 0; index < times_ns.size() && *times_ns[index] > limit_ns; ++index) {
    const int64_t original_ns = std::exchange(*times_ns[index], limit_ns);
    if (index + 1 < times_ns.size() && *times_ns[index + 1] < original_ns && limit_ns > kOutputTimeStepNs)
      limit_ns -= kOutputTimeStepNs;
  }
}

void commit_attempt(State& state, Job& job, TaskIndex task, WorkerEntry& worker, const pb::AttemptFinished& report) {
  const TaskRow& row = job.get_row(task);
  if (!report.exit().stdout_tail().empty() || !report.exit().stderr_tail().empty() || row.failure_count > 0) {
    add_attempt_report(state, job, task, worker, report);
  }
  // An import runs no command, and may run on a worker that fits none.
  if (!job.graph->get_settings(task).is_import) record_environment(state, job, worker);
  ++state.metrics.commit_count;
  commit_outputs(state, job, task, row, &worker, report);
}

void commit_skip(State& state, Job& job, TaskIndex task, const pb::AttemptFinished& report) {
  TaskRow row = job.get_row(task);
  row.worker = kNone;
  row.is_partial = has_partial_inputs(job, task);
  commit_outputs(state, job, task, row, nullptr, report);
}

bool is_saved(State& state, const Job& job, ObjectIndex output) {
  const Object& entry = job.objects[output];
  if (job.is_absent(output)) return true;
  if (job.can_rerun(job.graph->get_producer(output)))
    return entry.reference_count == 0 || entry.durable_count > 0 || job.is_stored_durably(output);
  // No rerun replaces a lost output whose consumers have failed, so its task must not wait for it.
  const bool is_lost = !job.has_copy(output) && entry.silent_count == 0 && !state.is_in_grace_period();
  if (is_lost && job.is_never_output(output) && entry.reference_count == 0) return true;
  if (job.uploads.unavailable.contains(output) ||
      (!entry.is_needed() && (is_lost || !requires_protection(job, output))))
    return true;
  const Protection protection = collect_safe_copies(state, job, output).get_protection();
  if (job.is_never_output(output)) return protection.covers(get_required_protection(state, job));
  // The user has the original of an upload, so it waits only for a copy that is about to be made.
  const auto may_have_space = [&](const WorkerEntry& worker) {
    return !worker.attempts.empty() || worker.replicas.contains(job.get_key(output)) ||
           worker.get_free_bytes() >= job.get_size(output) ||
           std::cmp_greater_equal(count_obtainable_bytes(state, worker, EvictionCost::kKeptLastCopy, {}),
                                  job.get_size(output));
  };
  return protection.has_copy() && !may_gain_copy(state, job, output, may_have_space);
}

void finish_saving(State& state, Job& job, TaskIndex task) {
  if (job.get_row(task).state != TaskState::kSaving) return;
  // The commit of rerun=never is final, so it waits for the outcome of a rollback that may still reach its inputs.
  if (!job.can_rerun(task) && job.counts.stale_task_count > 0 && has_outdated_producer(state, job, task)) {
    const auto has_failed_rollback = [&](ObjectIndex input) {
      const TaskRow& row = job.get_row(job.graph->get_producer(input));
      return row.is_stale && row.state == TaskState::kFailed;
    };
    if (std::ranges::any_of(job.graph->get_inputs(task), has_failed_rollback))
      discard_unsaved_outputs(state, job, task);
    return;
  }
  if (!has_unsaved_output(state, job, task)) mark_saved(state, job, task);
}

void handle_saved_output(State& state, Job& job, ObjectIndex output) {
  const TaskIndex task = job.graph->get_producer(output);
  if (job.get_row(task).state == TaskState::kSaving && !has_unsaved_output(state, job, task))
    finish_saving(state, job, task);
}

void mark_saved(State& state, Job& job, TaskIndex task) {
  TaskRow row = job.get_row(task);
  row.state = TaskState::kDone;
  job.tasks[task].has_stale_ancestor = job.counts.stale_task_count > 0 && has_outdated_producer(state, job, task);
  update_task(state, job, task, row, job.is_upload(task) ? copy_output_rows(job, task) : std::vector<ObjectRow>());
  if (job.tasks[task].has_stale_ancestor) review_inputs(state, job, task);
}

std::optional<TaskIndex> find_contradicted_task(const Job& job, TaskIndex task, const pb::AttemptFinished& report) {
  OutputChanges changes = compare_outputs(job, task, report);
  return changes.keeps_consumers ? std::nullopt : find_never_descendant(job, std::move(changes.outputs));
}

bool contradicts_never_output(const Job& job, TaskIndex task, const pb::AttemptFinished& report) {
  OutputChanges changes = compare_outputs(job, task, report);
  return !changes.keeps_consumers && find_never_descendant(job, std::move(changes.outputs), /*includes_saving=*/true);
}

bool changes_outputs(const Job& job, TaskIndex task, const pb::AttemptFinished& report) {
  return !compare_outputs(job, task, report).outputs.empty();
}

}  // namespace handoff
