#pragma once

#include <cstdint>

#include "scheduler/scheduler.h"

namespace handoff {

// Each takes up to about 10 ms. Dispatch runs up to three times per turn, and the transfers and deletes that it causes
// must not fall behind it.
inline constexpr uint64_t kDispatchWorkCount = 4096;
inline constexpr uint64_t kTransferWorkCount = 12288;
inline constexpr uint64_t kWorklistWorkCount = 12288;
inline constexpr uint64_t kStealWorkCount = 32768;
inline constexpr uint64_t kWorkerLossWorkCount = 8192;

// Bounds one phase of a turn by the work that it has done, because a single step may touch one table entry or
// thousands. The unit is that of SchedulerMetrics::get_work_count. A phase leaves the rest on its worklist.
class WorkBudget {
 public:
  // `metrics` must outlive the budget.
  WorkBudget(const SchedulerMetrics& metrics, uint64_t work_count)
      : metrics_(metrics), end_count_(metrics.get_work_count() + work_count) {}

  bool is_spent() const { return metrics_.get_work_count() >= end_count_; }

 private:
  const SchedulerMetrics& metrics_;
  const uint64_t end_count_;
};

}  // namespace handoff
