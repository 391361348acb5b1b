// Tells whether one task descends from another.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <vector>

#include "job/job_graph.h"

namespace handoff {

class Ancestry {
 public:
  explicit Ancestry(const JobGraph& graph)
      : graph_(graph), ranks_(graph.get_task_count()), search_costs_(graph.get_task_count()) {
    size_t rank = 0;
    for (const TaskIndex task : graph.get_topological_order()) ranks_[task] = rank++;
  }

  // False if `ancestor` is `descendant`.
  bool is_ancestor(TaskIndex ancestor, TaskIndex descendant) {
    if (ranks_[ancestor] >= ranks_[descendant]) return false;
    const size_t cost_limit = kMaxSearchCostPerTask * ranks_.size();
    if (search_costs_[descendant] > cost_limit) return get_relatives(descendant)[ancestor];
    if (search_costs_[ancestor] > cost_limit) return get_relatives(ancestor)[descendant];
    size_t edge_count = 0;
    const bool has_path = search_path(ancestor, descendant, &edge_count);
    search_costs_[ancestor] += edge_count;
    search_costs_[descendant] += edge_count;
    return has_path;
  }

 private:
  // A bitmap for every queried task would take quadratic memory, so only one with expensive searches gets one.
  static constexpr size_t kMaxSearchCostPerTask = 8;

  // Adds the number of edges that it visits to `edge_count`.
  bool search_path(TaskIndex ancestor, TaskIndex descendant, size_t* edge_count) const {
    absl::flat_hash_set<TaskIndex> visited_tasks;
    for (std::vector<TaskIndex> stack = {ancestor}; !stack.empty();) {
      const TaskIndex task = stack.back();
      stack.pop_back();
      for (const ObjectIndex output : graph_.get_outputs(task)) {
        *edge_count += graph_.get_consumers(output).size();
        if (std::ranges::count(graph_.get_consumers(output), descendant) > 0) return true;
        for (const TaskIndex consumer : graph_.get_consumers(output)) {
          if (ranks_[consumer] < ranks_[descendant] && visited_tasks.insert(consumer).second) stack.push_back(consumer);
        }
      }
    }
    return false;
  }

  // Returns for each task whether it is an ancestor or a descendant of `origin`.
  const std::vector<bool>& get_relatives(TaskIndex origin) {
    const auto [entry, is_new] = relatives_.try_emplace(origin);
    std::vector<bool>& is_relative = entry->second;
    if (!is_new) return is_relative;
    is_relative.resize(ranks_.size());
    for (std::vector<TaskIndex> stack = {origin}; !stack.empty();) {
      const TaskIndex task = stack.back();
      stack.pop_back();
      const auto add_relative = [&](TaskIndex relative) {
        if (!is_relative[relative]) stack.push_back(relative);
        is_relative[relative] = true;
      };
      if (ranks_[task] <= ranks_[origin]) {
        for (const ObjectIndex input : graph_.get_inputs(task)) add_relative(graph_.get_producer(input));
      }
      if (ranks_[task] < ranks_[origin]) continue;
      for (const ObjectIndex output : graph_.get_outputs(task))
        std::ranges::for_each(graph_.get_consumers(output), add_relative);
    }
    return is_relative;
  }

  const JobGraph& graph_;
  std::vector<size_t> ranks_;         // By task, its index in the topological order.
  std::vector<size_t> search_costs_;  // By task, the edges that searches from it or for it have visited.
  absl::flat_hash_map<TaskIndex, std::vector<bool>> relatives_;
};

}  // namespace handoff
