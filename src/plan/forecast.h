// Predicts when all open tasks of a job end, by list scheduling on one pool of CPUs.
#pragma once

#include "plan/job_plan.h"

namespace handoff {

// Times count from the moment at which the problem was built.
struct ForecastProblem {
  struct Task {
    int64_t priority = 0;       // Lower starts first.
    float run_seconds = -1;     // For a running task, the rest. Negative: the task is not open.
    float min_end_seconds = 0;  // From the timeline, which also knows transfers and queues.
    uint32_t limit_index = 0;
    uint32_t cpus = 1;
  };

  std::vector<Task> tasks;                   // By TaskIndex.
  std::vector<uint32_t> concurrency_limits;  // Each is positive, and applies to the tasks with its index.
  uint32_t cpus = 1;
  float latency_seconds = 0;  // From a task's end until its consumers can start.
};

// Returns the end of each task, which is 0 unless the task is open.
std::vector<float> forecast_end_seconds(const JobPlan& plan, ForecastProblem problem);

}  // namespace handoff
