#include "plan/subgraph.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/check.h"

namespace handoff {
namespace {

// The bounds keep task weights positive and sums of sizes far from overflow.
constexpr double kMinCpuSeconds = 1e-3;
constexpr double kMaxObjectBytes = 1e12;

uint64_t estimate_object_bytes(const JobGraph& graph, const JobPlan& plan, std::span<const ClassEstimate> estimates,
                               ObjectIndex object) {
  const TaskIndex producer = graph.get_producer(object);
  if (graph.get_settings(producer).is_upload) {
    return graph.get_consumers(object).empty() ? 0 : graph.get_upload_content(object).size_bytes;
  }
  return std::clamp(estimates[plan.task_classes[producer]].object_bytes, 0.0, kMaxObjectBytes);
}

}  // namespace

Subgraph build_subgraph(const JobGraph& graph, const JobPlan& plan, std::span<const TaskIndex> tasks,
                        std::span<const ClassEstimate> estimates) {
  HANDOFF_CHECK(estimates.size() >= plan.class_count, "estimate_count={} is below class_count={}", estimates.size(),
                plan.class_count);
  Subgraph subgraph;
  const auto add_object = [&](ObjectIndex object, uint32_t producer) {
    subgraph.objects.push_back({.size_bytes = estimate_object_bytes(graph, plan, estimates, object),
                                .producer = producer,
                                .is_hot = plan.is_hot_object[object]});
  };
  // By producer: a local object index minus the global one, modulo 2^32.
  absl::flat_hash_map<TaskIndex, uint32_t> index_offsets(tasks.size());
  absl::flat_hash_map<ObjectIndex, uint32_t> outside_inputs;
  subgraph.output_offsets.push_back(0);
  for (uint32_t index = 0; index < tasks.size(); ++index) {
    const TaskIndex task = tasks[index];
    index_offsets[task] = subgraph.objects.size() - graph.get_first_output(task);
    for (ObjectIndex object : graph.get_outputs(task)) add_object(object, index);
    subgraph.output_offsets.push_back(subgraph.objects.size());
    subgraph.cpu_seconds.push_back(std::max(kMinCpuSeconds, estimates[plan.task_classes[task]].cpu_seconds));
  }
  for (TaskIndex task : tasks) {
    uint32_t depth = 0;
    for (ObjectIndex object : graph.get_inputs(task)) {
      if (const auto offset = index_offsets.find(graph.get_producer(object)); offset != index_offsets.end()) {
        subgraph.inputs.values.push_back(object + offset->second);
        depth = std::max(depth, subgraph.depths[subgraph.objects[object + offset->second].producer] + 1);
        continue;
      }
      const auto [input, is_new] = outside_inputs.try_emplace(object, subgraph.objects.size());
      if (is_new) add_object(object, kNoIndex);
      subgraph.inputs.values.push_back(input->second);
    }
    subgraph.inputs.finish_list();
    subgraph.depths.push_back(depth);
  }
  subgraph.consumers = subgraph.inputs.transpose(subgraph.objects.size());
  return subgraph;
}

}  // namespace handoff
