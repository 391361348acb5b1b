#include "scheduler/commit.h"

#include "scheduler/attempts.h"
#include "scheduler/digests.h"
#include "scheduler/directory.h"
#include "scheduler/persistence.h"
#include "scheduler/queues.h"
#include "scheduler/recovery.h"
#include "scheduler/replication.h"
#include "scheduler/tasks.h"

namespace handoff {
namespace {

bool has_outdated_producer(const Job& job, TaskIndex task) {
  return std::ranges::any_of(job.graph->get_inputs(task),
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
        if (!job.ledger.tasks[consumer].has_committed() || job.tasks[consumer].has_stale_ancestor == is_outdated)
          continue;
        if (!is_outdated && has_outdated_producer(job, consumer)) continue;
        job.tasks[consumer].has_stale_ancestor = is_outdated;
        stack.push_back(consumer);
      }
    }
  }
}

// Handles a consumer that has read, or is reading, the old bytes of `input`.
void roll_back_consumer(State& state, Job& job, TaskIndex consumer, ObjectIndex input, bool keeps_commit) {
  TaskRow row = job.ledger.tasks[consumer];
  if (row.state == TaskState::kSaving && !keeps_commit) return discard_unsaved_outputs(state, job, consumer);
  if (row.has_committed() && !keeps_commit && !row.is_stale) {
    const std::string cause = fmt::format("input {} changed in a rerun", job.graph->get_object_name(input));
    row.is_stale = true;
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
  if (row.state == TaskState::kAssigned) revoke_attempt(state, job, consumer);
}

// Replaces the rows of the outputs whose bytes are new, and returns those that had other bytes before.
std::vector<ObjectIndex> store_output_rows(State& state, Job& job, TaskIndex task, const pb::AttemptFinished& report) {
  std::vector<ObjectIndex> changed_outputs;
  uint64_t written_bytes = 0;
  ObjectIndex output = job.graph->get_first_output(task);
  for (const pb::ObjectContent& message : report.outputs()) {
    const ObjectContent content = from_proto(message);
    ObjectRow& row = job.ledger.objects.get_mutable(output);
    written_bytes += content.size_bytes;
    if (row.attempt == 0 || row.get_content() != content) {
      delete_all_replicas(state, job, output);
      if (job.ledger.tasks[task].has_committed()) changed_outputs.push_back(output);
      row = {content.size_bytes, content.checksum, report.id().attempt(), content.is_directory, row.delivery};
    }
    ++output;
  }
  job.ledger.totals.set_bytes_written(job.ledger.totals.bytes_written() + written_bytes);
  return changed_outputs;
}

void add_output_replica(State& state, Job& job, ObjectIndex output, WorkerEntry& worker, uint32_t attempt) {
  const Key key = make_key(job.get_id(), output);
  if (const Replica* existing = worker.find_replica(key)) {
    if (existing->is_present) return state.outbox.add_delete(worker, {job.get_id(), output, attempt});
    delete_replica(state, job, output, worker);
  }
  add_present_replica(state, job, output, worker, attempt);
  if (job.objects[output].reference_count == 0) state.worklists.unreferenced_objects.push_back(key);
}

}  // namespace

