#pragma once

#include <cstdint>

#include "scheduler/state.h"

namespace handoff {

// Bounds one phase of a turn by the work that it has done, because a single step may touch one table entry or
// thousands. The unit is that of SchedulerMetrics::get_work_count. A phase leaves the rest on its worklist.
class WorkBudget {
 public:
  // Multiples of SchedulerOptions::work_budget. By default, each phase takes up to about 10 ms. Dispatch runs up to
  // three times per turn, and the transfers and deletes that it causes must not fall behind it.
  enum Phase : uint8_t { kDispatch = 1, kWorkerLoss = 2, kTransfers = 3, kWorklist = 3, kStealing = 8 };

  // `state` must outlive the budget.
  WorkBudget(const State& state, Phase phase)
      : metrics_(state.metrics), end_count_(metrics_.get_work_count() + phase * state.options.work_budget) {}

  bool is_spent() const { return metrics_.get_work_count() >= end_count_; }

 private:
  const SchedulerMetrics& metrics_;
  const uint64_t end_count_;
};

}  // namespace handoff
