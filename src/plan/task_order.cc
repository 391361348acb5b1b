#include "plan/task_order.h"

#include <algorithm>
#include <queue>
#include <tuple>

namespace handoff {
namespace {

template <typename Value>
using MinHeap = std::priority_queue<Value, std::vector<Value>, std::greater<>>;

// Returns the groups in the order in which they should run when several have ready tasks. First come the groups that
// others wait for (the ancestors of broadcasts) and those that only follow barriers and so release stored objects.
std::vector<uint32_t> order_groups(const DependencyGraph& dependencies, const TaskGroups& groups) {
  const uint32_t task_count = dependencies.get_task_count();
  std::vector<uint8_t> follows_barrier(task_count);
  for (TaskIndex task : dependencies.levels.values) {
    if (groups.task_roles[task] == TaskRole::kBarrier && !dependencies.producers[task].empty())
      follows_barrier[task] = 1;
    if (!follows_barrier[task]) continue;
    for (TaskIndex consumer : dependencies.consumers[task]) follows_barrier[consumer] = 1;
  }

  struct GroupSummary {
    bool feeds_broadcast = false;
    bool precedes_barriers = false;
    uint32_t height = 0;
    uint32_t task_count = 0;
  };
  std::vector<GroupSummary> summaries(groups.group_count);
  std::vector<uint8_t> feeds_broadcast(task_count);
  for (TaskIndex task : std::views::reverse(dependencies.levels.values)) {
    GroupSummary& summary = summaries[groups.task_groups[task]];
    summary.height = std::max(summary.height, dependencies.heights[task]);
    ++summary.task_count;
    if (follows_barrier[task]) continue;
    summary.precedes_barriers = true;
    if (groups.task_roles[task] == TaskRole::kOrdinary && !feeds_broadcast[task]) continue;
    summary.feeds_broadcast = true;
    for (TaskIndex producer : dependencies.producers[task]) feeds_broadcast[producer] = 1;
  }

  std::vector<uint32_t> order(groups.group_count);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(), [&](uint32_t group) {
    const GroupSummary& summary = summaries[group];
    return std::tuple(summary.feeds_broadcast, !summary.precedes_barriers, summary.height, summary.task_count);
  });
  return order;
}

// Orders one group at a time and ignores the dependencies between groups. The next task is, by preference:
// 1. the latest ready task that is not expanding;
// 2. a missing ancestor of the shallowest target, which is a task that has some of its inputs;
// 3. the latest ready task that is expanding;
// 4. the root with the longest path to a sink.
// Tasks that become ready together keep the order of the job file.
class GroupSequencer {
 public:
  GroupSequencer(const DependencyGraph& dependencies, const TaskGroups& groups)
      : dependencies_(dependencies), states_(dependencies.get_task_count()) {
    for (TaskIndex task = 0; task < states_.size(); ++task) {
      states_[task].group = groups.task_groups[task];
      states_[task].is_expanding = dependencies.is_expanding[task];
      for (TaskIndex producer : dependencies.producers[task]) {
        states_[task].missing_count += groups.task_groups[producer] == groups.task_groups[task];
      }
    }
  }

  void append_group(std::span<const TaskIndex> tasks) {
    for (TaskIndex task : tasks) {
      if (states_[task].missing_count == 0) deferred_tasks_.push_back(task);
    }
    // A root with few consumers tends to lie on the group's periphery, where a sweep has one frontier instead of two.
    std::ranges::sort(deferred_tasks_, std::less(), [&](TaskIndex task) {
      return std::tuple(dependencies_.heights[task], ~dependencies_.consumers[task].size(), ~task);
    });
    while (!eager_tasks_.empty() || !targets_.empty() || !deferred_tasks_.empty()) {
      if (eager_tasks_.empty() && !targets_.empty()) {
        advance_target();
        continue;
      }
      std::vector<TaskIndex>& stack = eager_tasks_.empty() ? deferred_tasks_ : eager_tasks_;
      const TaskIndex task = stack.back();
      stack.pop_back();
      append_task(task);
    }
  }

