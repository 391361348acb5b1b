// Predicts how a task's run time differs from those of its class.
#pragma once

#include "scheduler/core/view.h"

namespace handoff {

// A residual is the logarithm of a run time, less the mean of those in its class. `residuals` has one per task, or NaN
// if that is unknown. Returns a prediction of each from the other tasks. Takes linear time in the tasks.
std::vector<float> predict_residuals(const Job& job, std::span<const float> residuals);

}  // namespace handoff
