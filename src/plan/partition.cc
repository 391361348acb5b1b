#include "plan/partition.h"

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <optional>
#include <tuple>

#include "plan/hypergraph.h"
#include "plan/recursive_bisection.h"
#include "plan/storage_simulation.h"
#include "plan/subgraph.h"

namespace handoff {
namespace {

// A split of the task order has higher peaks than a real partition, by about this factor. It is not applied to windows,
// where a failed attempt takes seconds.
constexpr double kOrderSplitPeakFactor = 1.1;
// Smaller windows would copy nearly every object.
constexpr uint32_t kMinWindowTasksPerPart = 4;

uint64_t simulate_serial_peak(const Subgraph& subgraph) {
  const uint32_t task_count = subgraph.get_task_count();
  return simulate_peak_bytes(subgraph, std::vector<uint32_t>(task_count), 1, {&task_count, 1})[0];
}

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

// Returns the hypergraph of the tasks in [begin, end), in time that depends on their edges only.
Hypergraph build_hypergraph(const Subgraph& subgraph, const Hypergraph& vertices, uint32_t begin, uint32_t end) {
  Hypergraph hypergraph{.stage_count = vertices.stage_count};
  const auto add_net = [&](uint32_t object, uint32_t first_task) {
    if (subgraph.objects[object].is_hot) return;
    const std::span<const uint32_t> consumers = subgraph.consumers[object];
    hypergraph.pins.values.push_back(first_task - begin);
    for (auto task = std::ranges::upper_bound(consumers, first_task); task != consumers.end() && *task < end; ++task) {
      hypergraph.pins.values.push_back(*task - begin);
    }
    hypergraph.pins.finish_list();
    hypergraph.net_weights.push_back(std::max<uint64_t>(1, subgraph.objects[object].size_bytes));
  };
  for (uint32_t task = begin; task < end; ++task) {
    hypergraph.weights.push_back(vertices.weights[task]);
    hypergraph.weight_offsets.push_back(hypergraph.weights.size());
    for (uint32_t object : subgraph.get_outputs(task)) add_net(object, task);
    for (uint32_t object : subgraph.inputs[task]) {
      const uint32_t producer = subgraph.objects[object].producer;
      if (producer >= begin && producer != kNoIndex) continue;
      if (*std::ranges::lower_bound(subgraph.consumers[object], begin) == task) add_net(object, task);
    }
  }
  std::vector<uint32_t> identity(end - begin);
  std::iota(identity.begin(), identity.end(), 0);
  return map_vertices(hypergraph, identity, identity.size());
}

// Returns about the lowest count in [min_count, max_count] that satisfies `predicate`, which need not be monotonic.
std::optional<uint32_t> find_lowest_count(uint32_t min_count, uint32_t max_count,
                                          absl::FunctionRef<bool(uint32_t)> predicate) {
  uint32_t upper_count = min_count;
  while (!predicate(upper_count)) {
    if (upper_count == max_count) return std::nullopt;
    min_count = upper_count + 1;
    upper_count = std::min(max_count, 2 * upper_count);
  }
  while (upper_count - min_count > upper_count / 32) {
    const uint32_t middle_count = std::midpoint(min_count, upper_count);
    if (predicate(middle_count)) {
      upper_count = middle_count;
    } else {
      min_count = middle_count + 1;
    }
  }
  return upper_count;
}

class GroupPartitioner {
 public:
  GroupPartitioner(const Subgraph& subgraph, uint64_t max_part_bytes)
      : subgraph_(subgraph),
        vertices_(build_vertices(subgraph)),
        task_count_(subgraph.get_task_count()),
        max_part_bytes_(max_part_bytes) {}

  Partition find_partition(uint32_t min_part_count, uint32_t max_part_count, uint64_t serial_peak_bytes) const {
    if (max_part_bytes_ == UINT64_MAX) return partition_windows(min_part_count, 1);
    if (serial_peak_bytes / max_part_count > max_part_bytes_) return partition_windows(max_part_count, 1);
    min_part_count = std::clamp<uint64_t>(serial_peak_bytes / max_part_bytes_, min_part_count, max_part_count);
    const std::optional<uint32_t> predicted_count = find_lowest_count(
        min_part_count, max_part_count, [&](uint32_t count) { return is_predicted_to_fit(count, 1); });
    if (!predicted_count) return find_windowed_partition(max_part_count);

    // Each failed attempt doubles the step, which bounds their number.
    uint32_t part_count = *predicted_count;
    for (uint32_t step = 1 + part_count / 16;; step *= 2) {
      Partition partition = partition_windows(part_count, 1);
      if (fits_budget(partition)) return partition;
      if (part_count == max_part_count) return find_windowed_partition(max_part_count, std::move(partition));
      part_count = std::min(max_part_count, part_count + step);
    }
  }

 private:
  bool fits_budget(const Partition& partition) const {
    return std::ranges::max(partition.part_peak_bytes) <= max_part_bytes_;
  }

