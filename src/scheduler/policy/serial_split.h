// The split of a group that needs no partitioner, and what it costs.
#pragma once

#include "scheduler/policy/state.h"

namespace handoff::policy {

// Returns the seconds that `worker` needs for one of `part_count` parts of `tasks`, with the bytes that it exchanges
// with the others. `tasks` are sorted by rank.
double estimate_part_seconds(PolicyState& state, const JobState& job, std::span<const TaskIndex> tasks,
                             uint32_t part_count, const WorkerEntry& worker);

struct SerialSplit {
  uint32_t part_count = 0;      // At most the task count of the widest depth.
  std::vector<uint32_t> parts;  // By index in `tasks`.
};

// Splits each depth of `tasks`, which are sorted by rank, into runs. The serial order keeps related tasks adjacent.
SerialSplit split_serially(const JobPlan& plan, std::span<const TaskIndex> tasks, uint32_t part_count);

}  // namespace handoff::policy
