#include "plan/storage_simulation.h"

#include <algorithm>
#include <queue>

namespace handoff {
namespace {

class StorageSimulation {
 public:
  StorageSimulation(const Subgraph& subgraph, std::span<const uint32_t> task_parts, uint32_t part_count)
      : subgraph_(subgraph), task_parts_(task_parts), parts_(part_count), missing_counts_(subgraph.get_task_count()) {
    reference_counts_.reserve(subgraph.objects.size());
    for (uint32_t object = 0; object < subgraph.objects.size(); ++object) {
      reference_counts_.push_back(subgraph.consumers[object].size() + subgraph.objects[object].has_outside_consumer);
      if (subgraph.objects[object].producer == kNoIndex) continue;
      for (uint32_t consumer : subgraph.consumers[object]) ++missing_counts_[consumer];
    }
  }

  void run_window(uint32_t window_end) {
    for (uint32_t task = std::exchange(window_end_, window_end); task < window_end; ++task) {
      if (missing_counts_[task] == 0) enqueue_task(task);
    }
    start_tasks(0);
    while (!running_tasks_.empty()) {
      const auto [time, task] = running_tasks_.top();
      running_tasks_.pop();
      finish_task(task);
      start_tasks(time);
    }
  }

  std::vector<uint64_t> get_peak_bytes() const {
    std::vector<uint64_t> peak_bytes;
    for (const Part& part : parts_) peak_bytes.push_back(part.peak_bytes);
    return peak_bytes;
  }

 private:
  struct Part {
    std::priority_queue<uint32_t, std::vector<uint32_t>, std::greater<>> ready_tasks;
    uint64_t stored_bytes = 0;
    uint64_t peak_bytes = 0;
    bool is_busy = false;
  };
  using Completion = std::pair<double, uint32_t>;  // Time and task.

  void enqueue_task(uint32_t task) {
    parts_[task_parts_[task]].ready_tasks.push(task);
    changed_parts_.push_back(task_parts_[task]);
  }

  void start_tasks(double time) {
    for (uint32_t part_index : changed_parts_) {
      Part& part = parts_[part_index];
      if (part.is_busy || part.ready_tasks.empty()) continue;
      const uint32_t task = part.ready_tasks.top();
      part.ready_tasks.pop();
      part.is_busy = true;
      for (uint32_t object : subgraph_.get_outputs(task)) part.stored_bytes += subgraph_.objects[object].size_bytes;
      uint64_t remote_bytes = 0;
      for (uint32_t object : subgraph_.inputs[task]) {
        const Subgraph::Object& input = subgraph_.objects[object];
        if (input.producer == kNoIndex || task_parts_[input.producer] != part_index) remote_bytes += input.size_bytes;
      }
      part.peak_bytes = std::max(part.peak_bytes, part.stored_bytes + remote_bytes);
      running_tasks_.emplace(time + subgraph_.cpu_seconds[task], task);
    }
    changed_parts_.clear();
  }

  void finish_task(uint32_t task) {
    parts_[task_parts_[task]].is_busy = false;
    changed_parts_.push_back(task_parts_[task]);
    for (uint32_t object : subgraph_.inputs[task]) {
      if (--reference_counts_[object] == 0) delete_object(subgraph_.objects[object]);
    }
    for (uint32_t object : subgraph_.get_outputs(task)) {
      if (reference_counts_[object] == 0) delete_object(subgraph_.objects[object]);
      for (uint32_t consumer : subgraph_.consumers[object]) {
        if (--missing_counts_[consumer] == 0 && consumer < window_end_) enqueue_task(consumer);
      }
    }
  }

  void delete_object(const Subgraph::Object& object) {
    if (object.producer != kNoIndex) parts_[task_parts_[object.producer]].stored_bytes -= object.size_bytes;
  }

  const Subgraph& subgraph_;
  const std::span<const uint32_t> task_parts_;
  std::vector<Part> parts_;
  std::vector<uint32_t> missing_counts_;    // By task.
  std::vector<uint32_t> reference_counts_;  // By object.
  std::vector<uint32_t> changed_parts_;     // Parts that may be able to start a task.
  std::priority_queue<Completion, std::vector<Completion>, std::greater<>> running_tasks_;
  uint32_t window_end_ = 0;
};

}  // namespace

std::vector<uint64_t> simulate_peak_bytes(const Subgraph& subgraph, std::span<const uint32_t> task_parts,
                                          uint32_t part_count, std::span<const uint32_t> window_ends) {
  StorageSimulation simulation(subgraph, task_parts, part_count);
  for (uint32_t window_end : window_ends) simulation.run_window(window_end);
  return simulation.get_peak_bytes();
}

}  // namespace handoff
