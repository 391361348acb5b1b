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
  // Builds the next slice of the started plan's problem, and starts the search after the last. Returns whether slices
  // remain.
  bool continue_plan();
  // Call when the JobState of job `id` is destroyed or replaced.
  void cancel_plan(JobId id);

 private:
  struct ActivePlan {
    JobState* job = nullptr;  // Null if the plan was cancelled.
    TimeUs started_at = 0;
    ProblemKeys keys;
    ProblemBuild build_slice;  // Null once the search has started.
  };

  // What limits the rate of a job's plans, besides the credit.
  struct Pace {
    double task_seconds =
        0;  // The sum of the run times in its last problem, times that problem's share of its workers.
    std::tuple<uint64_t, uint32_t, double> progress;  // The attempts, workers and disk capacity at its last plan.
    TimeUs progressed_at = 0;                         // The start of the first plan with that `progress`.
  };

  void finish_plan(const Placement& placement);
  double count_earned_credit() const;
  double get_min_pause_seconds(const JobState& job) const;
  bool is_due(const JobState& job) const;
  void apply_placement(JobState& job, const ProblemKeys& keys, const Placement& placement);

  PolicyState& state_;
  absl::flat_hash_map<JobId, Pace> paces_;
  JobId last_job_ = 0;
  std::unique_ptr<ActivePlan> active_plan_;
  uint64_t last_work_count_ = 0;
  double spent_work_count_ = 0;
  TimeUs next_plan_at_ = 0;
};

}  // namespace handoff::policy
