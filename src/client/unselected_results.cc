#include "client/unselected_results.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <ranges>

namespace handoff {

absl::Status protect_unselected_results(const JobGraph& graph, const Manifest& manifest, ResultInventory& inventory,
                                        const ResumeOptions& options, const std::vector<bool>& is_selected,
                                        const std::vector<bool>& is_kept, std::vector<uint64_t>* expected_digests) {
  // A changed variable outdates a result only if the user has chosen that.
  VariableChoices choices = merge_choices(options.choices, manifest.choices);
  choices.try_emplace("*", VariableChoice::kIgnore);
  const ResumeOptions inspection{.environment = options.environment,
                                 .choices = std::move(choices),
                                 .verifies_results = false,
                                 .inspects_all_results = true};
  const ResumePlan idle_plan(graph, manifest, inventory, inspection, std::vector<bool>(graph.get_task_count()));
  const auto is_protected = [&](TaskIndex task) {
    return !is_selected[task] && std::ranges::any_of(graph.get_outputs(task),
                                                     [&](ObjectIndex object) { return idle_plan.is_intact(object); });
  };
  std::vector<bool> leads_to_result(graph.get_task_count());
  // Logs usually contain times, so no rerun is expected to reproduce one.
  const auto requires_same_log = [&](TaskIndex task) {
    return std::ranges::any_of(graph.get_outputs(task), [&](ObjectIndex output) {
      return is_log(graph, output) && std::ranges::any_of(graph.get_consumers(output), [&](TaskIndex consumer) {
               return leads_to_result[consumer] || is_protected(consumer) || (!is_kept[consumer] && is_protected(task));
             });
    });
  };
  std::vector<bool> may_change(graph.get_task_count());
  std::string varying_task_name;
  for (const TaskIndex task : std::views::reverse(graph.get_topological_order())) {
    if (!leads_to_result[task] && !is_protected(task)) continue;
    for (const ObjectIndex input : graph.get_inputs(task)) leads_to_result[graph.get_producer(input)] = true;
    if (is_kept[task]) continue;
    const std::optional<uint64_t> digest = requires_same_log(task) ? 0 : find_required_digest(graph, manifest, task);
    if (!digest) continue;
    (*expected_digests)[task] = *digest;
    may_change[task] = *digest == 0;
    if (*digest == 0) varying_task_name = graph.get_task_name(task);
  }
  if (varying_task_name.empty()) return absl::OkStatus();
  std::set<std::string> names;
  for (const TaskIndex task : graph.get_topological_order()) {
    for (const ObjectIndex input : graph.get_inputs(task))
      may_change[task] = may_change[task] || may_change[graph.get_producer(input)];
    if (may_change[task] && is_protected(task)) names.insert(graph.get_array(graph.get_settings(task).array).name);
  }
  return absl::FailedPreconditionError(
      fmt::format("task {} has to run again and may give other outputs, which results outside --only would not match. "
                  "Add --only={} "
                  "to recompute those too, or move them away. If the difference does not matter, set rerun=equivalent",
                  varying_task_name, fmt::join(names, " --only=")));
}

absl::Status check_concurrent_job(const CompiledJob& job, const Manifest& manifest, const ClaimRecord& other_claim) {
  const JobGraph& graph = *job.complete_graph;
  // A result that the other job has delivered is pending too, because a rollback replaces it.
  absl::flat_hash_set<std::string> pending_paths;
  for (const std::string& path : other_claim.result_paths) {
    const auto record = manifest.results.find(path);
    if (record == manifest.results.end() || !manifest.is_kept(other_claim.token, record->second))
      pending_paths.insert(path);
  }
  const auto will_run = [&](TaskIndex task) { return !job.graph->get_settings(task).is_upload; };
  std::vector<bool> leads_to_pending_result(graph.get_task_count());
  for (const TaskIndex task : std::views::reverse(graph.get_topological_order())) {
    const bool is_equivalent =
        graph.get_settings(task).rerun == RerunMode::kEquivalent && !graph.has_optional_outputs(task);
    for (const ObjectIndex output : graph.get_outputs(task)) {
      const auto consumers = graph.get_consumers(output);
      const bool is_pending = graph.is_result(output) && pending_paths.contains(graph.get_object_name(output));
      if (!is_pending && std::ranges::none_of(consumers, [&](TaskIndex next) { return leads_to_pending_result[next]; }))
        continue;
      leads_to_pending_result[task] = true;
      // If this job does not run the task, it reads the earlier version of the pending result.
      const bool may_differ = will_run(task) ? job.graph->get_expected_digest(task) == 0 : is_pending;
      const bool is_read = std::ranges::any_of(consumers, will_run);
      if (is_log(graph, output) ? !is_read || (!will_run(task) && !is_pending)
                                : !may_differ || is_equivalent || (!is_read && !will_run(task)))
        continue;
      return absl::FailedPreconditionError(fmt::format(
          "{0} has not ended and may still deliver results that also depend on task {1}, so the two jobs could use "
          "different runs of it. Run this command once that job has ended, or select both arrays in one job. If the "
          "difference does not matter, set rerun=equivalent",
          other_claim.job == 0 ? "another job for this directory" : fmt::format("job {}", other_claim.job),
          graph.get_task_name(task)));
    }
  }
  return absl::OkStatus();
}

}  // namespace handoff
