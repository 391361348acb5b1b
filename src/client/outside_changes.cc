#include "client/outside_changes.h"

namespace handoff {
namespace {

// If `job` was submitted without a results directory, only `manifest` knows which of its absent paths are results.
std::vector<pb::ExternalFile> list_compared_files(const HeldJob& job, const Manifest& manifest) {
  std::vector<pb::ExternalFile> files = job.external_files;
  for (pb::ExternalFile& file : files) {
    const auto record = manifest.external_files.find(file.path());
    if (ExternalFileState::from_proto(file).is_absent() && record != manifest.external_files.end() &&
        record->second.size_bytes == kUndeliveredResult)
      file.set_size_bytes(kUndeliveredResult);
  }
  return files;
}

ExternalRevisions mark_running_job(ExternalRevisions revisions, const std::optional<HeldJob>& job) {
  for (auto& [path, revision] : revisions) revision.is_job_running = job && job->is_running;
  return revisions;
}

}  // namespace

OutsideChanges::OutsideChanges(const JobGraph& graph, const Manifest& manifest, std::filesystem::path results_directory,
                               VariableChoices choices, const std::optional<HeldJob>& job)
    : graph_(graph),
      manifest_(manifest),
      results_directory_(std::move(results_directory)),
      choices_(std::move(choices)),
      job_(job ? &*job : nullptr),
      job_token_(job ? shorten_token(job->token) : 0),
      manifest_changes_(graph, mark_running_job(find_external_revisions(graph, manifest), job), choices_,
                        results_directory_),
      job_changes_(graph,
                   job ? mark_running_job(find_external_revisions(graph, list_compared_files(*job, manifest)), job)
                       : ExternalRevisions(),
                   choices_, results_directory_),
      spellings_(list_spellings(graph)) {}

void OutsideChanges::set_environment(EnvironmentDigests environment) {
  environment_ = std::move(environment);
  changes_by_token_.clear();
}

const ExternalChange* OutsideChanges::find_file_change(TaskIndex task, uint64_t token) const {
  const ExternalChange* change = manifest_changes_.find_change(task, manifest_.get_external_revision(token));
  if (change == nullptr && token == job_token_) change = job_changes_.find_change(task, 0);
  const JobChanges& changes = get_job_changes(token);
  if (change == nullptr) change = changes.spellings->find_change(task, 0);
  if (change == nullptr && changes.returned_files) change = changes.returned_files->find_change(task, 0);
  return change != nullptr || changes.supplied.empty() ? change : changes.supplied[task].file;
}

const std::set<std::string>& OutsideChanges::list_changed_variables(TaskIndex task, uint64_t token) const {
  const JobChanges& changes = get_job_changes(token);
  return !changes.supplied.empty() && changes.supplied[task].has_variables ? changes.all_variables
                                                                           : changes.own_variables;
}

const OutsideChanges::JobChanges& OutsideChanges::get_job_changes(uint64_t token) const {
  const auto [entry, is_new] = changes_by_token_.try_emplace(token);
  JobChanges& changes = entry->second;
  if (!is_new) return changes;
  const auto revisions = find_spelling_revisions(spellings_, manifest_, manifest_.get_external_revision(token));
  changes.spellings = &spelling_changes_
                           .try_emplace(revisions, graph_, ExternalRevisions(revisions.begin(), revisions.end()),
                                        choices_, results_directory_)
                           .first->second;
  if (const auto missing = manifest_.missing_files.find(token); missing != manifest_.missing_files.end()) {
    changes.returned_files.emplace(graph_, find_external_revisions(graph_, missing->second), choices_,
                                   results_directory_, missing->second.fingerprints);
  }
  EnvironmentDigests earlier = manifest_.get_environment(token).digests;
  if (job_ != nullptr && token == job_token_) earlier.add_workers(job_->environment);
  changes.own_variables = earlier.list_changes(environment_);
  std::erase_if(changes.own_variables,
                [&](const auto& name) { return find_variable_choice(choices_, name) == VariableChoice::kIgnore; });
  changes.all_variables = changes.own_variables;
  if (const auto supplied = manifest_.supplied_tasks.find(token); supplied != manifest_.supplied_tasks.end())
    add_supplied_changes(supplied->second, &changes);
  return changes;
}

void OutsideChanges::add_supplied_changes(const std::vector<SuppliedTask>& supplied_tasks, JobChanges* changes) const {
  if (tasks_by_fingerprint_.empty()) {
    for (TaskIndex task = 0; task < graph_.get_task_count(); ++task)
      tasks_by_fingerprint_[graph_.get_fingerprint(task)] = task;
  }
  std::vector<SuppliedChange> supplied;
  for (const auto& [token, fingerprint] : supplied_tasks) {
    const auto entry = tasks_by_fingerprint_.find(fingerprint);
    if (entry == tasks_by_fingerprint_.end() || !has_change(entry->second, token)) continue;
    const TaskIndex task = entry->second;
    const std::set<std::string>& names = list_changed_variables(task, token);
    changes->all_variables.insert(names.begin(), names.end());
    supplied.resize(graph_.get_task_count());
    supplied[task] = {find_file_change(task, token), !names.empty()};
  }
  if (supplied.empty()) return;
  for (const TaskIndex task : graph_.get_topological_order()) {
    for (const ObjectIndex input : graph_.get_inputs(task)) {
      const SuppliedChange& inherited = supplied[graph_.get_producer(input)];
      if (supplied[task].file == nullptr) supplied[task].file = inherited.file;
      supplied[task].has_variables |= inherited.has_variables;
    }
  }
  changes->supplied = std::move(supplied);
}

}  // namespace handoff
