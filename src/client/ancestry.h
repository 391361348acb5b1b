// Tells whether one task descends from another.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <vector>

#include "job/job_graph.h"

namespace handoff {

class Ancestry {
 public:
  explicit Ancestry(const JobGraph& graph) : graph_(graph), ranks_(graph.get_task_count()) {
    size_t rank = 0;
    for (const TaskIndex task : graph.get_topological_order()) ranks_[task] = rank++;
  }

  // False if `ancestor` is `descendant`.
  bool is_ancestor(TaskIndex ancestor, TaskIndex descendant) const {
    if (ranks_[ancestor] >= ranks_[descendant]) return false;
    absl::flat_hash_set<TaskIndex> visited_tasks;
    for (std::vector<TaskIndex> stack = {ancestor}; !stack.empty();) {
      const TaskIndex task = stack.back();
      stack.pop_back();
      for (const ObjectIndex output : graph_.get_outputs(task)) {
        if (std::ranges::count(graph_.get_consumers(output), descendant) > 0) return true;
        for (const TaskIndex consumer : graph_.get_consumers(output)) {
          if (ranks_[consumer] < ranks_[descendant] && visited_tasks.insert(consumer).second) stack.push_back(consumer);
        }
      }
    }
    return false;
  }

 private:
  const JobGraph& graph_;
  std::vector<size_t> ranks_;  // By task, its index in the topological order.
};

}  // namespace handoff
