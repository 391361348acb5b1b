#include "scheduler/core/job.h"

#include <algorithm>
#include "base/populate.h"
#include "plan/serial_order.h"
#include "scheduler/core/replaceability.h"

namespace handoff {
namespace {

void find_components(Job& job) {
  const std::vector<TaskIndex> roots = find_rerun_components(*job.graph);
  job.next_component_task.resize(roots.size());
  for (TaskIndex task = 0; task < roots.size(); ++task) {
    const TaskIndex root = roots[task];
    job.tasks[task].component = root == task ? job.components.size() : job.tasks[root].component;
    if (root == task) job.components.emplace_back();
    job.next_component_task[task] = std::exchange(job.components[job.tasks[task].component].first_task, task);
  }
}

void derive_references(Job& job, TaskIndex task) {
  const bool is_task_open = is_open(job.journaled.tasks[task].state);
  Component& component = job.components[job.tasks[task].component];
  component.open_count += is_task_open ? 1 : 0;
  if (is_task_open) {
    for (const ObjectIndex input : job.graph->get_inputs(task)) ++job.objects[input].reference_count;
  }
  for (const ObjectIndex output : job.get_outputs(task)) {
    if (!job.graph->is_result(output)) continue;
    ++job.counts.result_count;
    job.counts.delivered_result_count += job.journaled.objects[output].delivery == Delivery::kDelivered ? 1 : 0;
    component.unsuccessful_count += job.journaled.objects[output].delivery == Delivery::kAbandoned ? 1 : 0;
    job.counts.absent_result_count +=
        job.journaled.objects[output].delivery == Delivery::kDelivered && job.is_absent(output) ? 1 : 0;
    if (!job.is_pending_result(output)) continue;
    ++job.objects[output].reference_count;
    ++job.counts.pending_result_count;
    ++component.open_count;
  }
}

// Requires the open counts of the components, and that the producers of `task` were derived before it.
void derive_task(Job& job, TaskIndex task) {
  const TaskRow& row = job.journaled.tasks[task];
  Task& entry = job.tasks[task];
  Component& component = job.components[entry.component];
  const bool may_rerun = job.can_rerun(task) && component.open_count > 0;
  entry.missing_input_count = job.graph->get_inputs(task).size();
  for (const ObjectIndex input : job.graph->get_inputs(task)) {
    entry.missing_input_count -= job.is_omitted_input(task, input) ? 1 : 0;
    if (may_rerun && job.is_held_for_reruns(input)) {
      ++job.objects[input].hold_count;
      component.has_holds = true;
    }
    if (job.counts.stale_task_count > 0 && row.has_committed() && !has_final_skip(job, task) &&
        !job.is_current(job.graph->get_producer(input))) {
      entry.has_stale_ancestor = true;
    }
  }
  entry.may_be_skipped = job.graph->may_be_skipped(task);
  if (entry.missing_input_count < job.graph->get_inputs(task).size() ||
      (row.state == TaskState::kAssigned && job.graph->has_optional_outputs()))
    reduce_inputs(job, task);
  if (row.state == TaskState::kFailed && row.failure_count > job.graph->get_settings(task).retries) {
    ++job.exhausted_task_count;
  }
}

bool is_left_out(const Job& job, TaskIndex task, ObjectIndex input) {
  return job.is_omitted_input(task, input) || job.is_absent(input);
}

}  // namespace

void count_task(Job& job, TaskIndex task, int sign) {
  const TaskRow& row = job.journaled.tasks[task];
  const auto add = [sign](auto& count, uint64_t amount) { count += sign * static_cast<int64_t>(amount); };
  add(job.counts.open_task_count, is_open(row.state) ? 1 : 0);
  if (job.is_upload(task)) {
    add(job.counts.open_upload_count, is_open(row.state) ? 1 : 0);
    add(job.counts.open_kept_result_count, is_open(row.state) && job.is_kept(task) ? 1 : 0);
    return;
  }
  add(job.counts.tasks_by_state[static_cast<int>(row.state)], 1);
  add(job.counts.open_protected_task_count, is_open(row.state) && job.has_protected_output(task) ? 1 : 0);
  add(job.counts.cancelled_task_count, row.is_cancelled() ? 1 : 0);
  add(job.components[job.tasks[task].component].unsuccessful_count, row.is_unsuccessful() ? 1 : 0);
  add(job.counts.pending_receipt_count, job.lacks_check_receipt(task) ? 1 : 0);
  add(job.counts.stale_task_count, row.is_stale ? 1 : 0);
  add(job.counts.open_stale_task_count, row.is_stale && is_open(row.state) ? 1 : 0);
  add(job.counts.attempt_count, row.attempt_count);
  add(job.counts.rerun_count, row.rerun_count);
  ArrayProgress& array = job.arrays[job.graph->get_settings(task).array];
  add(array.task_count, 1);
  add(array.failed_count, row.state == TaskState::kFailed && !row.is_cancelled() ? 1 : 0);
  add(array.running_count, row.state == TaskState::kAssigned ? 1 : 0);
  add(array.running_count, row.has_backup() ? 1 : 0);  // max_concurrent limits attempts.
  if (row.state == TaskState::kDone && row.is_skipped()) {
    add(job.counts.skipped_task_count, 1);
    add(array.skipped_count, 1);
  } else if (row.state == TaskState::kDone) {
    add(array.finished_count, 1);
    add(array.run_time_ms, row.run_time_ms);
  }
}

void build_attempt_spec(const Job& job, TaskIndex task, pb::TaskSpec* spec,
                        google::protobuf::RepeatedField<uint32_t>* input_objects) {
  job.graph->build_task_spec(task, spec, input_objects,
                             [&](ObjectIndex input) { return is_left_out(job, task, input); });
  spec->set_memory_bytes(job.get_demand(task).memory_bytes);
}

bool has_partial_inputs(const Job& job, TaskIndex task) {
  const auto is_partial = [&](ObjectIndex input) {
    return job.is_omitted_input(task, input) || job.get_row(job.graph->get_producer(input)).is_partial;
  };
  return job.counts.tasks_by_state[static_cast<int>(TaskState::kFailed)] > 0 &&
         std::ranges::any_of(job.graph->get_inputs(task), is_partial);
}

void reduce_inputs(Job& job, TaskIndex task) {
  std::vector<ObjectIndex> inputs;
  std::ranges::remove_copy_if(job.graph->get_inputs(task), std::back_inserter(inputs),
                              [&](ObjectIndex input) { return is_left_out(job, task, input); });
  if (inputs.size() < job.graph->get_inputs(task).size()) {
    job.reduced_inputs[task] = std::move(inputs);
  } else {
    job.reduced_inputs.erase(task);
  }
}

void derive_job_tables(Job& job) {
  const JobGraph& graph = *job.graph;
  resize_and_populate(job.tasks, graph.get_task_count());
  resize_and_populate(job.objects, graph.get_object_count());
  job.arrays.resize(graph.get_array_count());
  find_components(job);
  for (TaskIndex task = 0; task < graph.get_task_count(); ++task) {
    count_task(job, task, 1);
    derive_references(job, task);
  }
  for (const TaskIndex task : graph.get_topological_order()) derive_task(job, task);
  for (const TaskIndex task : graph.get_topological_order() | std::views::reverse) {
    if (job.can_rerun(task) && !job.tasks[task].has_never_descendant) continue;
    for (const ObjectIndex input : graph.get_inputs(task))
      job.tasks[graph.get_producer(input)].has_never_descendant = true;
  }
  for (const TaskIndex task : graph.get_topological_order()) {
    const auto may_be_rejected = [&](ObjectIndex input) {
      return job.tasks[graph.get_producer(input)].may_have_rejected_rerun;
    };
    job.tasks[task].may_have_rejected_rerun =
        job.can_rerun(task) && (job.tasks[task].has_never_descendant || graph.get_expected_digest(task) != 0 ||
                                std::ranges::any_of(graph.get_inputs(task), may_be_rejected));
  }
}

}  // namespace handoff
