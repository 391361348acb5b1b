#include "plan/serial_order.h"

#include <algorithm>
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

// Returns, by object, the rank of the last task that writes or reads it.
std::vector<uint32_t> find_release_ranks(const JobGraph& graph, const std::vector<TaskIndex>& order) {
  std::vector<uint32_t> release_ranks(graph.get_object_count());
  for (uint32_t rank = 0; rank < order.size(); ++rank) {
    for (const ObjectIndex output : graph.get_outputs(order[rank])) release_ranks[output] = rank;
    for (const ObjectIndex input : graph.get_inputs(order[rank])) release_ranks[input] = rank;
  }
  return release_ranks;
}

// A hint does not say how a task's bytes are divided among its outputs.
enum class Division : uint8_t { kAllInFirstReleased, kEven, kAllInLastReleased };

// A task without a hint counts as one byte.
double compute_peak_bytes(const JobGraph& graph, const std::vector<TaskIndex>& order, Division division) {
  const std::vector<uint32_t> release_ranks = find_release_ranks(graph, order);
  std::vector<double> released_bytes(order.size());
  double stored_bytes = 0;
  double peak_bytes = 0;
  for (uint32_t rank = 0; rank < order.size(); stored_bytes -= released_bytes[rank++]) {
    const TaskIndex task = order[rank];
    const auto ranks = std::span(release_ranks).subspan(graph.get_first_output(task), graph.get_output_count(task));
    if (ranks.empty()) continue;
    const auto bytes = static_cast<double>(std::max<uint64_t>(graph.get_settings(task).disk_hint_bytes, 1));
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

bool is_smaller_by_hints(const JobGraph& graph, const std::vector<TaskIndex>& order,
                         const std::vector<TaskIndex>& other_order) {
  const double limit_bytes = std::max(compute_peak_bytes(graph, other_order, Division::kAllInFirstReleased),
                                      compute_peak_bytes(graph, other_order, Division::kEven) / kMaxPeakRatio);
  return compute_peak_bytes(graph, order, Division::kAllInLastReleased) <= limit_bytes;
}

// Returns, by depth, the most tasks of that depth whose outputs are stored at once.
std::vector<double> count_peak_tasks(const JobGraph& graph, std::span<const uint32_t> depths,
                                     const std::vector<TaskIndex>& order) {
  const std::vector<uint32_t> release_ranks = find_release_ranks(graph, order);
  std::vector<double> counts(std::ranges::max(depths) + 1);
  std::vector<double> peak_counts(counts.size(), 1);
  for (uint32_t rank = 0; rank < order.size(); ++rank) {
    const auto release_object = [&](ObjectIndex object) {
      const TaskIndex producer = graph.get_producer(object);
      if (release_ranks[object] == rank) counts[depths[producer]] -= 1.0 / graph.get_output_count(producer);
    };
    const TaskIndex task = order[rank];
    counts[depths[task]] += graph.get_output_count(task) > 0 ? 1 : 0;
    peak_counts[depths[task]] = std::max(peak_counts[depths[task]], counts[depths[task]]);
    std::ranges::for_each(graph.get_inputs(task), release_object);
    std::ranges::for_each(graph.get_outputs(task), release_object);
  }
  return peak_counts;
}

// Without hints, the tasks of any one depth may write nearly all bytes. Compares the worst cases of the two orders.
bool is_smaller_by_depths(const JobGraph& graph, std::span<const uint32_t> depths, const std::vector<TaskIndex>& order,
                          const std::vector<TaskIndex>& other_order) {
  std::vector<double> ratios = count_peak_tasks(graph, depths, order);
  std::ranges::transform(ratios, count_peak_tasks(graph, depths, other_order), ratios.begin(), std::divides());
  return std::ranges::max(ratios) <= std::max(kMaxPeakRatio, 1 / std::ranges::min(ratios) / kMaxPeakRatio);
}

}  // namespace

std::vector<TaskIndex> choose_serial_order(const JobGraph& graph, std::span<const uint32_t> depths,
                                           std::vector<TaskIndex> preferred_order) {
  std::vector<TaskIndex> depth_first_order = order_depth_first(graph);
  if (depth_first_order == preferred_order) return preferred_order;
  const auto has_hint = [&](TaskIndex task) { return graph.get_settings(task).disk_hint_bytes > 0; };
  const bool is_preferred = std::ranges::any_of(preferred_order, has_hint)
                                ? is_smaller_by_hints(graph, preferred_order, depth_first_order)
                                : is_smaller_by_depths(graph, depths, preferred_order, depth_first_order);
  return is_preferred ? std::move(preferred_order) : std::move(depth_first_order);
}

}  // namespace handoff
