// Orders the tasks of a job so that few objects are stored at a time.
#pragma once

#include <vector>

#include "plan/dependency_graph.h"
#include "plan/task_groups.h"

namespace handoff {

// Returns a topological order in which the tasks of a group are adjacent as far as dependencies allow.
std::vector<TaskIndex> order_tasks(const DependencyGraph& dependencies, const TaskGroups& groups);

}  // namespace handoff
