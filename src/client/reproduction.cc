#include "client/reproduction.h"

#include "base/file.h"
#include "client/resume_plan.h"
#include "job/resumed_graph.h"

namespace handoff {
namespace {

using Contents = std::map<ObjectIndex, ObjectContent>;

// Reads only the results of the tasks in `is_target` and of their ancestors.
absl::StatusOr<Contents> find_current_results(const JobGraph& graph, const std::vector<bool>& is_target,
                                              const std::filesystem::path& results_directory) {
  Contents contents;
  if (results_directory.empty()) return contents;
  HANDOFF_ASSIGN_OR_RETURN(const Manifest manifest, load_manifest(results_directory));
  HANDOFF_ASSIGN_OR_RETURN(const auto ancestors, make_resumed_graph(graph, find_unneeded_tasks(graph, is_target), {}));
  const ResumePlan plan(*ancestors, manifest, results_directory, {.choices = {{"*", VariableChoice::kIgnore}}});
  for (ObjectIndex object = 0; object < graph.get_object_count(); ++object) {
    if (plan.is_kept(object)) contents[object] = plan.get_content(object);
  }
  return contents;
}

}  // namespace

absl::StatusOr<Reproduction> plan_reproduction(const CompiledJob& job, TaskIndex task,
                                               const std::filesystem::path& results_directory) {
  const JobGraph& graph = *job.graph;
  std::vector<bool> is_target(graph.get_task_count());
  is_target[task] = true;
  HANDOFF_ASSIGN_OR_RETURN(const Contents contents, find_current_results(graph, is_target, results_directory));
  std::vector<bool> is_skipped = find_unneeded_tasks(graph, is_target, contents);
  is_skipped[task] = true;
  const auto is_run = [&](TaskIndex other) { return !is_skipped[other] && !graph.get_settings(other).is_upload; };
  std::vector<bool> is_result(graph.get_object_count());
  for (const ObjectIndex input : graph.get_inputs(task)) is_result[input] = is_run(graph.get_producer(input));

  Reproduction reproduction{.job = job};
  reproduction.task_count = std::ranges::count_if(graph.get_topological_order(), is_run);
  HANDOFF_ASSIGN_OR_RETURN(const auto selected, replace_results(graph, is_result));
  HANDOFF_ASSIGN_OR_RETURN(reproduction.job.graph, make_resumed_graph(*selected, is_skipped, contents));
  add_kept_result_paths(*reproduction.job.graph, results_directory, &reproduction.job.upload_paths);
  for (const ObjectIndex input : graph.get_inputs(task)) {
    if (!is_result[input])
      reproduction.job.upload_paths.try_emplace(input, results_directory / graph.get_object_name(input));
  }
  return reproduction;
}

absl::Status remove_outdated_inputs(const Reproduction& reproduction, const std::filesystem::path& directory) {
  const JobGraph& graph = *reproduction.job.graph;
  HANDOFF_ASSIGN_OR_RETURN(const Contents contents,
                           find_current_results(graph, std::vector<bool>(graph.get_task_count(), true), directory));
  for (ObjectIndex object = 0; object < graph.get_object_count(); ++object) {
    if (graph.is_result(object) && !contents.contains(object))
      HANDOFF_RETURN_IF_ERROR(remove_recursively(directory / graph.get_object_name(object)));
  }
  return absl::OkStatus();
}

}  // namespace handoff
