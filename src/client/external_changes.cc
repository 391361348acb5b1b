#include "client/external_changes.h"

#include <algorithm>

namespace handoff {
namespace {

using Revisions = absl::flat_hash_map<std::string_view, uint64_t>;

// Returns the revision of each path that has changed at any time.
Revisions find_revisions(const JobGraph& graph, const Manifest& manifest) {
  Revisions revisions;
  for (const auto& [path, record] : manifest.external_files) {
    if (record.revision != 0) revisions[path] = record.revision;
  }
  for (const pb::ExternalFile& file : graph.list_external_files()) {
    const auto entry = manifest.external_files.find(file.path());
    if (entry != manifest.external_files.end() && !entry->second.matches(file)) revisions[entry->first] = UINT64_MAX;
  }
  return revisions;
}

ExternalChange find_own_change(const JobGraph& graph, TaskIndex task, const Revisions& revisions,
                               const VariableChoices& choices) {
  std::vector<ExternalChange> changes;
  std::vector<std::string_view> ignored_paths;  // A column can have two variables, of which the user names one.
  graph.for_each_column(task, [&](std::string_view name, std::string_view value) {
    const auto revision = revisions.find(value);
    if (revision == revisions.end()) return;
    changes.push_back({revision->second, name, value});
    if (const auto choice = choices.find(name); choice != choices.end() && choice->second == VariableChoice::kIgnore)
      ignored_paths.push_back(value);
  });
  std::erase_if(changes, [&](const ExternalChange& change) { return std::ranges::count(ignored_paths, change.path); });
  return changes.empty() ? ExternalChange() : std::ranges::max(changes, {}, &ExternalChange::revision);
}

}  // namespace

ExternalChanges::ExternalChanges(const JobGraph& graph, const Manifest& manifest, const VariableChoices& choices)
    : manifest_(manifest) {
  const Revisions revisions = find_revisions(graph, manifest);
  if (revisions.empty()) return;
  latest_changes_.resize(graph.get_task_count());
  for (const TaskIndex task : graph.get_topological_order()) {
    ExternalChange& latest = latest_changes_[task] = find_own_change(graph, task, revisions, choices);
    for (const ObjectIndex input : graph.get_inputs(task)) {
      const ExternalChange& inherited = latest_changes_[graph.get_producer(input)];
      if (inherited.revision > latest.revision) latest = inherited;
    }
  }
}

const ExternalChange* ExternalChanges::find_change(TaskIndex task, uint64_t token) const {
  const bool has_changed =
      !latest_changes_.empty() && latest_changes_[task].revision > manifest_.get_external_revision(token);
  return has_changed ? &latest_changes_[task] : nullptr;
}

}  // namespace handoff
