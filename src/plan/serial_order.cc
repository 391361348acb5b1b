// There are three candidates:
//
// - Group by group, with tasks that expand their input last. It is the default, and needs the least space if samples
//   are independent or combined in batches.
// - Depth first: each task without consumers, in file order, after its ancestors. It needs the least if late steps
//   write the most.
// - Each task as soon as its producers have run. It needs the least if large per-sample files are read once per region.
//
// Hints choose among them at the submit, with the protected objects that reruns may read, and in favour of the
// depth-first order where they leave doubt. A job that lacks hints and needs over half of the pool chooses again
// whenever another class shows its size.
#include "plan/serial_order.h"

#include <algorithm>
#include <numeric>
#include <ranges>

namespace handoff {
namespace {

// Expected peaks count as equal up to this ratio.
constexpr double kMaxPeakRatio = 1.5;

std::vector<TaskIndex> order_depth_first(const JobGraph& graph) {
  std::vector<TaskIndex> order;
  std::vector<bool> is_visited(graph.get_task_count());
  std::vector<std::pair<TaskIndex, size_t>> stack;  // With the index of the next input.
  const auto is_unread = [&](ObjectIndex object) { return graph.get_consumers(object).empty(); };
  for (TaskIndex sink = 0; sink < graph.get_task_count(); ++sink) {
    if (std::ranges::all_of(graph.get_outputs(sink), is_unread)) stack.emplace_back(sink, 0);
    while (!stack.empty()) {
      auto& [task, input_index] = stack.back();
      if (input_index == graph.get_inputs(task).size()) {
        order.push_back(task);
        stack.pop_back();
      } else if (const TaskIndex next = graph.get_producer(graph.get_inputs(task)[input_index++]); !is_visited[next]) {
        is_visited[next] = true;
        stack.emplace_back(next, 0);
      }
    }
  }
  return order;
}

// Follows `base_order`, but runs each task as soon as its last producer has run. Where every sample is read once per
// region, this goes sample by sample, and the other orders go region by region.
std::vector<TaskIndex> order_consumers_first(const DependencyGraph& dependencies,
                                             const std::vector<TaskIndex>& base_order) {
  std::vector<TaskIndex> order;
  std::vector<uint32_t> finished_counts(base_order.size());  // Of each task's producers.
  std::vector<TaskIndex> stack;
  for (const TaskIndex root : base_order) {
    if (dependencies.producers[root].empty()) stack.push_back(root);
    while (!stack.empty()) {
      order.push_back(stack.back());
      stack.pop_back();
      for (const TaskIndex consumer : dependencies.consumers[order.back()] | std::views::reverse) {
        if (++finished_counts[consumer] == dependencies.producers[consumer].size()) stack.push_back(consumer);
      }
    }
  }
  return order;
}

// Returns, by object, the rank of the last task that writes or reads it. What cannot be recomputed stays until none of
// its consumers can rerun.
std::vector<uint32_t> find_release_ranks(const JobGraph& graph, const std::vector<TaskIndex>& order) {
  const auto is_irreplaceable = [&](TaskIndex task) {
    return graph.get_settings(task).rerun == RerunMode::kNever && !graph.get_settings(task).is_kept;
  };
  const std::vector<TaskIndex> components = find_rerun_components(graph);
  std::vector<uint32_t> component_ends(order.size());
  for (uint32_t rank = 0; rank < order.size(); ++rank) component_ends[components[order[rank]]] = rank;
  std::vector<uint32_t> release_ranks(graph.get_object_count());
  for (uint32_t rank = 0; rank < order.size(); ++rank) {
    const TaskIndex task = order[rank];
    // A store can take such an object.
    const bool holds_inputs = graph.get_settings(task).rerun != RerunMode::kNever && graph.get_store_url().empty();
    for (const ObjectIndex output : graph.get_outputs(task)) release_ranks[output] = rank;
    for (const ObjectIndex input : graph.get_inputs(task)) {
      const bool is_held = holds_inputs && is_irreplaceable(graph.get_producer(input));
      release_ranks[input] = std::max(release_ranks[input], is_held ? component_ends[components[task]] : rank);
    }
  }
  return release_ranks;
}

// A hint does not say how a task's bytes are divided among its outputs.
enum class Division : uint8_t { kAllInFirstReleased, kEven, kAllInLastReleased };

double compute_peak_bytes(const JobGraph& graph, std::span<const double> task_bytes,
                          const std::vector<TaskIndex>& order, Division division) {
  const std::vector<uint32_t> release_ranks = find_release_ranks(graph, order);
  std::vector<double> released_bytes(order.size());
  double stored_bytes = 0;
  double peak_bytes = 0;
  for (uint32_t rank = 0; rank < order.size(); stored_bytes -= released_bytes[rank++]) {
    const TaskIndex task = order[rank];
    const auto ranks = std::span(release_ranks).subspan(graph.get_first_output(task), graph.get_output_count(task));
    if (ranks.empty()) continue;
    const double bytes = std::max(task_bytes[task], 1.0);
    peak_bytes = std::max(peak_bytes, stored_bytes += bytes);
    if (division == Division::kEven) {
      for (const uint32_t release_rank : ranks)
        released_bytes[release_rank] += bytes / static_cast<double>(ranks.size());
    } else {
      released_bytes[division == Division::kAllInLastReleased ? std::ranges::max(ranks) : std::ranges::min(ranks)] +=
          bytes;
    }
  }
  return peak_bytes;
}

bool is_smaller_by_hints(const JobGraph& graph, std::span<const double> task_bytes, const std::vector<TaskIndex>& order,
                         const std::vector<TaskIndex>& other_order) {
  const double limit_bytes =
      std::max(compute_peak_bytes(graph, task_bytes, other_order, Division::kAllInFirstReleased),
               compute_peak_bytes(graph, task_bytes, other_order, Division::kEven) / kMaxPeakRatio);
  return compute_peak_bytes(graph, task_bytes, order, Division::kAllInLastReleased) <= limit_bytes;
}

// Returns the first of `orders`, unless a later one is expected to need clearly less space.
std::vector<TaskIndex> select_smallest_order(const JobGraph& graph, std::span<const double> task_bytes,
                                             std::vector<std::vector<TaskIndex>> orders) {
  std::vector<double> peaks;
  for (const std::vector<TaskIndex>& order : orders) {
    peaks.push_back(compute_peak_bytes(graph, task_bytes, order, Division::kEven) *
                    (peaks.empty() ? 1 : kMaxPeakRatio));
  }
  return std::move(orders[std::ranges::min_element(peaks) - peaks.begin()]);
}

}  // namespace

std::vector<TaskIndex> find_rerun_components(const JobGraph& graph) {
  std::vector<TaskIndex> parents(graph.get_task_count());
  std::iota(parents.begin(), parents.end(), 0);
  const auto find_root = [&](TaskIndex task) {
    while (parents[task] != task) task = parents[task] = parents[parents[task]];
    return task;
  };
  for (TaskIndex task = 0; task < parents.size(); ++task) {
    // An import needs nothing for its rerun, and a reference would join the whole job.
    if (graph.get_settings(task).rerun == RerunMode::kNever || graph.get_settings(task).is_import) continue;
    for (const ObjectIndex output : graph.get_outputs(task)) {
      for (const TaskIndex consumer : graph.get_consumers(output)) {
        const TaskIndex left = find_root(task);
        const TaskIndex right = find_root(consumer);
        parents[std::max(left, right)] = std::min(left, right);
      }
    }
  }
  for (TaskIndex& parent : parents) parent = parents[parent];  // Each parent precedes its task.
  return parents;
}

std::vector<TaskIndex> choose_serial_order(const JobGraph& graph, const DependencyGraph& dependencies,
                                           std::vector<TaskIndex> preferred_order) {
  std::vector<double> hints(graph.get_task_count());
  for (const TaskIndex task : preferred_order) {
    hints[task] = static_cast<double>(graph.get_settings(task).disk_hint_bytes);
  }
  if (std::ranges::all_of(hints, std::logical_not())) return preferred_order;
  // Kept results are left out, because order_kept_results places them afterwards.
  for (const UploadRecord& upload : graph.get_uploads()) {
    const TaskIndex task = graph.get_producer(upload.object);
    if (!graph.get_settings(task).is_kept) hints[task] += static_cast<double>(upload.size_bytes);
  }
  const std::vector<TaskIndex> depth_first_order = order_depth_first(graph);
  preferred_order =
      select_smallest_order(graph, hints, {preferred_order, order_consumers_first(dependencies, preferred_order)});
  return is_smaller_by_hints(graph, hints, preferred_order, depth_first_order) ? preferred_order : depth_first_order;
}

std::vector<TaskIndex> revise_serial_order(const JobGraph& graph, const DependencyGraph& dependencies,
                                           std::span<const double> task_bytes,
                                           const std::vector<TaskIndex>& current_order,
                                           const std::vector<TaskIndex>& preferred_order) {
  return select_smallest_order(
      graph, task_bytes,
      {current_order, preferred_order, order_depth_first(graph), order_consumers_first(dependencies, preferred_order)});
}

}  // namespace handoff
