#pragma once

#include "scheduler/core/job.h"

namespace handoff {

// The true values of what the model estimates. Only a simulator has them, and uses them to measure what ignorance
// costs.
class Oracle {
 public:
  virtual ~Oracle() = default;

  // On a worker whose slowdown is 1.
  virtual double get_run_seconds(const Job& job, TaskIndex task) const = 0;
  virtual double get_size(const Job& job, ObjectIndex object) const = 0;
  virtual double get_slowdown(const WorkerEntry& worker) const = 0;
  virtual double get_link_rate(const WorkerEntry& worker) const = 0;
};

}  // namespace handoff
