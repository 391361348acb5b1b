// Describes the tasks that one job has on some workers as a PlacementProblem.
#pragma once

#include "plan/placement_problem.h"
#include "scheduler/policy/state.h"

namespace handoff::policy {

// What the indexes of a problem stand for.
struct ProblemKeys {
  std::vector<WorkerIndex> workers;
  std::vector<TaskIndex> tasks;
  std::vector<WorkerIndex> homes;  // By task.
};

// Each call describes a bounded number of tasks, and the last one returns the problem. The state may change between
// the calls. The problem has no tasks if one of its workers has become unusable meanwhile.
using ProblemBuild = std::function<std::optional<PlacementProblem>()>;

// Starts a problem of bounded size. If the job has more, it covers a worker that has waited long for a plan, that
// worker's peers, and the workers with the least to do. The build fills `keys`. All arguments must outlive its calls.
ProblemBuild start_problem_build(PolicyState& state, JobState& job, ProblemKeys& keys);

// Returns the seconds, at a slowdown of 1, that an assigned attempt still needs.
double estimate_remaining_seconds(PolicyState& state, const WorkerEntry& worker, Key task, const Attempt& attempt);

}  // namespace handoff::policy
