#include "simulation/disk_demand.h"

#include <algorithm>

#include "simulation/task_command.h"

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
  }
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
  std::vector<size_t> reader_counts(graph_.get_object_count());
  uint64_t stored_bytes = 0;
  for (ObjectIndex object = 0; object < graph_.get_object_count(); ++object) {
    reader_counts[object] =
        std::ranges::count_if(graph_.get_consumers(object), [&](TaskIndex task) { return is_remaining[task]; });
    is_stored[object] = is_stored[object] && reader_counts[object] > 0;
    if (is_stored[object]) stored_bytes += object_bytes_[object];
  }
  uint64_t peak_bytes = stored_bytes;
  for (const TaskIndex task : order_) {
    if (!is_remaining[task]) continue;
    uint64_t running_bytes = stored_bytes;
    for (const ObjectIndex output : graph_.get_outputs(task)) {
      running_bytes += object_bytes_[output];
      if (reader_counts[output] > 0 && !is_stored[output]) stored_bytes += object_bytes_[output];
    }
    peak_bytes = std::max(peak_bytes, running_bytes);
    for (const ObjectIndex input : graph_.get_inputs(task)) {
      if (--reader_counts[input] == 0) stored_bytes -= object_bytes_[input];
    }
  }
  return peak_bytes;
}

}  // namespace handoff::simulation
