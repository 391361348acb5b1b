// Decides into how many parts a group is split, and partitions it. Callable on any thread.
#pragma once

#include "plan/partition.h"

namespace handoff {

struct SplitRequest {
  PartitionRequest partition;
  // More parts than partition.min_part_count, which would let the group end with the rest of the job. They are used
  // if they shorten the group in spite of the further transfers.
  uint32_t balanced_part_count = 0;
  double cpus_per_worker = 1;
  double link_bytes_per_second = 1;
};

Partition split_group(const JobGraph& graph, const JobPlan& plan, SplitRequest request);

}  // namespace handoff
