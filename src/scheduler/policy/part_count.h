// Decides into how many parts a group is split: enough to use the workers, to fit the disks and to end soon.
#pragma once

#include "scheduler/policy/state.h"

namespace handoff::policy {

struct PartCount {
  double worker_share = 0;  // The workers that the tasks should have, to end with their wave.
  double disk_count = 0;
  double budget_bytes = 0;  // Of each of those disks.
};

// `tasks` belong to one group, and are ordered by rank. The other tasks hold `held_bytes` while these run.
PartCount count_parts(PolicyState& state, const JobState& job, std::span<const TaskIndex> tasks, int64_t held_bytes);
// Returns into how many consecutive waves of groups the job's open work should be divided, if all were like `tasks`.
// With more waves, a group has more workers and ends sooner, so a loss takes less finished work with it. But its parts
// exchange more bytes.
double count_waves(const PolicyState& state, const JobState& job, std::span<const TaskIndex> tasks);
double sum_output_bytes(const JobState& job, std::span<const TaskIndex> tasks);

}  // namespace handoff::policy
