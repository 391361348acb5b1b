// Splits one group of tasks into parts, one per worker, so that few bytes cross between parts.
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
  std::vector<TaskIndex> tasks;          // The unfinished tasks of one group, by rank.
  std::vector<ClassEstimate> estimates;  // By class.
  uint32_t min_part_count = 1;           // Needed to keep the workers busy.
  uint32_t max_part_count = 1;           // The number of workers.
  uint64_t max_part_bytes = 0;           // Disk budget of one part. 0: no limit.
};

struct Partition {
  std::vector<uint32_t> task_parts;       // One per PartitionRequest::tasks.
  std::vector<uint64_t> part_peak_bytes;  // One per part; no part is empty.
};

// Returns about the fewest parts in the requested range whose estimated peaks fit max_part_bytes, but never more parts
// than the widest stage has tasks (a chain has one part). If no count fits, returns the most. Minimizes the bytes that
// are copied (an object once per further part that reads it; hot objects are free) while each stage of the group is
// balanced across the parts. If the group fits only when it runs roughly by rank, every part gets tasks from each
// window of the ranks, and the peaks hold if no part runs a window ahead. Deterministic and near linear.
Partition partition_group(const JobGraph& graph, const JobPlan& plan, const PartitionRequest& request);

}  // namespace handoff
