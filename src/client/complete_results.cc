#include "client/complete_results.h"

#include "job/resumed_graph.h"

namespace handoff {
namespace {

// Returns by task whether it runs and descends from a kept result that has optional inputs among its ancestors.
std::vector<bool> find_readers_of_complete_results(const JobGraph& graph, const ResumePlan& plan) {
  const std::vector<bool>& is_kept = plan.get_kept_tasks();
  std::vector<bool> has_optional_ancestor(graph.get_task_count());
  std::vector<bool> is_reader(graph.get_task_count());
  for (const TaskIndex task : graph.get_topological_order()) {
    for (const ObjectIndex input : graph.get_inputs(task)) {
      const TaskIndex producer = graph.get_producer(input);
      if (has_optional_ancestor[producer] || graph.is_optional_input(task, input)) has_optional_ancestor[task] = true;
      if (!is_kept[task] && (is_kept[producer] ? has_optional_ancestor : is_reader)[producer]) is_reader[task] = true;
    }
  }
  return is_reader;
}

}  // namespace

absl::StatusOr<std::shared_ptr<const JobGraph>> protect_complete_results(std::shared_ptr<const JobGraph> graph,
                                                                         const ResumePlan& plan) {
  if (graph->get_data().is_input_optional.empty()) return graph;
  std::vector<bool> is_protected = find_readers_of_complete_results(*graph, plan);
  for (ObjectIndex object = 0; object < graph->get_object_count(); ++object) {
    const TaskIndex producer = graph->get_producer(object);
    if (plan.is_intact(object) && (!plan.get_kept_tasks()[producer] || plan.find_remaining_consumer(object)))
      is_protected[producer] = true;
  }
  const std::vector<bool> is_unrelated = find_unneeded_tasks(*graph, std::move(is_protected));
  GraphData data = graph->get_data();
  for (TaskIndex task = 0; task < graph->get_task_count(); ++task) {
    for (size_t index = data.input_offsets[task]; index < data.input_offsets[task + 1]; ++index) {
      if (!is_unrelated[task]) data.is_input_optional[index] = 0;
    }
  }
  return JobGraph::create(std::move(data));
}

}  // namespace handoff
