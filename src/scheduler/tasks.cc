#include "scheduler/tasks.h"

#include "scheduler/missing_objects.h"
#include "scheduler/persistence.h"
#include "scheduler/queues.h"
#include "scheduler/root_admission.h"
#include "scheduler/work_budget.h"

namespace handoff {
namespace {

void change_reference(State& state, Job& job, ObjectIndex object, bool is_added) {
  Object& entry = job.objects[object];
  const Key key = make_key(job.get_id(), object);
  ++state.metrics.reference_update_count;
  if (is_added) {
    ++entry.reference_count;
    if (!entry.is_available) state.worklists.lost_objects.push_back(key);
    return;
  }
  HANDOFF_CHECK(entry.reference_count > 0, "object={} has reference_count=0", object);
  if (--entry.reference_count == 0) state.worklists.unreferenced_objects.push_back(key);
}

void change_open_count(State& state, Job& job, TaskIndex task, bool is_added) {
  const uint32_t index = job.tasks[task].component;
  Component& component = job.components[index];
  component.open_count += is_added ? 1 : -1;
  if (component.open_count == 0 && component.has_holds) {
    state.worklists.finished_components.push_back(make_key(job.get_id(), index));
  }
}

void update_collectable(Job& job, ObjectIndex object) {
  if (job.objects[object].is_available && job.is_pending_result(object)) {
    job.collectable_results.insert(object);
  } else {
    job.collectable_results.erase(object);
  }
}

}  // namespace

void update_task(State& state, Job& job, TaskIndex task, const TaskRow& row, bool with_outputs) {
  count_task(job, task, -1);
  const TaskRow previous = std::exchange(job.ledger.tasks[task], row);
  count_task(job, task, 1);
  record_task(state, job, task, with_outputs);
  if (is_open(previous.state) != is_open(row.state)) {
    for (const ObjectIndex input : job.graph->get_inputs(task)) change_reference(state, job, input, is_open(row.state));
    change_open_count(state, job, task, is_open(row.state));
  }
  if (previous.state == TaskState::kSaving) job.saving_tasks.erase(task);
  if (row.state == TaskState::kSaving) job.saving_tasks.insert(task);
  update_readiness(state, job, task);
  if (previous.has_committed() != row.has_committed() || previous.is_stale != row.is_stale) {
    for (const ObjectIndex output : job.get_outputs(task)) update_availability(state, job, output);
  }
}

void set_task_state(State& state, Job& job, TaskIndex task, TaskState task_state) {
  TaskRow row = job.ledger.tasks[task];
  row.state = task_state;
  update_task(state, job, task, row);
}

void set_delivery(State& state, Job& job, ObjectIndex object, Delivery delivery) {
  const Delivery previous = std::exchange(job.ledger.objects.get_mutable(object).delivery, delivery);
  if (previous == delivery) return;
  pb::DeliveryRecord* record = state.outbox.add_record()->mutable_delivery();
  record->set_job(job.get_id());
  record->set_object(object);
  record->set_delivery(static_cast<uint32_t>(delivery));
  job.counts.delivered_result_count += (delivery == Delivery::kDelivered) - (previous == Delivery::kDelivered);
  if (previous == Delivery::kPending || delivery == Delivery::kPending) {
    const bool is_pending = delivery == Delivery::kPending;
    job.counts.pending_result_count += is_pending ? 1 : -1;
    change_reference(state, job, object, is_pending);
    change_open_count(state, job, job.graph->get_producer(object), is_pending);
  }
  update_collectable(job, object);
}

void update_availability(State& state, Job& job, ObjectIndex object) {
  Object& entry = job.objects[object];
  const TaskIndex producer = job.graph->get_producer(object);
  const bool is_available =
      entry.present_count > 0 && job.ledger.tasks[producer].has_committed() && job.is_current(producer);
  if (std::exchange(entry.is_available, is_available) == is_available) return;
  if (job.graph->is_result(object)) update_collectable(job, object);
  if (is_available) end_missing_wait(state, job, object);
  for (const TaskIndex consumer : job.graph->get_consumers(object)) {
    job.tasks[consumer].missing_input_count += is_available ? -1 : 1;
    update_readiness(state, job, consumer);
  }
}

void update_readiness(State& state, Job& job, TaskIndex task) {
  Task& entry = job.tasks[task];
  const bool is_ready =
      entry.missing_input_count == 0 && job.ledger.tasks[task].state == TaskState::kPending && !job.is_stopped;
  if (std::exchange(entry.is_ready, is_ready) == is_ready) return;
  job.ready_task_count += is_ready ? 1 : -1;
  count_ready_task(job, task, is_ready ? 1 : -1);
  if (is_ready) {
    queue_task(state, job, task);
  } else {
    unqueue_task(job, task);
  }
}

void release_holds(State& state, Job& job, uint32_t component) {
  Component& entry = job.components[component];
  if (entry.open_count > 0 || !entry.has_holds) return;
  for (const WorkBudget budget(state, WorkBudget::kWorklist); entry.first_task != kNone;) {
    if (budget.is_spent()) return state.worklists.finished_components.push_front(make_key(job.get_id(), component));
    const TaskIndex task = std::exchange(entry.first_task, job.next_component_task[entry.first_task]);
    state.metrics.lookup_count += 1 + job.graph->get_inputs(task).size();
    if (!job.can_rerun(task)) continue;
    for (const ObjectIndex input : job.graph->get_inputs(task)) {
      if (job.is_held_for_reruns(input) && --job.objects[input].hold_count == 0) {
        state.worklists.unreferenced_objects.push_back(make_key(job.get_id(), input));
      }
    }
  }
  entry.has_holds = false;
}

}  // namespace handoff
