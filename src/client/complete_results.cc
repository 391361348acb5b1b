#include "client/complete_results.h"

#include <algorithm>

#include "job/resumed_graph.h"

namespace handoff {

absl::StatusOr<std::shared_ptr<const JobGraph>> protect_complete_results(std::shared_ptr<const JobGraph> graph,
                                                                         const ResumePlan& plan) {
  if (graph->get_data().is_input_optional.empty()) return graph;
  std::vector<bool> is_protected(graph->get_task_count());
  for (ObjectIndex object = 0; object < graph->get_object_count(); ++object) {
    const TaskIndex producer = graph->get_producer(object);
    if (plan.is_intact(object) && (!plan.get_skipped_tasks()[producer] || plan.find_remaining_consumer(object)))
      is_protected[producer] = true;
  }
  const std::vector<bool> is_unrelated = find_unneeded_tasks(*graph, std::move(is_protected));
  GraphData data = graph->get_data();
  for (TaskIndex task = 0; task < graph->get_task_count(); ++task) {
    if (is_unrelated[task]) continue;
    std::fill(data.is_input_optional.begin() + data.input_offsets[task],
              data.is_input_optional.begin() + data.input_offsets[task + 1], 0);
  }
  return JobGraph::create(std::move(data));
}

}  // namespace handoff
