// Open tasks of one job and the workers on which they may run, with dense indexes and estimated costs.
#pragma once

#include <absl/container/inlined_vector.h>

#include <bitset>
#include <limits>
#include <vector>

#include "plan/index_lists.h"

namespace handoff {

// The messages and the file operations of one transfer cost about as much as this many further bytes.
inline constexpr float kTransferOverheadBytes = 200e3;

// Times count from the moment at which the problem was built.
struct PlacementProblem {
  struct Worker {
    uint32_t slot_count = 1;
    uint32_t zone = 0;
    float slowdown = 1;       // The factor on Task::run_seconds.
    float cpu_slowdown = 1;   // The factor on all CPU time.
    float link_rate = 1;      // Bytes per second, each way.
    float start_seconds = 0;  // No pending task starts earlier.
    float later_seconds = 0;  // The time for its tasks that the problem omits.
    float lifetime_seconds = std::numeric_limits<float>::infinity();
    float free_bytes = 0;
    float capacity_bytes = 1;
    float outgoing_bytes = 0;  // For tasks outside the problem.
    bool can_claim = false;    // It would fill its idle time with tasks that have no home yet.
  };

  struct Task {
    uint32_t worker = 0;
    uint32_t demand = 0;      // Its row in `slot_counts` and `is_avoided`.
    uint32_t task_class = 0;  // Tasks of one class run the same step of the pipeline.
    float run_seconds = 0;    // For a running task, the remaining time.
    float cpu_seconds = 0;    // Including the worker's time for storing the outputs.
    float ready_seconds = 0;  // When its producers outside the problem finish.
    float tail_seconds = 0;   // The longest path through its consumers outside the problem.
    float output_bytes = 0;
    float released_bytes = 0;  // The input bytes that its commit is expected to free.
    float margin = 0;          // A move must gain this share of the task's time, so that noise does not move it.
    bool is_assigned = false;  // It cannot move.
  };

  // An object on one worker.
  struct Copy {
    uint32_t worker = 0;
    uint32_t reader_count = 0;  // Set by the Timeline.
    float absent_bytes = 0;     // Less than the object's size if it is there or on its way.
  };

  struct Object {
    float bytes = 0;
    uint32_t producer = kNoIndex;  // kNoIndex: it exists, or its producer is outside the problem.
    uint32_t source = kNoIndex;    // The worker that sends it. With a producer, that task's worker.
    float outside_copy_count = 0;  // Workers outside the problem that will download it.
    float relay_share = 0;         // The share of each copy that other receivers send instead of the source.
    std::bitset<64> holder_zones;  // By zone, modulo the size: a worker there has the object or is downloading it.
    absl::InlinedVector<Copy, 2> copies;
  };

  std::vector<Worker> workers;
  std::vector<Task> tasks;  // The assigned ones, and then the others by priority, which is a topological order.
  std::vector<Object> objects;
  IndexLists inputs;  // By task.
  // At demand * workers.size() + worker, the slots that such a task takes there. 0: it does not fit.
  std::vector<uint32_t> slot_counts;
  std::vector<bool> is_avoided;  // At the same index: the task has failed, possibly because of that worker.
  uint32_t class_count = 1;

  float cpu_seconds_per_byte = 0;    // At each end of a transfer.
  float pair_share = 1;              // The rate between two workers, as a share of the link rate.
  float store_seconds_per_byte = 0;  // From the exit of a task until its outputs are saved.
  float cross_zone_factor = 1;       // Multiplies the cost of a byte between zones.
  float unclaimed_seconds = 0;       // For how long tasks without a home could keep all workers busy.
  float open_work_share = 1;         // The share of the whole job's CPU time that has yet to run.

  bool accepts_task(uint32_t task, uint32_t worker) const {
    return get_slot_count(task, worker) > 0 && !is_avoided[tasks[task].demand * workers.size() + worker];
  }
  uint32_t get_slot_count(uint32_t task, uint32_t worker) const {
    return slot_counts[tasks[task].demand * workers.size() + worker];
  }
};

}  // namespace handoff
