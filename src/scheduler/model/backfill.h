// Selects the tasks that wait until the end of a job, where they use the CPUs that its last paths leave idle.
#pragma once

#include "scheduler/core/view.h"

namespace handoff {

class JobModel;

// The usable workers.
struct ClusterCapacity {
  uint32_t worker_count = 0;
  double cpu_count = 0;
  double disk_bytes = 0;  // Of all workers together.
  double link_rate = 1;   // Bytes per second, of a typical worker.
};

// While the last path of a job runs, only tasks with shorter paths can run beside it. In the serial order, most of
// those have ended long before. So the pending tasks up to some bottom level wait for the job's end, unless their
// inputs would take too much disk space or transfer time. Every consumer of such a task waits too.
class BackfillSelector {
 public:
  // `job` and `model` must outlive the selector, and the model's bottom levels must not change meanwhile.
  BackfillSelector(const Job& job, const JobModel& model, const ClusterCapacity& capacity);

  // Visits about `row_count` tasks and edges, and returns whether the selection is complete.
  bool continue_selection(int64_t row_count);
  // Returns, by task, whether it waits. Requires a complete selection.
  std::vector<bool> take_selection() { return std::move(is_waiting_); }

 private:
  // What changes if the tasks of a range of bottom levels wait in addition to those of all lower ranges.
  struct Bucket {
    double cpu_seconds = 0;
    double held_bytes = 0;    // Of objects that wait for their consumers.
    double result_bytes = 0;  // All results go through the link of one receiver.
  };
  // Each pass visits all tasks, and may then remove the highest buckets.
  enum class Pass : uint8_t { kCountWork, kCountBytes, kSelect };

  void count_bytes(TaskIndex task, uint32_t bucket);
  void select_task(TaskIndex task);
  uint32_t count_fitting_buckets() const;
  uint32_t count_gainful_buckets() const;

  const Job& job_;
  const JobModel& model_;
  const ClusterCapacity capacity_;
  std::vector<Bucket> buckets_;
  std::vector<uint16_t> min_buckets_;  // By object, the lowest bucket of its consumers so far.
  std::vector<bool> is_waiting_;
  Pass pass_ = Pass::kCountWork;
  uint32_t next_rank_ = 0;
};

}  // namespace handoff
