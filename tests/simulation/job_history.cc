#include "simulation/job_history.h"

#include <algorithm>
#include <numeric>
#include <ranges>

namespace handoff::simulation {

JobHistory::JobHistory(const JobScenario& scenario, JobId id)
    : scenario(scenario),
      graph(*scenario.graph),
      attempts(graph.get_task_count()),
      failure_times(graph.get_task_count()) {
  journaled.id = id;
  journaled.tasks.resize(graph.get_task_count());
  journaled.objects = ObjectRows(graph.get_object_count());
  for (TaskIndex task = 0; task < graph.get_task_count(); ++task) {
    if (!graph.get_settings(task).is_upload) continue;
    AttemptHistory& upload = attempts[task][1] = {.outputs = ContentMap(), .has_processes = false};
    for (const ObjectIndex output : list_outputs(task)) {
      if (!graph.get_consumers(output).empty()) (*upload.outputs)[output] = graph.get_upload_content(output);
    }
  }
}

AttemptHistory* JobHistory::find_attempt(TaskIndex task, uint32_t attempt) {
  const auto entry = attempts[task].find(attempt);
  return entry == attempts[task].end() ? nullptr : &entry->second;
}

std::vector<ObjectIndex> JobHistory::list_outputs(TaskIndex task) const {
  std::vector<ObjectIndex> outputs(graph.get_output_count(task));
  std::iota(outputs.begin(), outputs.end(), graph.get_first_output(task));
  return outputs;
}

bool JobHistory::is_needed(ObjectIndex object) const {
  if (is_absent(object)) return false;
  if (graph.is_result(object) && journaled.objects[object].delivery == Delivery::kPending) return true;
  return std::ranges::any_of(graph.get_consumers(object), [&](TaskIndex consumer) {
    const TaskState state = journaled.tasks[consumer].state;
    return state != TaskState::kDone && state != TaskState::kFailed;
  });
}

void JobHistory::record_reuse_if_unneeded(ObjectIndex object, TimeUs time) {
  if (is_needed(object)) return;
  reuse_times[object] = time;
  reopened_objects.insert(object);
}

bool JobHistory::is_from_one_commit(TaskIndex producer, const ContentMap& inputs) const {
  return std::ranges::any_of(attempts[producer] | std::views::values, [&](const AttemptHistory& attempt) {
    return attempt.is_committed && std::ranges::all_of(*attempt.outputs, [&](const auto& output) {
             return !inputs.contains(output.first) || inputs.at(output.first) == output.second;
           });
  });
}

bool JobHistory::may_omit_input(TaskIndex task, ObjectIndex input) const {
  const TaskIndex producer = graph.get_producer(input);
  return graph.is_optional_input(task, input) && journaled.tasks[producer].state == TaskState::kFailed &&
         std::ranges::none_of(attempts[producer] | std::views::values, &AttemptHistory::is_committed);
}

bool JobHistory::has_superseded_input(const AttemptHistory& attempt) const {
  return attempt.has_superseded_presence || std::ranges::any_of(attempt.inputs, [&](const auto& input) {
           return get_content(input.first) != input.second;
         });
}

bool JobHistory::is_consistent(ObjectIndex object, const ObjectContent& content) {
  const TaskIndex producer = graph.get_producer(object);
  if (get_rerun_mode(producer) != RerunMode::kEquivalent && content != get_content(object)) return false;
  return std::ranges::any_of(attempts[producer] | std::views::values, [&](const AttemptHistory& attempt) {
    const auto has_final_presence = [&](const auto& output) {
      return output.second.is_absent == is_absent(output.first);
    };
    return attempt.is_committed && attempt.outputs->at(object) == content &&
           (content.is_absent || std::ranges::all_of(*attempt.outputs, has_final_presence)) && is_consistent(attempt);
  });
}

bool JobHistory::is_consistent(const AttemptHistory& attempt) {
  if (attempt.final_skip_task) {
    const auto stays_absent = [&](ObjectIndex input) {
      return is_absent(input) && is_consistent(input, get_content(input));
    };
    return !graph.find_absent_entry(*attempt.final_skip_task, stays_absent).empty();
  }
  if (!consistency_cache_.contains(&attempt)) {
    consistency_cache_[&attempt] =
        !attempt.has_superseded_presence && std::ranges::all_of(attempt.inputs, [&](const auto& input) {
          return is_consistent(input.first, input.second);
        });
  }
  return consistency_cache_.at(&attempt);
}

}  // namespace handoff::simulation
