// Tasks that exchange data get their home together. A group that is too much for one worker is split into parts.
#pragma once

#include "scheduler/policy/state.h"

namespace handoff::policy {

// Returns the first task in `queue` whose group is not meant for another zone than that of `worker`.
std::optional<Priority> find_zone_head(PolicyState& state, const JobState& job, const TaskQueue& queue,
                                       WorkerIndex worker);
// Makes `worker` the home of `task` and of the other tasks of its part that have none. If the part needs more than
// `max_bytes` of disk space, it may only split the part, and returns whether it has evicted third copies for a retry.
bool claim_part(PolicyState& state, JobState& job, TaskIndex task, const WorkerEntry& worker, double max_bytes);
// Whether the task's group is unclaimed and would stay whole.
bool is_small_group(PolicyState& state, JobState& job, TaskIndex task);
// Takes the homes from the groups that now need far more parts, because they write more or the cluster has grown.
// Continues at job.next_reviewed_group, for about `row_count` rows. Returns whether no group is left.
bool review_groups(PolicyState& state, JobState& job, int64_t row_count);

}  // namespace handoff::policy
