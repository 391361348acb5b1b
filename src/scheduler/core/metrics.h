// The scheduler's counters, and the budget that bounds a turn by them.
#pragma once

#include <algorithm>
#include <cstdint>

#include "scheduler/core/options.h"

namespace handoff {

// Cumulative since the process started.
struct SchedulerMetrics {
  uint64_t attempt_count = 0;
  uint64_t commit_count = 0;
  uint64_t failed_attempt_count = 0;
  uint64_t rerun_count = 0;
  uint64_t location_update_count = 0;   // Replicas added or removed.
  uint64_t reference_update_count = 0;  // Reference counts changed.
  uint64_t transfer_count = 0;
  uint64_t eviction_count = 0;
  uint64_t moved_task_count = 0;
  uint64_t lost_worker_count = 0;
  uint64_t crashed_worker_count = 0;  // Restarted before they were declared lost.
  uint64_t digest_mismatch_count = 0;
  uint64_t lookup_count = 0;  // Table entries that placement and the worklists examined.

  // Each unit costs about one cache miss.
  uint64_t get_work_count() const { return location_update_count + reference_update_count + lookup_count; }
};

// Bounds one phase of a turn by the work that it has done, because a single step may touch one table entry or
// thousands. The unit is that of SchedulerMetrics::get_work_count. A phase leaves the rest on its worklist.
class WorkBudget {
 public:
  // Multiples of SchedulerOptions::work_budget. By default, each phase takes up to about 10 ms. The recovery of homes
  // takes about 40 ms, because idle workers wait for its end.
  enum Phase : uint8_t {
    kDispatch = 2,
    kWorkerLoss = 2,
    kTransfers = 3,
    kWorklist = 3,
    kGroupReview = 8,
    kRecovery = 64
  };

  // `metrics` must outlive the budget.
  WorkBudget(const SchedulerMetrics& metrics, const SchedulerOptions& options, Phase phase)
      : metrics_(metrics), end_count_(metrics.get_work_count() + phase * options.work_budget) {}

  bool is_spent() const { return metrics_.get_work_count() >= end_count_; }

 private:
  const SchedulerMetrics& metrics_;
  const uint64_t end_count_;
};

// Returns the rows that one turn may visit in a scan of a job's tables. Sequential reads seldom miss the cache.
inline int64_t get_scan_row_count(const SchedulerOptions& options) {
  return 16 * static_cast<int64_t>(options.work_budget);
}

// Returns the least time between two periodic scans of all workers. It is 0 below 500 workers, and then grows, so that
// a scan visits about 10,000 workers per second. It never exceeds the interval of the heartbeats.
inline TimeUs get_worker_scan_interval(const SchedulerOptions& options, size_t worker_count) {
  return std::min(static_cast<TimeUs>(worker_count / 500) * 50 * kMillisecond, options.lease_us / 10);
}

}  // namespace handoff
