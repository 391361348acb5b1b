#include "scheduler/core/replaceability.h"

#include <absl/container/flat_hash_set.h>

namespace handoff {
namespace {

// Whether a rerun of the committed `task` fails unless it reproduces its outputs.
bool must_reproduce_outputs(const Job& job, TaskIndex task) {
  if (job.graph->get_expected_digest(task) != 0 && !job.get_row(task).is_partial) return true;
  if (job.graph->get_settings(task).rerun == RerunMode::kEquivalent && !job.graph->has_optional_outputs(task))
    return false;
  const auto outputs = job.get_outputs(task);
  return job.tasks[task].has_never_descendant && find_never_descendant(job, {outputs.begin(), outputs.end()});
}

}  // namespace

std::optional<TaskIndex> find_never_descendant(const Job& job, std::vector<ObjectIndex> outputs, bool includes_saving) {
  absl::flat_hash_set<TaskIndex> visited_tasks;
  std::vector<TaskIndex> skipped_tasks;
  for (size_t index = 0; job.booking.has_never_task && index < outputs.size(); ++index) {
    const ObjectIndex output = outputs[index];
    for (const TaskIndex consumer : job.graph->get_consumers(output)) {
      const TaskRow& row = job.get_row(consumer);
      if (includes_saving && row.state == TaskState::kSaving && !job.can_rerun(consumer)) return consumer;
      if (!row.has_committed()) continue;
      if (has_final_skip(job, consumer)) {
        if (visited_tasks.insert(consumer).second) skipped_tasks.push_back(consumer);
        continue;
      }
      if (!job.can_rerun(consumer)) return consumer;
      if (job.tasks[consumer].has_never_descendant && visited_tasks.insert(consumer).second)
        std::ranges::copy(job.get_outputs(consumer), std::back_inserter(outputs));
    }
  }
  if (skipped_tasks.empty()) return std::nullopt;
  std::ranges::sort(outputs);
  const auto stays_absent = [&](ObjectIndex input) {
    return job.is_absent(input) && job.is_current(job.graph->get_producer(input)) &&
           !std::ranges::binary_search(outputs, input);
  };
  for (const TaskIndex task : skipped_tasks) {
    if (job.graph->find_absent_entry(task, stays_absent).empty()) return task;
  }
  return std::nullopt;
}

bool is_replaceable(const Job& job, ObjectIndex object) {
  absl::flat_hash_set<TaskIndex> visited_tasks;
  for (std::vector<ObjectIndex> stack = {object}; !stack.empty();) {
    const ObjectIndex next = stack.back();
    stack.pop_back();
    if (!job.can_recompute(next)) return false;
    const TaskIndex producer = job.graph->get_producer(next);
    const TaskRow& row = job.get_row(producer);
    if (!may_be_irreplaceable(job, next) || !row.has_committed() || row.is_stale ||
        !visited_tasks.insert(producer).second)
      continue;
    if (must_reproduce_outputs(job, producer)) return false;
    std::ranges::copy_if(job.get_dependencies(producer), std::back_inserter(stack),
                         [&](ObjectIndex input) { return !job.has_copy(input); });
  }
  return true;
}

}  // namespace handoff
