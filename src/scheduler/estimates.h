// Run times and output sizes of a job's tasks, learned per class as tasks commit.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "plan/partition.h"
#include "protocol/ids.h"

namespace handoff {

struct Job;

struct TaskSamples {
  uint32_t task_count = 0;
  uint64_t object_count = 0;
  double run_seconds = 0;
  double output_bytes = 0;
  uint64_t max_disk_bytes = 0;  // Outputs and scratch files of one attempt.

  double get_object_bytes() const { return object_count == 0 ? 0 : output_bytes / static_cast<double>(object_count); }
};

struct Estimates {
  std::vector<TaskSamples> classes;
  TaskSamples overall;  // Without producers of hot objects, which are not typical.
  double link_bytes_per_second = 100e6;
  uint64_t max_consumer_bytes = 0;  // The most disk space that assigning one consumer has needed.
};

// Adds the committed attempt of `task` to the estimates and sets its recompute_seconds.
void learn_from_commit(Job& job, TaskIndex task, double run_seconds, uint64_t peak_disk_bytes = 0);

// Returns nothing until a task of the same class has committed.
std::optional<double> estimate_run_seconds(const Job& job, TaskIndex task);
// Returns the space to reserve for the outputs and scratch files of `task`, or nothing if there is no basis.
std::optional<uint64_t> estimate_disk_bytes(const Job& job, TaskIndex task);
double estimate_object_bytes(const Job& job, TaskIndex producer);
double estimate_output_bytes(const Job& job, std::span<const TaskIndex> tasks);
std::vector<ClassEstimate> get_class_estimates(const Job& job);

}  // namespace handoff
