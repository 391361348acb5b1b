// Decides when a job's placement is planned again, and moves its pending tasks as the plan says.
#pragma once

#include "plan/placement_search.h"
#include "scheduler/policy/problem_builder.h"

namespace handoff::policy {

// Plans run in the background, one at a time.
class Planner {
 public:
  // `state` must outlive the planner.
  explicit Planner(PolicyState& state) : state_(state) {}

  // Starts a plan if one is due.
  void start_plan();

 private:
  double count_earned_credit() const;
  bool is_due(const JobState& job) const;
  void apply_placement(JobState& job, const ProblemKeys& keys, const Placement& placement);

  PolicyState& state_;
  JobId last_job_ = 0;
  bool is_planning_ = false;
  uint64_t last_work_count_ = 0;
  double spent_work_count_ = 0;
  TimeUs next_plan_at_ = 0;
};

}  // namespace handoff::policy
