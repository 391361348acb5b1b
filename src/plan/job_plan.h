// The structure that placement derives from a job's graph at submit. It depends on no task name, and on file order only
// in ties.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "job/job_graph.h"
#include "plan/index_lists.h"

namespace handoff {

struct JobPlan {
  // A topological order that keeps few bytes stored at a time, and its inverse. As far as dependencies allow, the
  // tasks of a group are adjacent and groups appear by index.
  std::vector<TaskIndex> task_order;
  std::vector<uint32_t> task_ranks;

  IndexLists task_consumers;
  std::vector<uint32_t> task_depths;  // Edges on the longest path from a root.

  // Tasks that exchange data belong to one group. Hot objects, uploads and global barriers connect nothing.
  // Groups that produce hot objects come first, then those with long critical paths.
  std::vector<uint32_t> task_groups;
  std::vector<uint32_t> group_offsets;   // Into grouped_tasks, with a final entry.
  std::vector<TaskIndex> grouped_tasks;  // By group, then by rank.

  // Tasks of one class are expected to have similar run times and output sizes: same array, settings and position
  // in the graph. Class indexes are dense.
  std::vector<uint32_t> task_classes;
  uint32_t class_count = 0;
  // By task, a dense index for each pair of an axis and its value, such as one sample or one interval.
  IndexLists task_axis_values;
  uint32_t axis_value_count = 0;

  // Read by so many tasks that a copy on every worker costs little per task.
  std::vector<bool> is_hot_object;

  uint32_t get_group_count() const { return group_offsets.size() - 1; }
  std::span<const TaskIndex> get_group_tasks(uint32_t group) const {
    return std::span(grouped_tasks).subspan(group_offsets[group], group_offsets[group + 1] - group_offsets[group]);
  }
};

// Deterministic, and near linear in the size of `graph`.
JobPlan build_job_plan(const JobGraph& graph);
// Returns `plan` with another order and the same classes, if that needs clearly less disk space. `class_bytes` has the
// mean sum of a task's outputs, or 0 if that is unknown.
std::optional<JobPlan> revise_job_plan(const JobGraph& graph, JobPlan plan, std::span<const double> class_bytes);

struct PlannedGraph {
  PlannedGraph(std::shared_ptr<const JobGraph> unplanned_graph) : graph(std::move(unplanned_graph)) {}

  std::shared_ptr<const JobGraph> graph;
  std::shared_ptr<const JobPlan> plan;  // Null if build_job_plan has not run yet.
};

}  // namespace handoff
