#include "scheduler/core/tasks.h"

#include "scheduler/core/backups.h"
#include "scheduler/core/booking.h"
#include "scheduler/core/journal.h"
#include "scheduler/core/missing_objects.h"
#include "scheduler/core/skips.h"
#include "scheduler/core/transitions.h"

namespace handoff {
namespace {

void change_reference(State& state, Job& job, ObjectIndex object, bool is_added) {
  Object& entry = job.objects[object];
  ++state.metrics.reference_update_count;
  HANDOFF_CHECK(is_added || entry.reference_count > 0, "object={} has reference_count=0", object);
  entry.reference_count += is_added ? 1 : -1;
  if (is_added && !entry.is_available) state.worklists.lost_objects.push_back(job.get_key(object));
  if (entry.reference_count != (is_added ? 1 : 0)) return;
  book_object(state, job, object);
  if (!is_added) state.worklists.released_objects.push_back(job.get_key(object));
  if (is_added && entry.present_count > 0) state.worklists.underreplicated_objects.push_back(job.get_key(object));
}

void change_open_count(State& state, Job& job, TaskIndex task, bool is_added) {
  const uint32_t index = job.tasks[task].component;
  Component& component = job.components[index];
  component.open_count += is_added ? 1 : -1;
  if (component.open_count == 0 && component.has_holds) {
    state.worklists.finished_components.push_back(job.get_key(index));
  }
  state.worklists.changed_jobs.insert(job.get_id());
}

void update_collectable(State& state, Job& job, ObjectIndex object) {
  if (job.objects[object].is_available && job.is_pending_result(object)) {
    job.collectable_results.insert(object);
    if (job.exports_results()) state.storage.unexported_tasks.insert(job.get_key(job.graph->get_producer(object)));
  } else {
    job.collectable_results.erase(object);
  }
  state.worklists.changed_jobs.insert(job.get_id());
}

bool refresh_readiness(State& state, Job& job, TaskIndex task) {
  Task& entry = job.tasks[task];
  // Once per task and not per omitted input, which would take quadratic time for a large gather.
  if (entry.missing_input_count == 0 && std::exchange(entry.has_new_omission, false)) reduce_inputs(job, task);
  const bool has_inputs = has_available_inputs(job, task);
  if (has_inputs && entry.is_undecided) state.worklists.undecided_tasks.push_back(job.get_key(task));
  const bool is_ready = has_inputs && !entry.is_undecided && !job.awaits_holders && !job.is_deferred_rerun(task) &&
                        !job.is_waiting_for_protection(task);
  if (std::exchange(entry.is_ready, is_ready) == is_ready) return false;
  job.ready_task_count += is_ready ? 1 : -1;
  return true;
}

void omit_object(State& state, Job& job, ObjectIndex object) {
  for (const TaskIndex consumer : job.graph->get_consumers(object)) {
    if (!job.graph->is_optional_input(consumer, object)) continue;
    --job.tasks[consumer].missing_input_count;
    job.tasks[consumer].has_new_omission = true;
    update_readiness(state, job, consumer);
  }
}

}  // namespace

void update_task(State& state, Job& job, TaskIndex task, const TaskRow& row, std::span<const ObjectRow> outputs) {
  const TaskRow previous = job.get_row(task);
  HANDOFF_CHECK(is_legal_transition(previous.state, row.state), "task={} changes from state {} to {}", task,
                static_cast<int>(previous.state), static_cast<int>(row.state));
  HANDOFF_CHECK(!row.has_backup() || (row.state == TaskState::kAssigned && !row.is_revoked),
                "task={} keeps its backup attempt in state {}", task, static_cast<int>(row.state));
  count_task(job, task, -1);
  book_task(state, job, task, -1);
  commit_record(state, [&](pb::JournalRecord& record) {
    encode_task_row(job.get_id(), task, row, record.mutable_task());
    if (!outputs.empty()) record.mutable_task()->set_first_output(job.graph->get_first_output(task));
    for (const ObjectRow& output : outputs) encode_object_row(output, record.mutable_task());
  });
  count_task(job, task, 1);
  book_task(state, job, task, 1);
  if (!job.can_rerun(task) && (previous.state == TaskState::kSaving) != (row.state == TaskState::kSaving)) {
    for (const ObjectIndex output : job.get_outputs(task)) book_object(state, job, output);
  }
  if (is_open(previous.state) != is_open(row.state)) {
    for (const ObjectIndex input : job.graph->get_inputs(task)) change_reference(state, job, input, is_open(row.state));
    change_open_count(state, job, task, is_open(row.state));
  }
  if (previous.state == TaskState::kSaving) state.saving_tasks.erase(job.get_key(task));
  if (row.state == TaskState::kSaving) state.saving_tasks.insert(job.get_key(task));
  if (job.lacks_check_receipt(task)) state.storage.unexported_tasks.insert(job.get_key(task));
  refresh_readiness(state, job, task);
  state.notify_change({Change::kTaskChanged, job.get_key(task)});
  if (row.has_omitted_outputs() && !previous.has_omitted_outputs()) {
    for (const ObjectIndex output : job.get_outputs(task)) omit_object(state, job, output);
  }
  if (previous.has_committed() != row.has_committed() || previous.is_stale != row.is_stale) {
    for (const ObjectIndex output : job.get_outputs(task)) update_availability(state, job, output);
  }
  if (!previous.is_stale || job.counts.open_stale_task_count > 0) return;
  std::ranges::copy(std::exchange(state.worklists.retained_objects, {}),
                    std::back_inserter(state.worklists.released_objects));
}

void set_task_state(State& state, Job& job, TaskIndex task, TaskState task_state) {
  TaskRow row = job.get_row(task);
  row.state = task_state;
  update_task(state, job, task, row);
}

std::vector<ObjectRow> copy_output_rows(const Job& job, TaskIndex task) {
  std::vector<ObjectRow> rows;
  rows.reserve(job.graph->get_output_count(task));
  for (const ObjectIndex output : job.get_outputs(task)) rows.push_back(job.get_object_row(output));
  return rows;
}

void set_delivery(State& state, Job& job, ObjectIndex object, Delivery delivery) {
  const Delivery previous = job.get_object_row(object).delivery;
  if (previous == delivery) return;
  commit_record(state, [&](pb::JournalRecord& record) {
    record.mutable_delivery()->set_job(job.get_id());
    record.mutable_delivery()->set_object(object);
    record.mutable_delivery()->set_delivery(static_cast<uint32_t>(delivery));
  });
  const int delivered_change = (delivery == Delivery::kDelivered) - (previous == Delivery::kDelivered);
  job.counts.delivered_result_count += delivered_change;
  if (job.is_absent(object)) job.counts.absent_result_count += delivered_change;
  job.components[job.tasks[job.graph->get_producer(object)].component].unsuccessful_count +=
      (delivery == Delivery::kAbandoned) - (previous == Delivery::kAbandoned);
  if (previous == Delivery::kPending || delivery == Delivery::kPending) {
    const bool is_pending = delivery == Delivery::kPending;
    job.counts.pending_result_count += is_pending ? 1 : -1;
    change_reference(state, job, object, is_pending);
    change_open_count(state, job, job.graph->get_producer(object), is_pending);
  }
  update_collectable(state, job, object);
}

void update_availability(State& state, Job& job, ObjectIndex object) {
  Object& entry = job.objects[object];
  const TaskIndex producer = job.graph->get_producer(object);
  const bool is_available = job.has_copy(object) && job.get_row(producer).has_committed() && job.is_current(producer);
  if (job.get_row(producer).state == TaskState::kSaving && job.is_never_output(object) && job.has_copy(object))
    end_missing_wait(state, job, object);
  if (std::exchange(entry.is_available, is_available) == is_available) return;
  if (job.graph->is_result(object)) update_collectable(state, job, object);
  if (is_available && !job.is_absent(object)) {
    end_missing_wait(state, job, object);
    state.notify_change({Change::kObjectAvailable, job.get_key(object)});
  }
  for (const TaskIndex consumer : job.graph->get_consumers(object)) {
    job.tasks[consumer].missing_input_count += is_available ? -1 : 1;
    if (is_available && job.graph->has_optional_outputs()) record_available_input(job, consumer, object);
    update_readiness(state, job, consumer);
  }
}

bool has_available_inputs(const Job& job, TaskIndex task) {
  const Task& entry = job.tasks[task];
  return entry.missing_input_count == 0 && !entry.is_delayed && job.get_row(task).state == TaskState::kPending &&
         !job.is_stopped;
}

void update_readiness(State& state, Job& job, TaskIndex task) {
  if (refresh_readiness(state, job, task)) state.notify_change({Change::kTaskChanged, job.get_key(task)});
}

void release_holds(State& state, Job& job, uint32_t component) {
  Component& entry = job.components[component];
  if (entry.open_count > 0 || !entry.has_holds) return;
  for (const WorkBudget budget(state.metrics, state.options, WorkBudget::kWorklist); entry.first_task != kNone;) {
    if (budget.is_spent()) return state.worklists.finished_components.push_front(job.get_key(component));
    const TaskIndex task = std::exchange(entry.first_task, job.next_component_task[entry.first_task]);
    state.metrics.lookup_count += 1 + job.get_inputs(task).size();
    if (!job.can_rerun(task)) continue;
    for (const ObjectIndex input : job.graph->get_inputs(task)) {
      if (!job.is_held_for_reruns(input) || --job.objects[input].hold_count > 0) continue;
      book_object(state, job, input);
      state.worklists.released_objects.push_back(job.get_key(input));
    }
  }
  entry.has_holds = false;
}

void send_kill(State& state, WorkerEntry& worker, Key attempt_key, bool only_if_queued) {
  const TaskIndex task = get_index(attempt_key);
  const uint32_t attempt = state.get_job(attempt_key).get_row(task).get_attempt_on(worker.index);
  pb::KillAttempt* kill = state.outbox.add_message(worker)->mutable_kill_attempt();
  to_proto(AttemptId{get_job_id(attempt_key), task, attempt}, kill->mutable_id());
  kill->set_only_if_queued(only_if_queued);
}

void retract_attempt(State& state, WorkerEntry& worker, Key attempt_key) {
  if (std::exchange(worker.attempts.at(attempt_key).is_retracted, true)) return;
  send_kill(state, worker, attempt_key, true);
}

void revoke_attempt(State& state, WorkerEntry& worker, Key attempt_key) {
  Job& job = state.get_job(attempt_key);
  const TaskIndex task = get_index(attempt_key);
  if (drop_concurrent_attempt(state, job, task, worker, "it is revoked")) return;
  TaskRow row = job.get_row(task);
  if (std::exchange(row.is_revoked, true)) return;
  update_task(state, job, task, row);
  send_kill(state, worker, attempt_key, false);
}

void revoke_all_attempts(State& state, Job& job, TaskIndex task) {
  const TaskRow& row = job.get_row(task);
  if (row.has_backup()) revoke_attempt(state, state.get_worker(row.backup_worker), job.get_key(task));
  revoke_attempt(state, state.get_worker(row.worker), job.get_key(task));
}

}  // namespace handoff
