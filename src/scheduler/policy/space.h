// Decides what may take a worker's disk space, and which replicas are evicted.
#pragma once

#include "scheduler/policy/state.h"

namespace handoff::policy {

// The share of each disk that is left to the tasks that free space.
inline constexpr double kHeadroomShare = 0.08;

// Returns the free space that work which can wait may take.
double get_usable_bytes(const PolicyState& state, const WorkerEntry& worker);
// Returns the bytes of the task's inputs that `worker` lacks.
uint64_t count_absent_bytes(const Job& job, TaskIndex task, const WorkerEntry& worker);
// Returns the bytes that `task` writes, less its shares of the inputs.
double estimate_growth_bytes(const JobState& job, TaskIndex task);
// Whether `task` is among those that must finish before any other space is freed.
bool is_leading_task(PolicyState& state, const JobState& job, TaskIndex task);

// Commands::is_admitted leaves space for the earlier tasks to run one at a time. This function also leaves space for
// them to run concurrently, and lets a large job open no group while an earlier large job has groups to open.
bool should_admit(PolicyState& state, JobState& job, TaskIndex task, int64_t extra_bytes = 0);

// Lower gets scarce space first.
using SpaceOrder = std::tuple<bool, JobId, Priority>;
SpaceOrder get_space_order(PolicyState& state, JobId job, Priority priority);

// Evicts redundant replicas of `worker`, those with the latest next use first, until `bytes` are free for `task`.
// Returns whether they are. If not, and nothing else will free space there, starts to move other replicas away.
bool make_space(PolicyState& state, const WorkerEntry& worker, uint64_t bytes, const JobState& job, TaskIndex task);

}  // namespace handoff::policy
