// Chooses the order in which a job runs when the disks leave room for only one task at a time.
#pragma once

#include <span>
#include <vector>

#include "job/job_graph.h"
#include "plan/dependency_graph.h"

namespace handoff {

// Returns, by task, the lowest task to which outputs that can be recomputed connect it. A loss may rerun any task of
// such a component until all have finished.
std::vector<TaskIndex> find_rerun_components(const JobGraph& graph);

// Without `disk` hints, returns the topological `preferred_order`. With them, a job whose depth-first order fits must
// finish, so it returns that order unless another needs no more space. The depth-first order has the tasks without
// consumers by index, each after the producers of its inputs.
std::vector<TaskIndex> choose_serial_order(const JobGraph& graph, const DependencyGraph& dependencies,
                                           std::vector<TaskIndex> preferred_order);

// Returns `current_order`, or one that needs clearly less space if each task's outputs add up to `task_bytes`.
std::vector<TaskIndex> revise_serial_order(const JobGraph& graph, const DependencyGraph& dependencies,
                                           std::span<const double> task_bytes,
                                           const std::vector<TaskIndex>& current_order,
                                           const std::vector<TaskIndex>& preferred_order);

}  // namespace handoff
