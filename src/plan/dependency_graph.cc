#include "plan/dependency_graph.h"

#include <algorithm>

namespace handoff {
namespace {

// A task is expanding above this ratio of stored outputs to released inputs.
constexpr float kExpansionRatio = 2.5;

void add_consumers(const JobGraph& graph, DependencyGraph* dependencies) {
  struct ConsumerState {
    TaskIndex last_producer = kNoIndex;
    float storage_balance = 0;  // Stored outputs, minus kExpansionRatio times the shares of the inputs.
  };
  const uint32_t task_count = graph.get_task_count();
  std::vector<ConsumerState> states(task_count);
  // An upper bound. Unused capacity takes no pages, whereas growth would hold the values twice.
  dependencies->consumers.values.reserve(graph.get_data().input_objects.size());
  for (TaskIndex task = 0; task < task_count; ++task) {
    for (ObjectIndex object : graph.get_outputs(task)) {
      const std::span<const TaskIndex> consumers = graph.get_consumers(object);
      if (consumers.empty()) continue;
      states[task].storage_balance += 1;
      const float share = kExpansionRatio / consumers.size();
      for (TaskIndex consumer : consumers) {
        ConsumerState& state = states[consumer];
        state.storage_balance -= share;
        if (std::exchange(state.last_producer, task) != task) dependencies->consumers.values.push_back(consumer);
      }
    }
    dependencies->consumers.finish_list();
  }
  for (const ConsumerState& state : states) dependencies->is_expanding.push_back(state.storage_balance > 0);
}

}  // namespace

DependencyGraph build_dependency_graph(const JobGraph& graph) {
  const uint32_t task_count = graph.get_task_count();
  DependencyGraph dependencies;
  add_consumers(graph, &dependencies);

  std::vector<uint32_t>& depths = dependencies.depths;
  depths.resize(task_count);
  uint32_t level_count = 0;
  for (TaskIndex task : graph.get_topological_order()) {
    const uint32_t consumer_depth = depths[task] + 1;
    level_count = std::max(level_count, consumer_depth);
    for (TaskIndex consumer : dependencies.consumers[task])
      depths[consumer] = std::max(depths[consumer], consumer_depth);
  }
  dependencies.levels = group_by_key(depths, level_count);

  std::vector<TaskIndex> deepest_first;
  for (uint32_t depth = dependencies.levels.size(); depth-- > 0;)
    std::ranges::copy(dependencies.levels[depth], std::back_inserter(deepest_first));
  dependencies.producers = dependencies.consumers.transpose(task_count, deepest_first);
  dependencies.heights.resize(task_count);
  for (TaskIndex task : deepest_first) {
    uint32_t height = 0;
    for (TaskIndex consumer : dependencies.consumers[task])
      height = std::max(height, dependencies.heights[consumer] + 1);
    dependencies.heights[task] = height;
  }
  return dependencies;
}

}  // namespace handoff
