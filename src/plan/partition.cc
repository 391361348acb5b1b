#include "plan/partition.h"

#include <algorithm>

#include "plan/hypergraph.h"
#include "plan/recursive_bisection.h"
#include "plan/subgraph.h"

namespace handoff {
namespace {

std::vector<uint32_t> count_tasks_by_depth(const Subgraph& subgraph) {
  std::vector<uint32_t> task_counts(std::ranges::max(subgraph.depths) + 1);
  for (uint32_t depth : subgraph.depths) ++task_counts[depth];
  return task_counts;
}

// Returns a hypergraph without nets. A stage is one depth or, in a deep subgraph, a range of depths.
Hypergraph build_vertices(const Subgraph& subgraph) {
  const std::vector<uint32_t> depth_sizes = count_tasks_by_depth(subgraph);
  std::vector<uint32_t> depth_stages;
  uint64_t shallower_count = 0;
  for (uint32_t depth = 0; depth < depth_sizes.size(); shallower_count += depth_sizes[depth++]) {
    depth_stages.push_back(
        depth_sizes.size() <= kMaxStageCount ? depth : shallower_count * kMaxStageCount / subgraph.get_task_count());
  }
  Hypergraph vertices{.stage_count = compact_labels(depth_stages, kMaxStageCount)};
  std::vector<uint32_t> stage_sizes(vertices.stage_count);
  for (uint32_t task = 0; task < subgraph.get_task_count(); ++task) {
    vertices.weights.push_back({depth_stages[subgraph.depths[task]], subgraph.cpu_seconds[task]});
    vertices.weight_offsets.push_back(task + 1);
    ++stage_sizes[vertices.weights.back().stage];
  }
  const std::vector<double> totals = vertices.sum_stage_weights();
  for (auto& [stage, weight] : vertices.weights) weight *= stage_sizes[stage] / totals[stage];
  return vertices;
}

Hypergraph build_hypergraph(const Subgraph& subgraph) {
  Hypergraph hypergraph = build_vertices(subgraph);
  for (uint32_t index = 0; index < subgraph.objects.size(); ++index) {
    const Subgraph::Object& object = subgraph.objects[index];
    if (object.is_hot) continue;
    if (object.producer != kNoIndex) hypergraph.pins.values.push_back(object.producer);
    std::ranges::copy(subgraph.consumers[index], std::back_inserter(hypergraph.pins.values));
    hypergraph.pins.finish_list();
    hypergraph.net_weights.push_back(std::max<uint64_t>(1, object.size_bytes));
  }
  std::vector<uint32_t> identity(subgraph.get_task_count());
  std::iota(identity.begin(), identity.end(), 0);
  return map_vertices(hypergraph, identity, identity.size());
}

}  // namespace

std::vector<uint32_t> partition_tasks(const JobGraph& graph, const JobPlan& plan, const PartitionRequest& request) {
  return partition_hypergraph(build_hypergraph(build_subgraph(graph, plan, request.tasks, request.estimates)),
                              request.part_count, request.imbalance);
}

}  // namespace handoff
