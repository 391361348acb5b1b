#include "client/resume_plan.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "job/local_files.h"

namespace handoff {

ResumePlan::ResumePlan(const JobGraph& graph, const Manifest& manifest, const std::filesystem::path& results_directory,
                       const ResumeOptions& options)
    : graph_(graph),
      manifest_(manifest),
      results_(graph.get_object_count()),
      check_states_(graph.get_task_count()),
      is_skipped_(graph.get_task_count()) {
  find_records(results_directory);
  compare_environments(options);
  verify_results(results_directory);
  // An outdated result makes more tasks run, which may outdate more results.
  do {
    for (const TaskIndex task : std::views::reverse(graph.get_topological_order())) {
      is_skipped_[task] =
          !graph.get_settings(task).is_upload && check_states_[task] <= State::kCurrent && !find_required_output(task);
    }
  } while (mark_changed_ancestors());
}

void ResumePlan::find_records(const std::filesystem::path& results_directory) {
  for (const TaskIndex task : graph_.get_checks())
    check_states_[task] =
        manifest_.checks.contains(graph_.get_fingerprint(task)) ? State::kCurrent : State::kUnrecorded;
  for (ObjectIndex object = 0; object < results_.size(); ++object) {
    if (!graph_.is_result(object)) continue;
    const std::string name = graph_.get_object_name(object);
    const auto entry = manifest_.results.find(name);
    const uint64_t fingerprint = graph_.get_fingerprint(graph_.get_producer(object));
    Result& result = results_[object];
    if (!check_upload(results_directory / name).ok()) {
      result.state = State::kMissing;
    } else if (entry == manifest_.results.end()) {
      result.state = State::kUnrecorded;
    } else if (entry->second.fingerprint == make_partial_fingerprint(fingerprint)) {
      result.state = State::kPartial;
    } else if (entry->second.fingerprint != fingerprint) {
      result.state = State::kOtherFingerprint;
    } else {
      result.record = &entry->second;
      result.state = State::kCurrent;
    }
  }
}

void ResumePlan::compare_environments(const ResumeOptions& options) {
  std::map<uint64_t, std::vector<State*>> states_by_token;
  for (Result& result : results_) {
    if (result.state == State::kCurrent) states_by_token[result.record->job.token].push_back(&result.state);
  }
  for (const TaskIndex task : graph_.get_checks()) {
    if (check_states_[task] == State::kCurrent)
      states_by_token[manifest_.checks.at(graph_.get_fingerprint(task)).token].push_back(&check_states_[task]);
  }
  for (const auto& [token, record] : manifest_.environments) {
    if (!options.environment.is_known() && states_by_token.contains(token) &&
        record.index >= manifest_.get_environment(assumed_token_).index)
      assumed_token_ = token;
  }
  const EnvironmentDigests& present =
      assumed_token_ == 0 ? options.environment : manifest_.get_environment(assumed_token_).digests;
  for (const auto& [token, states] : states_by_token) {
    changed_variables_[token] =
        manifest_.get_environment(token).digests.list_changes(present, options.ignored_patterns);
    if (changed_variables_[token].empty()) continue;
    for (State* state : states) *state = State::kOtherEnvironment;
  }
}

std::set<std::string> ResumePlan::list_changed_variables() const {
  std::set<std::string> all_names;
  for (const auto& [token, names] : changed_variables_) all_names.insert(names.begin(), names.end());
  return all_names;
}

void ResumePlan::verify_results(const std::filesystem::path& results_directory) {
  std::vector<ObjectIndex> candidates;
  std::vector<std::string> paths;
  for (ObjectIndex object = 0; object < results_.size(); ++object) {
    if (results_[object].state != State::kCurrent) continue;
    candidates.push_back(object);
    paths.push_back(results_directory / graph_.get_object_name(object));
  }
  const std::vector<absl::StatusOr<ObjectContent>> contents = hash_uploads(paths);
  for (size_t index = 0; index < candidates.size(); ++index) {
    Result& result = results_[candidates[index]];
    const bool is_intact = contents[index].ok() && *contents[index] == result.record->content;
    result.state = is_intact ? State::kCurrent : State::kModified;
    if (is_intact) result.modified_at_ns = contents[index]->modified_at_ns;
  }
}

ObjectContent ResumePlan::get_content(ObjectIndex object) const {
  ObjectContent content = results_[object].record->content;
  content.modified_at_ns = results_[object].modified_at_ns;
  return content;
}

std::optional<DigestRecord> ResumePlan::find_digest(TaskIndex task) const {
  const TaskSettings& settings = graph_.get_settings(task);
  if (settings.is_upload || settings.rerun == RerunMode::kEquivalent) return std::nullopt;
  const auto entry = manifest_.digests.find(graph_.get_fingerprint(task));
  return entry == manifest_.digests.end() ? DigestRecord{} : entry->second;
}

std::optional<TaskIndex> ResumePlan::find_remaining_consumer(ObjectIndex object) const {
  const auto consumers = graph_.get_consumers(object);
  const auto consumer = std::ranges::find_if(consumers, [&](TaskIndex task) { return !is_skipped_[task]; });
  return consumer == consumers.end() ? std::nullopt : std::optional(*consumer);
}

std::optional<ObjectIndex> ResumePlan::find_required_output(TaskIndex task) const {
  const ResultRecord* previous = nullptr;
  std::optional<ObjectIndex> other_output;
  for (const ObjectIndex object : graph_.get_outputs(task)) {
    const auto& [record, modified_at_ns, state] = results_[object];
    if (state > State::kCurrent) return object;
    if (state == State::kCurrent) {
      if (previous != nullptr && (previous->job != record->job || previous->attempt != record->attempt)) return object;
      previous = record;
    } else if (!other_output && find_remaining_consumer(object)) {
      other_output = object;
    }
  }
  return other_output;
}

// Outdates each result and check that is older than a change of the outputs of its producer or of an ancestor. A change
// is expected from every task that runs and is not known to be deterministic. Returns whether it outdated any.
bool ResumePlan::mark_changed_ancestors() {
  bool has_marked = false;
  std::vector<uint64_t> revisions(graph_.get_task_count());
  for (const TaskIndex task : graph_.get_topological_order()) {
    uint64_t& revision = revisions[task];
    if (const std::optional<DigestRecord> digest = find_digest(task)) {
      // Logs usually contain times.
      const bool is_deterministic =
          digest->digest != 0 && !digest->is_nondeterministic && !graph_.has_consumed_log(task);
      revision = is_skipped_[task] || is_deterministic ? digest->revision : UINT64_MAX;
    }
    for (const ObjectIndex object : graph_.get_outputs(task)) {
      if (results_[object].state == State::kOtherEnvironment) revision = UINT64_MAX;
    }
    for (const ObjectIndex input : graph_.get_inputs(task))
      revision = std::max(revision, revisions[graph_.get_producer(input)]);
    const auto mark_if_older = [&](uint64_t own_revision, State* state) {
      if (own_revision >= revision) return;
      *state = State::kChangedAncestor;
      has_marked = true;
    };
    if (check_states_[task] == State::kCurrent)
      mark_if_older(manifest_.checks.at(graph_.get_fingerprint(task)).revision, &check_states_[task]);
    for (const ObjectIndex object : graph_.get_outputs(task)) {
      if (Result& result = results_[object]; result.state == State::kCurrent)
        mark_if_older(result.record->revision, &result.state);
    }
  }
  return has_marked;
}

std::vector<uint64_t> ResumePlan::list_expected_digests() const {
  std::vector<uint64_t> digests(graph_.get_task_count());
  std::vector<bool> has_current_descendant(graph_.get_task_count());
  for (const TaskIndex task : std::views::reverse(graph_.get_topological_order())) {
    if (!has_current_descendant[task] && check_states_[task] != State::kCurrent &&
        std::ranges::none_of(graph_.get_outputs(task), [&](ObjectIndex object) { return is_kept(object); })) {
      continue;
    }
    for (const ObjectIndex input : graph_.get_inputs(task)) has_current_descendant[graph_.get_producer(input)] = true;
    if (!is_skipped_[task]) digests[task] = find_digest(task).value_or(DigestRecord{}).digest;
  }
  return digests;
}

// The manifest has a digest for every task that a delivered result descends from.
bool ResumePlan::is_new_or_changed(TaskIndex task) const {
  return !graph_.get_settings(task).is_upload && !manifest_.digests.contains(graph_.get_fingerprint(task));
}

std::string ResumePlan::describe_change(TaskIndex task) const {
  for (const ObjectIndex input : graph_.get_inputs(task)) {
    if (is_new_or_changed(graph_.get_producer(input)))
      return fmt::format("its input {} is new or changed", graph_.get_object_name(input));
  }
  return "its command, variables, files or list of inputs changed";
}

std::string ResumePlan::describe_environment_change(uint64_t token) const {
  return fmt::format("the workers' environment has changed in {}", fmt::join(changed_variables_.at(token), ", "));
}

std::string ResumePlan::explain_task(TaskIndex task) const {
  constexpr std::string_view kChangedAncestor =
      "depends on outputs that have changed, or may change when their task runs again";
  if (check_states_[task] == State::kUnrecorded)
    return "it has no results, and has not succeeded with this command and these inputs";
  if (check_states_[task] == State::kChangedAncestor) return fmt::format("its success {}", kChangedAncestor);
  if (check_states_[task] == State::kOtherEnvironment)
    return describe_environment_change(manifest_.checks.at(graph_.get_fingerprint(task)).token);
  const ObjectIndex object = find_required_output(task).value();
  const std::string name = graph_.get_object_name(object);
  switch (results_[object].state) {
    case State::kCurrent:
      return fmt::format("result {} is from another attempt than its other results", name);
    case State::kMissing:
      return fmt::format("result {} is missing", name);
    case State::kUnrecorded:
      return fmt::format("result {} is not in the manifest", name);
    case State::kPartial:
      return fmt::format("result {} was made without the output of a failed task", name);
    case State::kOtherFingerprint:
      return fmt::format("result {} is outdated: {}", name, describe_change(task));
    case State::kOtherEnvironment:
      return fmt::format("result {} is outdated: {}", name,
                         describe_environment_change(results_[object].record->job.token));
    case State::kModified:
      return fmt::format("result {} was modified after its delivery", name);
    case State::kChangedAncestor:
      return fmt::format("result {} {}", name, kChangedAncestor);
    case State::kNone:
      break;
  }
  return fmt::format("{}{} needs its output {}, which is not a result",
                     is_new_or_changed(task) ? "it is new or changed, and " : "",
                     graph_.get_task_name(find_remaining_consumer(object).value()), name);
}

}  // namespace handoff
