#include "job/array_selection.h"

#include <fmt/format.h>

#include <set>

#include "base/status.h"
#include "job/job_error.h"
#include "job/resumed_graph.h"

namespace handoff {
namespace {

absl::Status describe_unusable_name(const JobGraph& graph, std::string_view name) {
  std::vector<std::string_view> names;
  for (uint32_t array = 0; array < graph.get_array_count(); ++array) names.push_back(graph.get_array(array).name);
  return absl::InvalidArgumentError(
      std::ranges::count(names, name) > 0
          ? fmt::format("--only: array {} has no results, so nothing would be delivered", quote_text(name))
          : fmt::format("--only: the job has no array {}{}", quote_text(name), suggest_name(name, names)));
}

}  // namespace

absl::StatusOr<CompiledJob> select_arrays(CompiledJob job, const std::vector<std::string>& names) {
  if (names.empty()) return job;
  const JobGraph& graph = *(job.complete_graph = job.graph);
  const std::set<std::string_view> selected_names(names.begin(), names.end());
  std::set<std::string_view> unused_names = selected_names;
  job.is_selected.resize(graph.get_task_count());
  const auto select_task = [&](TaskIndex task) {
    const std::string& name = graph.get_array(graph.get_settings(task).array).name;
    unused_names.erase(name);
    return job.is_selected[task] = selected_names.contains(name);
  };
  std::vector<bool> is_result(graph.get_object_count());
  for (ObjectIndex object = 0; object < is_result.size(); ++object)
    is_result[object] = graph.is_result(object) && select_task(graph.get_producer(object));
  for (const TaskIndex task : graph.get_checks()) select_task(task);
  if (!unused_names.empty()) return describe_unusable_name(graph, *unused_names.begin());
  HANDOFF_ASSIGN_OR_RETURN(const auto selected, replace_results(graph, is_result));
  HANDOFF_ASSIGN_OR_RETURN(job.graph, make_resumed_graph(*selected, find_unneeded_tasks(graph, job.is_selected), {}));
  return job;
}

}  // namespace handoff
