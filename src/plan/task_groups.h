// Finds the hot objects and the barriers of a job, and the groups of tasks that remain connected without them.
#pragma once

#include <cstdint>
#include <vector>

#include "job/job_graph.h"
#include "plan/dependency_graph.h"

namespace handoff {

enum class TaskRole : uint8_t {
  kOrdinary,
  kBroadcaster,  // An upload or the producer of a hot object. Its outputs connect nothing.
  kBarrier,      // Neither its inputs nor its outputs connect anything.
};

struct TaskGroups {
  std::vector<bool> is_hot_object;
  std::vector<TaskRole> task_roles;
  std::vector<uint32_t> task_groups;  // Dense, in no meaningful order.
  uint32_t group_count = 0;
};

// journal/task-order.md gives the reasons for the thresholds.
TaskGroups find_task_groups(const JobGraph& graph, const DependencyGraph& dependencies);

}  // namespace handoff
