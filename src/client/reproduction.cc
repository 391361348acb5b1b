#include "client/reproduction.h"

#include "client/resume_plan.h"
#include "job/resumed_graph.h"

namespace handoff {
namespace {

using Contents = std::map<ObjectIndex, ObjectContent>;

// Returns for each task whether `target` can run without it, given `supplied_contents`.
std::vector<bool> find_unneeded_tasks(const JobGraph& graph, TaskIndex target, const Contents& supplied_contents) {
  std::vector<bool> is_unneeded(graph.get_task_count(), true);
  is_unneeded[target] = false;
  for (const TaskIndex task : std::views::reverse(graph.get_topological_order())) {
    if (is_unneeded[task]) continue;
    for (const ObjectIndex input : graph.get_inputs(task)) {
      if (!supplied_contents.contains(input)) is_unneeded[graph.get_producer(input)] = false;
    }
  }
  return is_unneeded;
}

// Reads only the results of `target` and its ancestors.
absl::StatusOr<Contents> find_current_results(const JobGraph& graph, TaskIndex target,
                                              const std::filesystem::path& results_directory) {
  Contents contents;
  if (results_directory.empty()) return contents;
  HANDOFF_ASSIGN_OR_RETURN(const Manifest manifest, load_manifest(results_directory));
  HANDOFF_ASSIGN_OR_RETURN(const auto ancestors, make_resumed_graph(graph, find_unneeded_tasks(graph, target, {}), {}));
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
  HANDOFF_ASSIGN_OR_RETURN(const Contents contents, find_current_results(graph, task, results_directory));
  std::vector<bool> is_skipped = find_unneeded_tasks(graph, task, contents);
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

}  // namespace handoff
