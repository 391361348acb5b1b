#include "client/outside_changes.h"

#include <fmt/format.h>

#include "job/names.h"
#include "job/outside_state.h"

namespace handoff {

OutsideChanges::OutsideChanges(const JobGraph& graph, const Manifest& manifest, VariableChoices choices,
                               const std::optional<HeldJob>& job)
    : graph_(graph), manifest_(manifest), choices_(std::move(choices)), job_(job ? &*job : nullptr) {
  if (find_variable_choice(choices_, std::string(kIndexVariable)) == VariableChoice::kIgnore) return;
  for (TaskIndex task = 0; task < graph.get_task_count(); ++task) {
    const TaskRecord& record = graph.get_data().tasks[task];
    const auto index = manifest.outside.indexes.find(record.fingerprint);
    if (index != manifest.outside.indexes.end() &&
        (index->second != record.index_in_array || manifest.outside.earlier_indexes.contains(record.fingerprint)))
      moved_tasks_.push_back(task);
  }
}

void OutsideChanges::set_environment(EnvironmentDigests environment) {
  environment_ = std::move(environment);
  changes_by_token_.clear();
}

const std::string* OutsideChanges::find_cause(TaskIndex task, uint64_t token) const {
  const JobChanges& changes = get_job_changes(token);
  return changes.tasks.empty() ? nullptr : changes.tasks[task].cause;
}

const std::set<std::string>& OutsideChanges::list_changed_variables(TaskIndex task, uint64_t token) const {
  const JobChanges& changes = get_job_changes(token);
  const TaskChange change = changes.tasks.empty() ? TaskChange{} : changes.tasks[task];
  return changes.variables[change.has_supplied_variables][change.has_moved_index];
}

OutsideChanges::TaskChange& OutsideChanges::edit_change(TaskIndex task, JobChanges* changes) const {
  changes->tasks.resize(graph_.get_task_count());
  return changes->tasks[task];
}

const OutsideChanges::JobChanges& OutsideChanges::get_job_changes(uint64_t token) const {
  const auto [entry, is_new] = changes_by_token_.try_emplace(token);
  JobChanges& changes = entry->second;
  if (!is_new) return changes;
  EnvironmentDigests earlier = manifest_.get_environment(token).digests;
  if (job_ != nullptr && token == shorten_token(job_->token)) earlier.add_workers(job_->environment);
  std::set<std::string> names = earlier.list_changes(environment_);
  erase_ignored_variables(choices_, &names);
  changes.variables[0][0] = changes.variables[1][0] = std::move(names);
  const uint64_t revision = manifest_.outside.get_submit(token).revision;
  for (const TaskIndex task : moved_tasks_) {
    const TaskRecord& record = graph_.get_data().tasks[task];
    if (manifest_.outside.find_index(record.fingerprint, revision) != record.index_in_array)
      edit_change(task, &changes).has_moved_index = true;
  }
  add_spelling_changes(revision, &changes);
  add_unchecked_patterns(token, &changes);
  add_supplied_changes(token, &changes);
  inherit_changes(&changes);
  for (auto& [without_index, with_index] : changes.variables) (with_index = without_index).emplace(kIndexVariable);
  return changes;
}

void OutsideChanges::add_spelling_changes(uint64_t revision, JobChanges* changes) const {
  const GraphData& data = graph_.get_data();
  std::set<std::string> keys;
  for (const SpellingRecord& spelling : data.spellings) {
    const std::string key(data.get_string(spelling.key));
    if (manifest_.outside.find_spelling(key, revision).value_or(spelling.digest) != spelling.digest) keys.insert(key);
  }
  for (TaskIndex task = 0; task < graph_.get_task_count() && !keys.empty(); ++task) {
    graph_.for_each_column(task, [&](std::string_view name, std::string_view) {
      if (!keys.contains(make_spelling_key(data, data.get_template(task), name))) return;
      edit_change(task, changes).cause = intern_cause(fmt::format("the letter case of column {} has changed", name));
    });
  }
}

// Releases up to 0.3.0 dropped the files that fit an output such as {chunk}.fq but were not declared.
void OutsideChanges::add_unchecked_patterns(uint64_t token, JobChanges* changes) const {
  if (manifest_.outside.get_submit(token).submitted_at_ns != 0 ||
      manifest_.get_environment(token).digests.is_complete())
    return;
  const bool is_held = job_ != nullptr && token == shorten_token(job_->token);  // Holds came with release 0.4.0.
  for (TaskIndex task = 0; task < graph_.get_task_count() && !is_held; ++task) {
    const TaskTemplate& step = graph_.get_data().get_template(task);
    if (step.output_patterns == kEmptyString) continue;
    edit_change(task, changes).cause =
        intern_cause(fmt::format("a release before 0.4.0 ran {}, and did not check it for undeclared outputs",
                                 graph_.get_data().get_string(step.name)));
  }
}

void OutsideChanges::add_supplied_changes(uint64_t token, JobChanges* changes) const {
  const auto supplied_tasks = manifest_.supplied_tasks.find(token);
  if (supplied_tasks == manifest_.supplied_tasks.end()) return;
  if (tasks_by_fingerprint_.empty()) {
    for (TaskIndex task = 0; task < graph_.get_task_count(); ++task)
      tasks_by_fingerprint_[graph_.get_fingerprint(task)] = task;
  }
  for (const auto& [earlier_token, fingerprint] : supplied_tasks->second) {
    const auto entry = tasks_by_fingerprint_.find(fingerprint);
    if (entry == tasks_by_fingerprint_.end() || !has_change(entry->second, earlier_token)) continue;
    const TaskIndex task = entry->second;
    std::set<std::string> names = list_changed_variables(task, earlier_token);
    TaskChange& change = edit_change(task, changes);
    if (change.cause == nullptr) change.cause = find_cause(task, earlier_token);
    change.has_moved_index |= names.erase(std::string(kIndexVariable)) > 0;
    change.has_supplied_variables |= !names.empty();
    changes->variables[1][0].merge(names);
  }
}

void OutsideChanges::inherit_changes(JobChanges* changes) const {
  if (changes->tasks.empty()) return;
  for (const TaskIndex task : graph_.get_topological_order()) {
    TaskChange& change = changes->tasks[task];
    for (const ObjectIndex input : graph_.get_inputs(task)) {
      const TaskChange& inherited = changes->tasks[graph_.get_producer(input)];
      if (change.cause == nullptr) change.cause = inherited.cause;
      change.has_moved_index |= inherited.has_moved_index;
      change.has_supplied_variables |= inherited.has_supplied_variables;
    }
  }
}

}  // namespace handoff
