// Splits tasks into parts, one per worker, so that few bytes cross between parts.
#pragma once

#include <cstdint>
#include <vector>

#include "job/job_graph.h"
#include "plan/job_plan.h"

namespace handoff {

struct ClassEstimate {
  double cpu_seconds = 1;   // The run time of one task.
  double object_bytes = 1;  // Per output.
};

struct PartitionRequest {
  std::vector<TaskIndex> tasks;          // By rank.
  std::vector<ClassEstimate> estimates;  // By class.
  uint32_t part_count = 1;               // At most the number of tasks.
  double imbalance = 0.03;               // A part may have this much more than its share of each stage.
};

// Returns the part of each of the request's tasks; no part is empty. Minimizes the bytes that are copied (an object
// once per further part that reads it; hot objects are free) while each stage is balanced across the parts.
// Deterministic and near linear.
std::vector<uint32_t> partition_tasks(const JobGraph& graph, const JobPlan& plan, const PartitionRequest& request);

}  // namespace handoff
