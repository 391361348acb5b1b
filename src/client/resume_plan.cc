#include "client/resume_plan.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "client/definition_log.h"
#include "job/digest_keys.h"
#include "job/resumed_graph.h"
#include "protocol/result_hash.h"

namespace handoff {

bool is_log(const JobGraph& graph, ObjectIndex object) {
  const TaskIndex producer = graph.get_producer(object);
  return object - graph.get_first_output(producer) >= graph.get_declared_output_count(producer);
}

uint64_t get_log_revision(const JobGraph& graph, const Manifest& manifest, ObjectIndex input, bool will_run) {
  const TaskIndex producer = graph.get_producer(input);
  if (!is_log(graph, input)) return 0;
  if (will_run) return UINT64_MAX;
  const auto digest = manifest.digests.find(make_log_fingerprint(graph.get_fingerprint(producer)));
  return digest == manifest.digests.end() ? 0 : digest->second.revision;
}

std::optional<uint64_t> find_required_digest(const JobGraph& graph, const Manifest& manifest, TaskIndex task) {
  const std::optional<uint64_t> key = find_digest_key(graph, task);
  if (!key) return std::nullopt;
  const auto entry = manifest.digests.find(*key);
  if (entry == manifest.digests.end()) return 0;
  return entry->second.is_nondeterministic || entry->second.is_only_checked ? 0 : entry->second.digest;
}

ResumePlan::ResumePlan(const JobGraph& graph, const Manifest& manifest, ResultInventory& inventory,
                       const ResumeOptions& options, std::vector<bool> is_selected)
    : graph_(graph),
      manifest_(manifest),
      choices_(merge_choices(options.choices, manifest.choices)),
      outside_changes_(graph, manifest, choices_, options.held_job),
      results_(graph.get_object_count()),
      check_states_(graph.get_task_count()),
      is_selected_(std::move(is_selected)),
      is_task_kept_(graph.get_task_count()) {
  is_selected_.resize(graph.get_task_count(), true);
  for (TaskIndex task = 0; task < graph.get_task_count(); ++task) {
    if (find_digest(task).value_or(DigestRecord{}).is_nondeterministic)
      nondeterministic_commands_.insert(graph.get_data().get_template(task).arguments);
  }
  find_records(inventory, options.inspects_all_results);
  if (options.reruns_checks) std::ranges::replace(check_states_, State::kCurrent, State::kUnrecorded);
  find_outside_causes();
  if (options.verifies_results) verify_results(inventory, options.reads_all_results);
  select_kept_tasks();
  if (compare_environments(options.environment)) select_kept_tasks();
  collect_outside_changes();
  if (options.held_job) compare_held_job(*options.held_job);
  find_supplied_tasks(options);
  const auto has_changed = [&](TaskIndex task) { return !is_task_kept_[task] && is_new_or_changed(task); };
  if (std::ranges::any_of(graph.get_topological_order(), has_changed) ||
      std::ranges::count(results_, State::kOtherFingerprint, &Result::state) > 0)
    definition_changes_ =
        list_definition_changes(graph, is_task_kept_, manifest, inventory.get_store().read_definitions());
}

void ResumePlan::select_kept_tasks() {
  // An outdated result makes more tasks run, which may outdate more results.
  do {
    for (const TaskIndex task : std::views::reverse(graph_.get_topological_order())) {
      is_task_kept_[task] =
          !graph_.get_settings(task).is_upload && check_states_[task] <= State::kCurrent && !find_required_output(task);
    }
  } while (mark_changed_ancestors());
}

void ResumePlan::find_records(const ResultInventory& inventory, bool inspects_all_results) {
  const std::vector<bool> is_unneeded = find_unneeded_tasks(graph_, is_selected_);
  for (const TaskIndex task : graph_.get_checks()) {
    if (is_unneeded[task]) continue;
    check_states_[task] =
        manifest_.checks.contains(graph_.get_fingerprint(task)) ? State::kCurrent : State::kUnrecorded;
  }
  for (ObjectIndex object = 0; object < results_.size(); ++object) {
    if (!graph_.is_result(object) || (is_unneeded[graph_.get_producer(object)] && !inspects_all_results)) continue;
    const std::string name = graph_.get_object_name(object);
    const auto entry = manifest_.results.find(name);
    const uint64_t fingerprint = graph_.get_fingerprint(graph_.get_producer(object));
    Result& result = results_[object];
    const ResultStamp* version = inventory.find_version(name);
    if (version == nullptr) {
      result.state = State::kMissing;
    } else if (entry == manifest_.results.end()) {
      result.state = State::kUnrecorded;
    } else if (entry->second.fingerprint == make_partial_fingerprint(fingerprint)) {
      result.state = State::kPartial;
    } else if (entry->second.fingerprint != fingerprint) {
      result.state = State::kOtherFingerprint;
    } else {
      result = {&entry->second, version->modified_at_ns, State::kCurrent};
    }
  }
}

void ResumePlan::for_each_record(State state, absl::FunctionRef<void(TaskIndex, uint64_t, State&)> function) {
  for (ObjectIndex object = 0; object < results_.size(); ++object) {
    if (Result& result = results_[object]; result.state == state)
      function(graph_.get_producer(object), result.record->job.token, result.state);
  }
  for (const TaskIndex task : graph_.get_checks()) {
    if (check_states_[task] == state)
      function(task, manifest_.checks.at(graph_.get_fingerprint(task)).token, check_states_[task]);
  }
}

void ResumePlan::find_outside_causes() {
  for_each_record(State::kCurrent, [&](TaskIndex task, uint64_t token, State& state) {
    if (outside_changes_.find_cause(task, token) != nullptr) state = State::kOutsideCause;
  });
}

// Comes last, so that only what would otherwise be kept needs a choice.
bool ResumePlan::compare_environments(const EnvironmentDigests& environment) {
  std::set<uint64_t> tokens;
  for_each_record(State::kCurrent, [&](TaskIndex, uint64_t token, State&) { tokens.insert(token); });
  for (const auto& [token, record] : manifest_.environments) {
    if (!environment.is_known() && tokens.contains(token) &&
        record.index >= manifest_.get_environment(assumed_token_).index)
      assumed_token_ = token;
  }
  outside_changes_.set_environment(assumed_token_ == 0 ? environment : get_assumed_environment());
  bool has_marked = false;
  for_each_record(State::kCurrent, [&](TaskIndex task, uint64_t token, State& state) {
    if (outside_changes_.list_changed_variables(task, token).empty() || !is_task_kept_[task]) return;
    state = State::kOtherEnvironment;
    has_marked = true;
  });
  return has_marked;
}

// The outdated results of kept tasks are not selected, so their changes do not matter.
void ResumePlan::collect_outside_changes() {
  std::set<const std::set<std::string>*> name_sets;
  for_each_record(State::kOtherEnvironment, [&](TaskIndex task, uint64_t token, State&) {
    if (!is_task_kept_[task]) name_sets.insert(&outside_changes_.list_changed_variables(task, token));
  });
  for (const std::set<std::string>* names : name_sets) changed_variables_.insert(names->begin(), names->end());
  for_each_record(State::kOutsideCause, [&](TaskIndex task, uint64_t token, State&) {
    if (!is_task_kept_[task]) outside_causes_.emplace(*outside_changes_.find_cause(task, token));
  });
}

void ResumePlan::compare_held_job(const HeldJob& held_job) {
  const uint64_t token = shorten_token(held_job.token);
  for (TaskIndex task = 0; task < graph_.get_task_count(); ++task) {
    const std::set<std::string>& names = outside_changes_.list_changed_variables(task, token);
    changed_variables_.insert(names.begin(), names.end());
    const std::string* change = is_task_kept_[task] ? nullptr : outside_changes_.find_cause(task, token);
    if (change != nullptr) outside_causes_.emplace(*change);
    if (change != nullptr || !names.empty()) outdated_held_tasks_.push_back(task);
  }
}

// Only the scheduler knows which tasks it adopts, so each one that it may adopt counts.
void ResumePlan::find_supplied_tasks(const ResumeOptions& options) {
  const bool ignores_variables = !list_chosen_variables(choices_, VariableChoice::kIgnore).empty();
  if (!ignores_variables && !graph_.has_optional_outputs()) return;
  OutsideChanges all_changes(graph_, manifest_, {}, options.held_job);
  all_changes.set_environment(assumed_token_ == 0 ? options.environment : get_assumed_environment());
  const auto add_task = [&](TaskIndex task, uint64_t token, bool has_absent_output) {
    const bool is_supplied = has_absent_output || (ignores_variables && all_changes.has_change(task, token));
    if (is_supplied) supplied_tasks_.push_back({token, graph_.get_fingerprint(task)});
    return is_supplied;
  };
  for (TaskIndex task = 0; task < graph_.get_task_count(); ++task) {
    for (const ObjectIndex object : graph_.get_outputs(task)) {
      if (!is_kept(object) || !find_remaining_consumer(object)) continue;
      const ResultRecord& record = *results_[object].record;
      if (add_task(task, record.job.token, record.content.is_absent)) break;
    }
    if (options.held_job && !is_task_kept_[task] && !graph_.get_settings(task).is_upload &&
        !std::ranges::binary_search(outdated_held_tasks_, task))
      add_task(task, shorten_token(options.held_job->token), /*has_absent_output=*/false);
  }
}

void ResumePlan::verify_results(ResultInventory& inventory, bool reads_all) {
  std::vector<ObjectIndex> candidates;
  std::vector<std::string> paths;
  for (ObjectIndex object = 0; object < results_.size(); ++object) {
    if (results_[object].state != State::kCurrent) continue;
    candidates.push_back(object);
    paths.push_back(graph_.get_object_name(object));
  }
  const std::vector<bool> is_intact = inventory.verify_results(paths, reads_all);
  for (size_t index = 0; index < candidates.size(); ++index) {
    if (!is_intact[index]) results_[candidates[index]].state = State::kModified;
  }
}

uint64_t ResumePlan::count_current_results() const {
  return std::ranges::count_if(results_, [](const Result& result) {
    return result.state == State::kCurrent && !result.record->content.is_absent;
  });
}

ObjectContent ResumePlan::get_content(ObjectIndex object) const {
  ObjectContent content = results_[object].record->content;
  content.modified_at_ns = results_[object].modified_at_ns;
  return content;
}

std::optional<DigestRecord> ResumePlan::find_digest(TaskIndex task) const {
  const std::optional<uint64_t> key = find_digest_key(graph_, task);
  if (!key) return std::nullopt;
  const auto entry = manifest_.digests.find(*key);
  return entry == manifest_.digests.end() ? DigestRecord{} : entry->second;
}

std::optional<TaskIndex> ResumePlan::find_remaining_consumer(ObjectIndex object) const {
  const auto consumers = graph_.get_consumers(object);
  const auto consumer = std::ranges::find_if(consumers, [&](TaskIndex task) { return !is_task_kept_[task]; });
  return consumer == consumers.end() ? std::nullopt : std::optional(*consumer);
}

std::optional<ObjectIndex> ResumePlan::find_required_output(TaskIndex task) const {
  const ResultRecord* previous = nullptr;
  std::optional<ObjectIndex> other_output;
  for (const ObjectIndex object : graph_.get_outputs(task)) {
    if (!is_required(object)) continue;
    const auto& [record, modified_at_ns, state] = results_[object];
    if (state > State::kCurrent) return object;
    if (state == State::kCurrent) {
      if (previous != nullptr && (previous->attempt != record->attempt ||
                                  !(previous->job.matches(record->job) || record->job.matches(previous->job)))) {
        return object;
      }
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
      // Up to release 0.4.0, the digest included the logs if a task read one.
      const bool is_deterministic =
          !graph_.has_consumed_log(task) && find_required_digest(graph_, manifest_, task) != 0 &&
          !nondeterministic_commands_.contains(graph_.get_data().get_template(task).arguments);
      revision = is_task_kept_[task] || is_deterministic ? digest->revision : UINT64_MAX;
    }
    for (const ObjectIndex object : graph_.get_outputs(task)) {
      const State state = results_[object].state;
      if (!is_task_kept_[task] && (state == State::kOtherEnvironment || state == State::kOutsideCause))
        revision = UINT64_MAX;
    }
    for (const ObjectIndex input : graph_.get_inputs(task)) {
      const TaskIndex producer = graph_.get_producer(input);
      revision = std::max(
          {revision, revisions[producer], get_log_revision(graph_, manifest_, input, !is_task_kept_[producer])});
    }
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
    if (!is_task_kept_[task]) digests[task] = graph_.get_expected_digest(task);
    if (!has_current_descendant[task] && check_states_[task] != State::kCurrent &&
        std::ranges::none_of(graph_.get_outputs(task), [&](ObjectIndex object) { return is_kept(object); })) {
      continue;
    }
    for (const ObjectIndex input : graph_.get_inputs(task)) has_current_descendant[graph_.get_producer(input)] = true;
    if (!is_task_kept_[task] && digests[task] == 0) digests[task] = find_digest(task).value_or(DigestRecord{}).digest;
  }
  return digests;
}

// The manifest has a digest for every task that a delivered result descends from.
bool ResumePlan::is_new_or_changed(TaskIndex task) const {
  return !graph_.get_settings(task).is_upload && !manifest_.digests.contains(graph_.get_fingerprint(task));
}

std::map<std::string, uint64_t> ResumePlan::count_definition_changes() const {
  std::map<std::string, uint64_t> counts;
  for (const auto& [task, changes] : definition_changes_) {
    for (const std::string& change : changes) ++counts[change];
  }
  return counts;
}

std::string ResumePlan::describe_own_changes(TaskIndex task) const {
  const auto entry = definition_changes_.find(task);
  return entry == definition_changes_.end() ? "" : fmt::to_string(fmt::join(entry->second, ", "));
}

std::string ResumePlan::describe_change(TaskIndex task) const {
  if (definition_changes_.contains(task)) return describe_own_changes(task);
  for (const ObjectIndex input : graph_.get_inputs(task)) {
    if (is_new_or_changed(graph_.get_producer(input)))
      return fmt::format("its input {} is new or changed", graph_.get_object_name(input));
  }
  return "its command, variables, files or list of inputs changed";
}

std::string ResumePlan::describe_outside_change(State state, TaskIndex task, uint64_t token) const {
  if (state == State::kOtherEnvironment) {
    return fmt::format("the workers' environment has changed in {}",
                       fmt::join(outside_changes_.list_changed_variables(task, token), ", "));
  }
  return *outside_changes_.find_cause(task, token);
}

std::string ResumePlan::explain_task(TaskIndex task) const {
  constexpr std::string_view kChangedAncestor =
      "depends on outputs that have changed, or may change when their task runs again";
  const std::string changes = describe_own_changes(task);
  if (check_states_[task] == State::kUnrecorded) {
    return "it has no results, and has not succeeded with this command and these inputs" +
           (changes.empty() ? "" : ": " + changes);
  }
  if (check_states_[task] == State::kChangedAncestor) return fmt::format("its success {}", kChangedAncestor);
  if (check_states_[task] > State::kCurrent)
    return describe_outside_change(check_states_[task], task, manifest_.checks.at(graph_.get_fingerprint(task)).token);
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
    case State::kOutsideCause:
      return fmt::format("result {} is outdated: {}", name,
                         describe_outside_change(results_[object].state, task, results_[object].record->job.token));
    case State::kModified:
      if (results_[object].record->content.is_absent)
        return fmt::format("result {} was absent, and its path has been filled since", name);
      return fmt::format("result {} was modified after its delivery", name);
    case State::kChangedAncestor:
      return fmt::format("result {} {}", name, kChangedAncestor);
    case State::kNone:
      break;
  }
  return fmt::format("{}{} needs its output {}, which is not a result",
                     !changes.empty()          ? changes + ", and "
                     : is_new_or_changed(task) ? "it is new or changed, and "
                                               : "",
                     graph_.get_task_name(find_remaining_consumer(object).value()), name);
}

}  // namespace handoff