  // For a group that fits only if it runs roughly in order: spreads each window of the order over all parts. If that
  // does not fit either, returns the partition without windows, which `fallback` may provide.
  Partition find_windowed_partition(uint32_t part_count, std::optional<Partition> fallback = std::nullopt) const {
    const uint32_t max_window_count = task_count_ / part_count / kMinWindowTasksPerPart;
    if (max_window_count > 1) {
      const std::optional<uint32_t> predicted_count = find_lowest_count(
          2, max_window_count, [&](uint32_t count) { return is_predicted_to_fit(part_count, count); });
      for (uint32_t count = predicted_count.value_or(UINT32_MAX); count <= max_window_count; count += 1 + count / 2) {
        Partition partition = partition_windows(part_count, count);
        if (fits_budget(partition)) return partition;
      }
    }
    return fallback ? *std::move(fallback) : partition_windows(part_count, 1);
  }

  std::vector<uint32_t> get_window_ends(uint32_t window_count) const {
    std::vector<uint32_t> window_ends;
    for (uint64_t window = 1; window <= window_count; ++window)
      window_ends.push_back(window * task_count_ / window_count);
    return window_ends;
  }

  // Simulates a split of the task order, which costs a small fraction of a real partition.
  bool is_predicted_to_fit(uint32_t part_count, uint32_t window_count) const {
    const std::vector<uint32_t> window_ends = get_window_ends(window_count);
    std::vector<uint32_t> parts;
    for (uint32_t window_end : window_ends) {
      for (double quantile : get_stage_quantiles(vertices_, parts.size(), window_end)) {
        parts.push_back(std::min<uint32_t>(part_count - 1, quantile * part_count));
      }
    }
    return std::ranges::max(simulate_peak_bytes(subgraph_, parts, part_count, window_ends)) <=
           (window_count == 1 ? kOrderSplitPeakFactor : 1) * max_part_bytes_;
  }

  // Requires window_count * part_count <= task_count_.
  Partition partition_windows(uint32_t part_count, uint32_t window_count) const {
    const std::vector<uint32_t> window_ends = get_window_ends(window_count);
    Partition partition;
    for (uint32_t window_end : window_ends) {
      const uint32_t window_begin = partition.task_parts.size();
      std::vector<uint32_t> parts =
          partition_hypergraph(build_hypergraph(subgraph_, vertices_, window_begin, window_end), part_count);
      if (window_begin > 0) align_parts(partition.task_parts, part_count, parts);
      std::ranges::copy(parts, std::back_inserter(partition.task_parts));
    }
    partition.part_peak_bytes = simulate_peak_bytes(subgraph_, partition.task_parts, part_count, window_ends);
    return partition;
  }

  // Renumbers `window_parts` so that each continues the earlier part from which it reads the most bytes.
  void align_parts(std::span<const uint32_t> earlier_parts, uint32_t part_count,
                   std::span<uint32_t> window_parts) const {
    absl::flat_hash_map<std::pair<uint32_t, uint32_t>, uint64_t> pair_bytes;
    for (uint32_t index = 0; index < window_parts.size(); ++index) {
      for (uint32_t object : subgraph_.inputs[earlier_parts.size() + index]) {
        const Subgraph::Object& input = subgraph_.objects[object];
        if (input.is_hot || input.producer >= earlier_parts.size()) continue;
        pair_bytes[{window_parts[index], earlier_parts[input.producer]}] += input.size_bytes;
      }
    }
    std::vector<std::tuple<uint64_t, uint32_t, uint32_t>> candidates;
    for (const auto& [parts, bytes] : pair_bytes) candidates.emplace_back(bytes, parts.first, parts.second);
    std::ranges::sort(candidates, std::greater());
    std::vector<uint32_t> new_parts(part_count, kNoIndex);
    std::vector<bool> is_assigned(part_count);
    for (const auto& [bytes, window_part, earlier_part] : candidates) {
      if (new_parts[window_part] != kNoIndex || is_assigned[earlier_part]) continue;
      new_parts[window_part] = earlier_part;
      is_assigned[earlier_part] = true;
    }
    uint32_t free_part = 0;
    for (uint32_t& part : new_parts) {
      if (part != kNoIndex) continue;
      while (is_assigned[free_part]) ++free_part;
      part = free_part++;
    }
    for (uint32_t& part : window_parts) part = new_parts[part];
  }

  const Subgraph& subgraph_;
  const Hypergraph vertices_;
  const uint32_t task_count_;
  const uint64_t max_part_bytes_;
};

}  // namespace

Partition partition_group(const JobGraph& graph, const JobPlan& plan, const PartitionRequest& request) {
  if (request.tasks.empty()) return {};
  const Subgraph subgraph = build_subgraph(graph, plan, request.tasks, request.estimates);
  const uint32_t max_width = std::ranges::max(count_tasks_by_depth(subgraph));
  const uint32_t max_part_count = std::clamp(request.max_part_count, 1u, max_width);
  const uint32_t min_part_count = std::clamp(request.min_part_count, 1u, max_part_count);
  const uint64_t max_part_bytes = request.max_part_bytes == 0 ? UINT64_MAX : request.max_part_bytes;
  const uint64_t serial_peak_bytes = simulate_serial_peak(subgraph);
  if (max_part_count == 1 || (min_part_count == 1 && serial_peak_bytes <= max_part_bytes)) {
    return {std::vector<uint32_t>(request.tasks.size()), {serial_peak_bytes}};
  }
  return GroupPartitioner(subgraph, max_part_bytes).find_partition(min_part_count, max_part_count, serial_peak_bytes);
}

}  // namespace handoff
