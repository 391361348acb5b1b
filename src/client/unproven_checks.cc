#include "client/unproven_checks.h"

#include <algorithm>
#include <map>
#include <ranges>

namespace handoff {
namespace {

// Returns for each task whether the job with `token` has delivered or kept a result of it or of a descendant. That job
// has then had the outputs that the result was made from.
std::vector<bool> find_result_ancestors(const JobGraph& graph, const Manifest& manifest, uint64_t token) {
  const auto is_result_of_job = [&](ObjectIndex object) {
    if (!graph.is_result(object)) return false;
    const auto entry = manifest.results.find(graph.get_object_name(object));
    return entry != manifest.results.end() &&
           entry->second.fingerprint == graph.get_fingerprint(graph.get_producer(object)) &&
           (entry->second.job.token == token || manifest.is_kept(token, entry->second));
  };
  std::vector<bool> is_ancestor(graph.get_task_count());
  for (const TaskIndex task : std::views::reverse(graph.get_topological_order())) {
    if (!is_ancestor[task] && std::ranges::none_of(graph.get_outputs(task), is_result_of_job)) continue;
    is_ancestor[task] = true;
    for (const ObjectIndex input : graph.get_inputs(task)) is_ancestor[graph.get_producer(input)] = true;
  }
  return is_ancestor;
}

// Returns for each task whether the job with `token` may have had other outputs of it or of an ancestor than the
// recorded ones. No result descends from a task without a digest.
std::vector<bool> find_unproven_tasks(const JobGraph& graph, const Manifest& manifest, uint64_t token) {
  const std::vector<bool> is_result_ancestor = find_result_ancestors(graph, manifest, token);
  std::vector<bool> is_unproven(graph.get_task_count());
  for (const TaskIndex task : graph.get_topological_order()) {
    const TaskSettings& settings = graph.get_settings(task);
    const auto digest = manifest.digests.find(graph.get_fingerprint(task));
    const bool has_relevant_digest = digest != manifest.digests.end() && !settings.is_upload &&
                                     (settings.rerun != RerunMode::kEquivalent || graph.has_consumed_log(task));
    is_unproven[task] = (has_relevant_digest && (digest->second.is_from_rollback ||
                                                 (digest->second.token != token && !is_result_ancestor[task]))) ||
                        std::ranges::any_of(graph.get_inputs(task),
                                            [&](ObjectIndex input) { return is_unproven[graph.get_producer(input)]; });
  }
  return is_unproven;
}

}  // namespace

std::vector<TaskIndex> list_unproven_checks(const JobGraph& graph, const Manifest& manifest) {
  std::map<uint64_t, std::vector<TaskIndex>> checks_by_token;
  for (const TaskIndex task : graph.get_checks()) {
    const auto record = manifest.checks.find(graph.get_fingerprint(task));
    if (record != manifest.checks.end() && record->second.lacks_digests)
      checks_by_token[record->second.token].push_back(task);
  }
  std::vector<TaskIndex> unproven_checks;
  for (const auto& [token, checks] : checks_by_token) {
    const std::vector<bool> is_unproven = find_unproven_tasks(graph, manifest, token);
    std::ranges::copy_if(checks, std::back_inserter(unproven_checks),
                         [&](TaskIndex task) { return is_unproven[task]; });
  }
  return unproven_checks;
}

}  // namespace handoff
