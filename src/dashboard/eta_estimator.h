// Estimates the remaining time of a job and of its arrays from successive counts of assigned and ended tasks.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "dashboard/dashboard.pb.h"

namespace handoff {

// The estimate is the remaining task time divided by the mean number of assigned tasks. The time that running tasks
// have already spent counts as done, so the estimate also falls between two waves of completions.
class EtaEstimator {
 public:
  void add_sample(double time_seconds, const pb::JobStatus& job);
  // Fills the ETA fields of `view`, whose status must be that of the latest sample.
  void fill_view(pb::JobView& view) const;

 private:
  // A mean over time in which later values weigh more, because workers come and go.
  struct MeanConcurrency {
    void add_interval(double seconds, double task_count);

    double value = 0;
    double elapsed_seconds = 0;
  };

  // Tasks that were assigned between two samples.
  struct Batch {
    double start_seconds = 0;
    uint64_t task_count = 0;
  };

  struct ArrayHistory {
    void add_sample(double time_seconds, double interval_seconds, const pb::ArrayStatus& array);

    pb::ArrayStatus status;
    std::deque<Batch> running_batches;  // Assumes that tasks end in the order of their assignment.
    uint64_t ended_count = 0;           // Of the tasks that ended during the samples, and their total time.
    double ended_seconds = 0;
    MeanConcurrency concurrency;
  };

  struct RemainingWork {
    double task_seconds = 0;
    double min_seconds = 0;  // With any number of workers.
  };

  RemainingWork estimate_remaining_work(const ArrayHistory& array) const;

  double time_seconds_ = 0;
  uint64_t running_count_ = 0;
  MeanConcurrency concurrency_;
  std::map<std::string, ArrayHistory> arrays_;
};

}  // namespace handoff
