// Predicts how a task's run time differs from those of its class.
#pragma once

#include "plan/job_plan.h"

namespace handoff {

// Natural logarithms, by task. NaN: unknown.
struct TaskSamples {
  std::vector<float> log_seconds;
  std::vector<float> log_output_bytes;
};

// Returns, by task, the factor on the mean run time of its class. Takes linear time in the tasks.
std::vector<float> predict_run_time_factors(const JobGraph& graph, const JobPlan& plan, TaskSamples samples);

}  // namespace handoff