void commit_attempt(State& state, Job& job, TaskIndex task, WorkerEntry& worker, const pb::AttemptFinished& report) {
  TaskRow row = job.ledger.tasks[task];
  const bool is_rerun = row.has_committed();
  const bool is_rollback_in_progress = job.counts.stale_task_count > 0;
  const bool is_equivalent = job.graph->get_settings(task).rerun == RerunMode::kEquivalent;
  // After a stale task's rerun, different bytes are a real change even with rerun=equivalent.
  const bool keeps_consumers = is_equivalent && !row.is_stale;
  if (!report.exit().stdout_tail().empty() || !report.exit().stderr_tail().empty() || row.failure_count > 0) {
    add_attempt_report(state, job, task, worker, report.exit());
  }
  const std::vector<ObjectIndex> changed_outputs = store_output_rows(state, job, task, report);
  // Like any consumer, the collector gets all results from one attempt, so it keeps only a complete set.
  const bool keeps_results = keeps_consumers && std::ranges::none_of(job.get_outputs(task), [&](ObjectIndex output) {
                               return job.is_pending_result(output);
                             });
  for (const ObjectIndex output : changed_outputs) {
    if (!keeps_results && job.graph->is_result(output)) set_delivery(state, job, output, Delivery::kPending);
    for (const TaskIndex consumer : job.graph->get_consumers(output)) {
      roll_back_consumer(state, job, consumer, output, keeps_consumers);
    }
  }
  if (is_equivalent && row.is_stale && row.rerun_count > 0) {
    // An earlier rerun may have kept the delivered results, so even an unchanged output may differ from them.
    for (const ObjectIndex output : job.get_outputs(task)) {
      if (job.graph->is_result(output)) set_delivery(state, job, output, Delivery::kPending);
    }
  }
  if (!changed_outputs.empty()) {
    if (!is_equivalent && !row.is_stale) ++job.tasks[task].rollback_count;
    invalidate_sent_digests(job, task);
    add_job_event(state, job, "output_changed", task,
                  fmt::format("attempt {} changed {} outputs, such as {}; committed consumers {}", row.attempt_count,
                              changed_outputs.size(), job.graph->get_object_name(changed_outputs.front()),
                              keeps_consumers ? "stay (rerun=equivalent)" : "rerun"));
  }

  row.state = job.can_rerun(task) ? TaskState::kDone : TaskState::kSaving;
  row.committed_attempt = row.attempt_count;
  row.run_time_ms = report.run_time_us() / kMillisecond;
  row.rerun_count += is_rerun ? 1 : 0;
  row.loss_count = 0;
  row.is_stale = false;
  job.tasks[task].has_stale_ancestor =
      is_rollback_in_progress && row.has_committed() && has_outdated_producer(job, task);
  follow_producer(job, task, worker);
  update_task(state, job, task, row, true);
  for (const ObjectIndex output : job.get_outputs(task)) {
    add_output_replica(state, job, output, worker, row.attempt_count);
  }
  if (is_rollback_in_progress) propagate_staleness(state, job, task);
  if (job.tasks[task].has_stale_ancestor) review_inputs(state, job, task);  // An ancestor may have failed meanwhile.

  ++state.metrics.commit_count;
  state.metrics.rerun_count += is_rerun ? 1 : 0;
  if (!is_rerun) job.spill_count = 0;
  job.estimates.link_bytes_per_second = state.link_bytes_per_second;
  learn_from_commit(job, task, to_seconds(static_cast<TimeUs>(report.run_time_us())), report.peak_disk_bytes());
  for (const ObjectIndex output : job.get_outputs(task)) {
    if (!job.objects[output].is_needed()) continue;
    send_to_planned_consumers(state, job, output);
    plan_replication(state, job, output, worker);
  }
  if (row.state == TaskState::kSaving) finish_saving(state, job, task);
}

void finish_saving(State& state, Job& job, TaskIndex task) {
  if (job.ledger.tasks[task].state != TaskState::kSaving) return;
  for (const ObjectIndex output : job.get_outputs(task)) {
    if (job.objects[output].is_needed() && !has_enough_copies(state, job, output)) return;
  }
  TaskRow row = job.ledger.tasks[task];
  row.state = TaskState::kDone;
  job.tasks[task].has_stale_ancestor = job.counts.stale_task_count > 0 && has_outdated_producer(job, task);
  update_task(state, job, task, row, job.is_upload(task));
  if (job.tasks[task].has_stale_ancestor) review_inputs(state, job, task);
}

void discard_unsaved_outputs(State& state, Job& job, TaskIndex task) {
  TaskRow row = job.ledger.tasks[task];
  for (const ObjectIndex output : job.get_outputs(task)) {
    delete_all_replicas(state, job, output);
    job.ledger.objects.get_mutable(output).attempt = 0;
  }
  row.state = TaskState::kPending;
  row.committed_attempt = 0;
  update_task(state, job, task, row, true);
  review_inputs(state, job, task);
  add_job_event(state, job, "attempt_failed", task,
                fmt::format("the outputs of attempt {} were dropped before they had two copies", row.attempt_count));
}

}  // namespace handoff
