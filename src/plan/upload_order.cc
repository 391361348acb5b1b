#include "plan/upload_order.h"

#include <algorithm>
#include <queue>

namespace handoff {
namespace {

bool is_kept_result(const JobGraph& graph, ObjectIndex object) {
  return graph.get_settings(graph.get_producer(object)).is_kept;
}

class UploadSequencer {
 public:
  // With `groups_consumers`, all consumers of a kept result follow its upload, as do the tasks that they make ready.
  UploadSequencer(const JobGraph& graph, bool groups_consumers)
      : graph_(graph), groups_consumers_(groups_consumers), states_(graph.get_task_count()) {}

  std::vector<TaskIndex> reorder_tasks(std::span<const TaskIndex> order) && {
    const auto is_read = [&](ObjectIndex object) { return !graph_.get_consumers(object).empty(); };
    for (const TaskIndex task : order) {
      if (graph_.get_settings(task).is_kept && std::ranges::any_of(graph_.get_outputs(task), is_read)) continue;
      for (std::optional<TaskIndex> next = task; next; next = take_next_consumer()) append_with_ancestors(*next);
    }
    return std::move(order_);
  }

 private:
  struct TaskState {
    uint32_t input_cursor = 0;  // The producers of the inputs before this index are ordered.
    uint32_t ordered_input_count = 0;
    bool is_ordered = false;
  };

  struct IsLonger {
    bool operator()(std::span<const TaskIndex> left, std::span<const TaskIndex> right) const {
      return left.size() > right.size();
    }
  };

  std::optional<TaskIndex> take_next_consumer() {
    if (!ready_tasks_.empty()) {
      const TaskIndex task = ready_tasks_.back();
      ready_tasks_.pop_back();
      return task;
    }
    if (remaining_consumers_.empty()) return std::nullopt;
    const std::span<const TaskIndex> consumers = remaining_consumers_.top();
    remaining_consumers_.pop();
    if (consumers.size() > 1) remaining_consumers_.push(consumers.subspan(1));
    return consumers.front();
  }

  void append_with_ancestors(TaskIndex target) {
    if (states_[target].is_ordered) return;
    for (std::vector<TaskIndex> stack = {target}; !stack.empty();) {
      const std::span<const ObjectIndex> inputs = graph_.get_inputs(stack.back());
      uint32_t& cursor = states_[stack.back()].input_cursor;
      if (cursor == inputs.size()) {
        append_task(stack.back());
        stack.pop_back();
      } else if (const TaskIndex producer = graph_.get_producer(inputs[cursor++]); !states_[producer].is_ordered) {
        stack.push_back(producer);
      }
    }
  }

  void append_task(TaskIndex task) {
    states_[task].is_ordered = true;
    order_.push_back(task);
    if (!groups_consumers_) return;
    for (const ObjectIndex output : graph_.get_outputs(task)) {
      const std::span<const TaskIndex> consumers = graph_.get_consumers(output);
      if (is_kept_result(graph_, output) && !consumers.empty()) remaining_consumers_.push(consumers);
      for (const TaskIndex consumer : std::views::reverse(consumers)) {
        if (++states_[consumer].ordered_input_count == graph_.get_inputs(consumer).size())
          ready_tasks_.push_back(consumer);
      }
    }
  }

  const JobGraph& graph_;
  const bool groups_consumers_;
  std::vector<TaskState> states_;
  std::vector<TaskIndex> ready_tasks_;
  // Of each uploaded result, fewest first, so that a shared reference comes after a sample's own files.
  std::priority_queue<std::span<const TaskIndex>, std::vector<std::span<const TaskIndex>>, IsLonger>
      remaining_consumers_;
  std::vector<TaskIndex> order_;
};

uint64_t compute_peak_upload_bytes(const JobGraph& graph, std::span<const TaskIndex> order) {
  std::vector<uint32_t> read_counts(graph.get_object_count());
  uint64_t stored_bytes = 0;
  uint64_t peak_bytes = 0;
  for (const TaskIndex task : order) {
    uint64_t released_bytes = 0;
    for (const ObjectIndex input : graph.get_inputs(task)) {
      if (!is_kept_result(graph, input)) continue;
      if (read_counts[input]++ == 0) stored_bytes += graph.get_upload_content(input).size_bytes;
      if (read_counts[input] == graph.get_consumers(input).size())
        released_bytes += graph.get_upload_content(input).size_bytes;
    }
    peak_bytes = std::max(peak_bytes, stored_bytes);
    stored_bytes -= released_bytes;
  }
  return peak_bytes;
}

}  // namespace

std::vector<TaskIndex> order_kept_results(const JobGraph& graph, std::vector<TaskIndex> order) {
  const auto is_kept = [&](const UploadRecord& upload) { return is_kept_result(graph, upload.object); };
  if (std::ranges::none_of(graph.get_uploads(), is_kept)) return order;
  order = UploadSequencer(graph, /*groups_consumers=*/false).reorder_tasks(order);
  std::vector<TaskIndex> grouped_order = UploadSequencer(graph, /*groups_consumers=*/true).reorder_tasks(order);
  return 2 * compute_peak_upload_bytes(graph, grouped_order) < compute_peak_upload_bytes(graph, order) ? grouped_order
                                                                                                       : order;
}

}  // namespace handoff
