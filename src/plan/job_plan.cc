#include "plan/job_plan.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>
#include <tuple>

#include "plan/dependency_graph.h"
#include "plan/serial_order.h"
#include "plan/task_groups.h"
#include "plan/task_order.h"
#include "plan/upload_order.h"

namespace handoff {
namespace {

// Greater depths and heights share a class, so that the steps of a long chain learn from each other.
constexpr uint32_t kMaxClassDistance = 8;

void assign_classes(const JobGraph& graph, const DependencyGraph& dependencies, JobPlan* plan) {
  const auto get_class_key = [&](TaskIndex task) {
    const TaskSettings& settings = graph.get_settings(task);
    // Each import has a hint of its own, and those of similar sizes take similar times.
    const uint64_t size_key = settings.is_import ? std::bit_width(settings.disk_hint_bytes) : settings.disk_hint_bytes;
    return std::tuple(settings.array, settings.cpus, settings.memory_bytes, size_key, settings.is_upload,
                      std::min(dependencies.depths[task], kMaxClassDistance),
                      std::min(dependencies.heights[task], kMaxClassDistance),
                      std::bit_width(graph.get_output_count(task)));
  };
  absl::flat_hash_map<decltype(get_class_key(0)), uint32_t> classes;
  plan->task_classes.resize(graph.get_task_count());
  for (TaskIndex task : plan->task_order) {
    plan->task_classes[task] = classes.try_emplace(get_class_key(task), classes.size()).first->second;
  }
  plan->class_count = classes.size();
}

void index_axis_values(const JobGraph& graph, JobPlan* plan) {
  absl::flat_hash_map<std::pair<std::string_view, std::string_view>, uint32_t> indexes;
  for (TaskIndex task = 0; task < graph.get_task_count(); ++task) {
    size_t axis_count = graph.get_data().get_axis_values(task).size();
    // The axes precede the other columns.
    graph.for_each_column(task, [&](std::string_view name, std::string_view value) {
      if (axis_count == 0) return;
      --axis_count;
      plan->task_axis_values.values.push_back(indexes.try_emplace({name, value}, indexes.size()).first->second);
    });
    plan->task_axis_values.finish_list();
  }
  plan->axis_value_count = indexes.size();
}

// Numbers the groups by their first task in the order.
void assign_groups(const TaskGroups& groups, JobPlan* plan) {
  std::vector<uint32_t> groups_by_rank;
  for (TaskIndex task : plan->task_order) groups_by_rank.push_back(groups.task_groups[task]);
  compact_labels(groups_by_rank, groups.group_count);
  for (uint32_t rank : plan->task_ranks) plan->task_groups.push_back(groups_by_rank[rank]);
  IndexLists group_ranks = group_by_key(groups_by_rank, groups.group_count);
  plan->group_offsets = std::move(group_ranks.offsets);
  for (uint32_t rank : group_ranks.values) plan->grouped_tasks.push_back(plan->task_order[rank]);
}

void set_order(std::vector<TaskIndex> order, const TaskGroups& groups, JobPlan* plan) {
  plan->task_ranks.resize(order.size());
  for (uint32_t rank = 0; rank < order.size(); ++rank) plan->task_ranks[order[rank]] = rank;
  plan->task_order = std::move(order);
  plan->task_groups.clear();
  plan->grouped_tasks.clear();
  assign_groups(groups, plan);
}

}  // namespace

JobPlan build_job_plan(const JobGraph& graph) {
  DependencyGraph dependencies = build_dependency_graph(graph);
  TaskGroups groups = find_task_groups(graph, dependencies);
  JobPlan plan;
  set_order(order_kept_results(graph, choose_serial_order(graph, dependencies, order_tasks(dependencies, groups))),
            groups, &plan);
  assign_classes(graph, dependencies, &plan);
  index_axis_values(graph, &plan);
  plan.is_hot_object = std::move(groups.is_hot_object);
  plan.task_consumers = std::move(dependencies.consumers);
  plan.task_depths = std::move(dependencies.depths);
  return plan;
}

std::optional<JobPlan> revise_job_plan(const JobGraph& graph, JobPlan plan, std::span<const double> class_bytes) {
  plan.task_consumers = {};  // The dependencies have the same lists, which are the largest part of a plan.
  DependencyGraph dependencies = build_dependency_graph(graph);
  const TaskGroups groups = find_task_groups(graph, dependencies);
  std::vector<double> task_bytes(graph.get_task_count());
  for (const TaskIndex task : plan.task_order) {
    const double bytes = class_bytes[plan.task_classes[task]];
    task_bytes[task] = bytes > 0 ? bytes : static_cast<double>(graph.get_settings(task).disk_hint_bytes);
  }
  std::vector<TaskIndex> order =
      revise_serial_order(graph, dependencies, task_bytes, plan.task_order, order_tasks(dependencies, groups));
  if (order == plan.task_order) return std::nullopt;
  set_order(order_kept_results(graph, std::move(order)), groups, &plan);
  plan.task_consumers = std::move(dependencies.consumers);
  return plan;
}

}  // namespace handoff
