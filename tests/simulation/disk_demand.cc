#include "simulation/disk_demand.h"

#include <algorithm>

#include "simulation/task_command.h"

#include <numeric>

namespace handoff::simulation {

DiskDemand::DiskDemand(const JobGraph& graph) : graph_(graph), object_bytes_(compute_costs(graph, {}).object_bytes) {
  std::vector<bool> is_visited(graph.get_task_count());
  const auto is_unread = [&](ObjectIndex object) { return graph.get_consumers(object).empty(); };
  for (TaskIndex task = 0; task < graph.get_task_count(); ++task) {
    if (std::ranges::all_of(graph.get_outputs(task), is_unread)) append_to_order(task, is_visited);
    const TaskSettings& settings = graph.get_settings(task);
    uint64_t output_bytes = 0;
    for (const ObjectIndex output : graph.get_outputs(task)) output_bytes += object_bytes_[output];
    upload_bytes_ += settings.is_upload ? output_bytes : 0;
    has_exact_hints_ &= settings.is_upload || settings.disk_hint_bytes == output_bytes;
    components_.push_back(task);
  }
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (ObjectIndex object = 0; object < graph.get_object_count(); ++object) {
      TaskIndex& component = components_[graph.get_producer(object)];
      if (graph.get_settings(graph.get_producer(object)).rerun == RerunMode::kNever) continue;
      for (const TaskIndex consumer : graph.get_consumers(object)) {
        has_changed |= component != components_[consumer];
        component = components_[consumer] = std::min(component, components_[consumer]);
      }
    }
  }
}

bool DiskDemand::is_irreplaceable(ObjectIndex object) const {
  const TaskSettings& settings = graph_.get_settings(graph_.get_producer(object));
  return settings.rerun == RerunMode::kNever && !settings.is_kept;
}

bool DiskDemand::may_rerun_consumer(ObjectIndex object, const std::vector<bool>& is_remaining) const {
  return std::ranges::any_of(graph_.get_consumers(object), [&](TaskIndex consumer) {
    return graph_.get_settings(consumer).rerun != RerunMode::kNever && std::ranges::any_of(order_, [&](TaskIndex task) {
             return is_remaining[task] && components_[task] == components_[consumer];
           });
  });
}

void DiskDemand::append_to_order(TaskIndex sink, std::vector<bool>& is_visited) {
  std::vector<std::pair<TaskIndex, size_t>> stack = {{sink, 0}};  // With the index of the next input.
  while (!stack.empty()) {
    const TaskIndex task = stack.back().first;
    const size_t input_index = stack.back().second++;
    if (input_index == graph_.get_inputs(task).size()) {
      order_.push_back(task);
      stack.pop_back();
    } else if (const TaskIndex producer = graph_.get_producer(graph_.get_inputs(task)[input_index]);
               !is_visited[producer]) {
      is_visited[producer] = true;
      stack.emplace_back(producer, 0);
    }
  }
}

uint64_t DiskDemand::compute_peak_bytes() const {
  std::vector<bool> is_remaining(graph_.get_task_count()), is_stored(graph_.get_object_count());
  for (const TaskIndex task : order_) {
    is_remaining[task] = !graph_.get_settings(task).is_upload;
    for (const ObjectIndex output : graph_.get_outputs(task)) is_stored[output] = !is_remaining[task];
  }
  return compute_peak_bytes(is_remaining, std::move(is_stored));
}

uint64_t DiskDemand::compute_peak_bytes(const std::vector<bool>& is_remaining, std::vector<bool> is_stored) const {
  // Each remaining task has a step from 1 on. The other tasks, and the components without a remaining task, have 0.
  std::vector<size_t> steps(order_.size()), last_component_steps(order_.size());
  size_t step_count = 0;
  for (const TaskIndex task : order_) {
    if (is_remaining[task]) last_component_steps[components_[task]] = steps[task] = ++step_count;
  }
  std::vector<int64_t> changes(step_count + 2);
  const auto add_interval = [&](size_t first_step, size_t last_step, ObjectIndex object) {
    changes[first_step] += static_cast<int64_t>(object_bytes_[object]);
    changes[last_step + 1] -= static_cast<int64_t>(object_bytes_[object]);
  };
  for (ObjectIndex object = 0; object < graph_.get_object_count(); ++object) {
    size_t last_step = 0;
    for (const TaskIndex consumer : graph_.get_consumers(object)) {
      const bool is_held = is_irreplaceable(object) && graph_.get_settings(consumer).rerun != RerunMode::kNever;
      last_step = std::max(last_step, is_held ? last_component_steps[components_[consumer]] : steps[consumer]);
    }
    const size_t first_step = steps[graph_.get_producer(object)];
    const bool has_copy = is_stored[object] && last_step > 0;
    if (has_copy) add_interval(0, last_step, object);
    // A task with rerun=never that waits for its second copies keeps its results, and no collector may take them yet.
    if (!has_copy && is_stored[object] && is_irreplaceable(object) && first_step > 0)
      add_interval(0, first_step - 1, object);
    // A rerun writes a stored output again, beside the old one.
    if (first_step > 0) add_interval(first_step, has_copy ? first_step : std::max(first_step, last_step), object);
  }
  std::partial_sum(changes.begin(), changes.end(), changes.begin());
  return static_cast<uint64_t>(std::ranges::max(changes));
}

}  // namespace handoff::simulation
