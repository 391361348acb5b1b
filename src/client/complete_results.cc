#include "client/complete_results.h"

#include <algorithm>
#include <ranges>

#include "job/resumed_graph.h"

namespace handoff {
namespace {

// Returns by task whether it belongs to one sample: it is one of `is_optional`, or leads to only one of those. Their
// other ancestors, such as an index, are shared. With a single optional task, any of its ancestors may be.
std::vector<bool> find_sample_tasks(const JobGraph& graph, std::vector<bool> is_optional) {
  if (std::ranges::count(is_optional, true) < 2) return is_optional;
  constexpr uint64_t kNoSample = UINT64_MAX;
  constexpr uint64_t kSeveralSamples = UINT64_MAX - 1;
  std::vector<uint64_t> samples(graph.get_task_count(), kNoSample);
  std::vector<bool> is_sample_task(graph.get_task_count());
  for (const TaskIndex task : std::views::reverse(graph.get_topological_order())) {
    if (is_optional[task]) samples[task] = task;
    if (samples[task] == kNoSample) continue;
    is_sample_task[task] = samples[task] != kSeveralSamples;
    for (const ObjectIndex input : graph.get_inputs(task)) {
      uint64_t& sample = samples[graph.get_producer(input)];
      sample = sample == kNoSample || sample == samples[task] ? samples[task] : kSeveralSamples;
    }
  }
  return is_sample_task;
}

// Returns by task whether it runs and either belongs to a sample of a protected task, or descends from a task that
// runs and does. `is_unrelated` is false for the protected tasks.
std::vector<bool> find_gathered_tasks(const JobGraph& graph, const ResumePlan& plan,
                                      const std::vector<bool>& is_unrelated) {
  std::vector<bool> is_optional(graph.get_task_count());
  for (TaskIndex task = 0; task < graph.get_task_count(); ++task) {
    for (const ObjectIndex input : graph.get_inputs(task)) {
      if (!is_unrelated[task] && graph.is_optional_input(task, input)) is_optional[graph.get_producer(input)] = true;
    }
  }
  std::vector<bool> is_gathered = find_sample_tasks(graph, std::move(is_optional));
  for (const TaskIndex task : graph.get_topological_order()) {
    const auto is_gathered_input = [&](ObjectIndex input) { return is_gathered[graph.get_producer(input)]; };
    is_gathered[task] = !plan.get_skipped_tasks()[task] && !graph.get_settings(task).is_upload &&
                        (is_gathered[task] || std::ranges::any_of(graph.get_inputs(task), is_gathered_input));
  }
  return is_gathered;
}

// Returns by task whether it runs and descends from a kept result that has optional inputs among its ancestors.
std::vector<bool> find_readers_of_complete_results(const JobGraph& graph, const ResumePlan& plan) {
  const std::vector<bool>& is_skipped = plan.get_skipped_tasks();
  std::vector<bool> has_optional_ancestor(graph.get_task_count());
  std::vector<bool> is_reader(graph.get_task_count());
  for (const TaskIndex task : graph.get_topological_order()) {
    for (const ObjectIndex input : graph.get_inputs(task)) {
      const TaskIndex producer = graph.get_producer(input);
      if (has_optional_ancestor[producer] || graph.is_optional_input(task, input)) has_optional_ancestor[task] = true;
      if (!is_skipped[task] && (is_skipped[producer] ? has_optional_ancestor : is_reader)[producer])
        is_reader[task] = true;
    }
  }
  return is_reader;
}

}  // namespace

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
  const std::vector<bool> is_gathered = find_gathered_tasks(*graph, plan, is_unrelated);
  const std::vector<bool> is_unmixed = find_unneeded_tasks(*graph, find_readers_of_complete_results(*graph, plan));
  GraphData data = graph->get_data();
  for (TaskIndex task = 0; task < graph->get_task_count(); ++task) {
    for (size_t index = data.input_offsets[task]; index < data.input_offsets[task + 1]; ++index) {
      if (!is_unrelated[task] || (!is_unmixed[task] && is_gathered[graph->get_producer(data.input_objects[index])]))
        data.is_input_optional[index] = 0;
    }
  }
  return JobGraph::create(std::move(data));
}

}  // namespace handoff
