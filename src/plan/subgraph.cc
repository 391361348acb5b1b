#include "plan/subgraph.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <queue>

#include "base/check.h"
#include "plan/dependency_graph.h"

namespace handoff {
namespace {

// The bounds keep task weights positive and sums of sizes far from overflow.
constexpr double kMinCpuSeconds = 1e-3;
constexpr double kMaxObjectBytes = 1e12;

uint64_t estimate_object_bytes(const JobGraph& graph, const JobPlan& plan, std::span<const ClassEstimate> estimates,
                               ObjectIndex object) {
  const TaskIndex producer = graph.get_producer(object);
  if (graph.get_settings(producer).is_upload) {
    return graph.get_consumers(object).empty() ? 0 : graph.get_upload_content(object).size_bytes;
  }
  return std::clamp(estimates[plan.task_classes[producer]].object_bytes, 0.0, kMaxObjectBytes);
}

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

Subgraph build_subgraph(const JobGraph& graph, const JobPlan& plan, std::span<const TaskIndex> tasks,
                        std::span<const ClassEstimate> estimates) {
  HANDOFF_CHECK(estimates.size() >= plan.class_count, "estimate_count={} is below class_count={}", estimates.size(),
                plan.class_count);
  Subgraph subgraph;
  const auto add_object = [&](ObjectIndex object, uint32_t producer) {
    subgraph.objects.push_back({.size_bytes = estimate_object_bytes(graph, plan, estimates, object),
                                .producer = producer,
                                .is_hot = plan.is_hot_object[object]});
  };
  // By producer: a local object index minus the global one, modulo 2^32.
  absl::flat_hash_map<TaskIndex, uint32_t> index_offsets(tasks.size());
  absl::flat_hash_map<ObjectIndex, uint32_t> outside_inputs;
  subgraph.output_offsets.push_back(0);
  for (uint32_t index = 0; index < tasks.size(); ++index) {
    const TaskIndex task = tasks[index];
    index_offsets[task] = subgraph.objects.size() - graph.get_first_output(task);
    for (ObjectIndex object : graph.get_outputs(task)) add_object(object, index);
    subgraph.output_offsets.push_back(subgraph.objects.size());
    subgraph.cpu_seconds.push_back(std::max(kMinCpuSeconds, estimates[plan.task_classes[task]].cpu_seconds));
  }
  for (TaskIndex task : tasks) {
    uint32_t depth = 0;
    for (ObjectIndex object : graph.get_inputs(task)) {
      if (const auto offset = index_offsets.find(graph.get_producer(object)); offset != index_offsets.end()) {
        subgraph.inputs.values.push_back(object + offset->second);
        depth = std::max(depth, subgraph.depths[subgraph.objects[object + offset->second].producer] + 1);
        continue;
      }
      const auto [input, is_new] = outside_inputs.try_emplace(object, subgraph.objects.size());
      if (is_new) add_object(object, kNoIndex);
      subgraph.inputs.values.push_back(input->second);
    }
    subgraph.inputs.finish_list();
    subgraph.depths.push_back(depth);
  }
  subgraph.consumers = subgraph.inputs.transpose(subgraph.objects.size());
  uint32_t local_object = 0;
  for (TaskIndex task : tasks) {
    for (ObjectIndex object : graph.get_outputs(task)) {
      subgraph.objects[local_object].has_outside_consumer =
          subgraph.consumers[local_object].size() < graph.get_consumers(object).size();
      ++local_object;
    }
  }
  return subgraph;
}

std::vector<uint64_t> simulate_peak_bytes(const Subgraph& subgraph, std::span<const uint32_t> task_parts,
                                          uint32_t part_count, std::span<const uint32_t> window_ends) {
  StorageSimulation simulation(subgraph, task_parts, part_count);
  for (uint32_t window_end : window_ends) simulation.run_window(window_end);
  return simulation.get_peak_bytes();
}

}  // namespace handoff