  std::vector<TaskIndex> take_order() { return std::move(order_); }

 private:
  struct TaskState {
    uint32_t group = 0;
    uint32_t missing_count = 0;    // Producers in the group that are not in order_ yet.
    uint32_t producer_cursor = 0;  // No producer before this index is missing.
    bool is_expanding = false;
    bool is_target = false;
    bool is_ordered = false;
  };

  void advance_target() {
    const TaskIndex task = std::get<2>(targets_.top());
    TaskState& state = states_[task];
    if (state.missing_count == 0) {
      targets_.pop();
      append_task(task);
      return;
    }
    const std::span<const TaskIndex> producers = dependencies_.producers[task];
    const auto is_missing = [&](const TaskState& other) { return !other.is_ordered && other.group == state.group; };
    while (!is_missing(states_[producers[state.producer_cursor]])) ++state.producer_cursor;
    // The producer is shallower than `task`, so it is no target yet and becomes the top of targets_.
    add_target(producers[state.producer_cursor]);
  }

  void add_target(TaskIndex task) {
    states_[task].is_target = true;
    targets_.emplace(dependencies_.depths[task], target_count_++, task);
  }

  void append_task(TaskIndex task) {
    if (std::exchange(states_[task].is_ordered, true)) return;
    order_.push_back(task);
    for (TaskIndex consumer : dependencies_.consumers[task]) {
      TaskState& state = states_[consumer];
      if (state.group == states_[task].group && --state.missing_count > 0 && !state.is_target && !state.is_expanding)
        add_target(consumer);
    }
    for (TaskIndex consumer : dependencies_.consumers[task] | std::views::reverse) {
      const TaskState& state = states_[consumer];
      if (state.group == states_[task].group && state.missing_count == 0)
        (state.is_expanding ? deferred_tasks_ : eager_tasks_).push_back(consumer);
    }
  }

  const DependencyGraph& dependencies_;
  std::vector<TaskState> states_;
  std::vector<TaskIndex> eager_tasks_;
  std::vector<TaskIndex> deferred_tasks_;
  MinHeap<std::tuple<uint32_t, uint32_t, TaskIndex>> targets_;  // Depth, sequence number, task.
  uint32_t target_count_ = 0;
  std::vector<TaskIndex> order_;
};

// Returns the topological order that always takes the ready task that is earliest in `preferred_order`.
std::vector<TaskIndex> sort_topologically(const DependencyGraph& dependencies,
                                          std::span<const TaskIndex> preferred_order) {
  std::vector<uint32_t> missing_counts(preferred_order.size());
  std::vector<uint32_t> skipped_indexes(preferred_order.size(), kNoIndex);
  for (TaskIndex task : preferred_order) missing_counts[task] = dependencies.producers[task].size();
  std::vector<TaskIndex> order;
  order.reserve(preferred_order.size());
  MinHeap<uint32_t> ready_indexes;
  for (uint32_t index = 0; index < preferred_order.size(); ++index) {
    if (missing_counts[preferred_order[index]] > 0) {
      skipped_indexes[preferred_order[index]] = index;
      continue;
    }
    ready_indexes.push(index);
    while (!ready_indexes.empty()) {
      order.push_back(preferred_order[ready_indexes.top()]);
      ready_indexes.pop();
      for (TaskIndex consumer : dependencies.consumers[order.back()]) {
        if (--missing_counts[consumer] == 0 && skipped_indexes[consumer] != kNoIndex) {
          ready_indexes.push(skipped_indexes[consumer]);
        }
      }
    }
  }
  return order;
}

}  // namespace

std::vector<TaskIndex> order_tasks(const DependencyGraph& dependencies, const TaskGroups& groups) {
  const IndexLists group_tasks = group_by_key(groups.task_groups, groups.group_count);
  GroupSequencer sequencer(dependencies, groups);
  for (uint32_t group : order_groups(dependencies, groups)) sequencer.append_group(group_tasks[group]);
  return sort_topologically(dependencies, sequencer.take_order());
}

}  // namespace handoff
