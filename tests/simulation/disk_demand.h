// The disk space with which a job must not fail for lack of space. It shares no code with the scheduler's admission.
#pragma once

#include <cstdint>
#include <vector>

#include "job/job_graph.h"

namespace handoff::simulation {

// Runs the tasks one at a time on one worker, in depth-first order: the tasks without consumers by index, each after
// the producers of its inputs in their declared order. An object is stored from the start of its producer until the
// end of its last consumer. One that cannot be recomputed stays until no rerun can read it: until the end of the last
// task that objects which can be recomputed connect to a consumer.
class DiskDemand {
 public:
  explicit DiskDemand(const JobGraph& graph);

  uint64_t get_object_bytes(ObjectIndex object) const { return object_bytes_[object]; }
  // The disk must hold this many times the peak: 1 if every task has an exact `disk` hint, and otherwise 2.
  uint64_t get_peak_factor() const { return has_exact_hints_ ? 1 : 2; }
  uint64_t get_upload_bytes() const { return upload_bytes_; }

  // Whether `object` is an input file or an output of rerun=never.
  bool is_irreplaceable(ObjectIndex object) const;
  // Whether a consumer of `object` can rerun, and is connected to a task in `is_remaining`.
  bool may_rerun_consumer(ObjectIndex object, const std::vector<bool>& is_remaining) const;

  // Returns the peak of the whole job, with its uploads stored from the start.
  uint64_t compute_peak_bytes() const;
  // Returns the peak if the objects in `is_stored` exist and only the tasks in `is_remaining` run.
  uint64_t compute_peak_bytes(const std::vector<bool>& is_remaining, std::vector<bool> is_stored) const;

 private:
  void append_to_order(TaskIndex sink, std::vector<bool>& is_visited);

  const JobGraph& graph_;
  std::vector<TaskIndex> order_;
  std::vector<uint64_t> object_bytes_;
  std::vector<TaskIndex> components_;  // By task, the lowest one that it is connected to.
  uint64_t upload_bytes_ = 0;
  bool has_exact_hints_ = true;
};

}  // namespace handoff::simulation
