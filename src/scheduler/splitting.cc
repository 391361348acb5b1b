#include "scheduler/splitting.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace handoff {
namespace {

// Returns the time of the slowest part, as the sum of its run time and its download time.
double estimate_seconds(const JobGraph& graph, const JobPlan& plan, const SplitRequest& request,
                        const Partition& partition) {
  const auto& [tasks, estimates] = std::tie(request.partition.tasks, request.partition.estimates);
  absl::flat_hash_map<TaskIndex, uint32_t> task_parts;
  absl::flat_hash_set<std::pair<ObjectIndex, uint32_t>> copies;
  std::vector<double> part_seconds(partition.part_peak_bytes.size());
  for (size_t index = 0; index < tasks.size(); ++index) {
    const TaskIndex task = tasks[index];
    const uint32_t part = task_parts[task] = partition.task_parts[index];
    part_seconds[part] +=
        estimates[plan.task_classes[task]].cpu_seconds * graph.get_settings(task).cpus / request.cpus_per_worker;
    for (const ObjectIndex input : graph.get_inputs(task)) {
      const auto producer = task_parts.find(graph.get_producer(input));
      if (producer == task_parts.end() || producer->second == part || !copies.emplace(input, part).second) continue;
      part_seconds[part] += estimates[plan.task_classes[producer->first]].object_bytes / request.link_bytes_per_second;
    }
  }
  return std::ranges::max(part_seconds);
}

}  // namespace

Partition split_group(const JobGraph& graph, const JobPlan& plan, SplitRequest request) {
  // The estimates are rough, and further transfers also take link time from other groups.
  constexpr double kMaxTimeRatio = 0.85;
  Partition fewest = partition_group(graph, plan, request.partition);
  if (4 * request.balanced_part_count < 5 * fewest.part_peak_bytes.size()) return fewest;
  request.partition.min_part_count = request.balanced_part_count;
  Partition balanced = partition_group(graph, plan, request.partition);
  const bool is_faster =
      estimate_seconds(graph, plan, request, balanced) < kMaxTimeRatio * estimate_seconds(graph, plan, request, fewest);
  return is_faster ? balanced : fewest;
}

}  // namespace handoff
