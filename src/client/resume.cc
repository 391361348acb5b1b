#include "client/resume.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <vector>

#include "client/complete_results.h"
#include "client/definition_log.h"
#include "client/external_checks.h"
#include "client/external_fingerprints.h"
#include "client/import_check.h"
#include "client/input_layouts.h"
#include "client/metadata_calls.h"
#include "client/result_directory.h"
#include "client/result_times.h"
#include "client/unselected_results.h"
#include "job/digest_keys.h"
#include "job/names.h"
#include "job/outside_state.h"
#include "job/resumed_graph.h"
#include "protocol/result_hash.h"

namespace handoff {
namespace {

// Returns the recorded paths that are not among `result_paths`, sorted.
std::vector<std::string> list_other_paths(const std::vector<std::string>& result_paths, const Manifest& manifest) {
  const absl::flat_hash_set<std::string_view> path_set(result_paths.begin(), result_paths.end());
  std::vector<std::string> paths;
  for (const auto& [path, record] : manifest.results) {
    if (!path_set.contains(path)) paths.push_back(path);
  }
  std::ranges::sort(paths);
  return paths;
}

// Returns the complete graph of `job`, whose results are the selected ones and the kept ones that `plan` uploads.
absl::StatusOr<std::shared_ptr<const JobGraph>> select_results(const CompiledJob& job, const ResumePlan& plan) {
  if (job.complete_graph == nullptr) return job.graph;
  std::vector<bool> is_result(job.graph->get_object_count());
  for (ObjectIndex object = 0; object < is_result.size(); ++object)
    is_result[object] = job.graph->is_result(object) || (plan.is_kept(object) && plan.is_required(object));
  return replace_results(*job.complete_graph, is_result);
}

std::vector<uint32_t> list_kept_ancestors(const JobGraph& graph, const ResumePlan& plan) {
  std::vector<bool> has_result(graph.get_task_count());
  for (ObjectIndex object = 0; object < graph.get_object_count(); ++object) {
    if (plan.is_intact(object)) has_result[graph.get_producer(object)] = true;
  }
  const std::vector<bool> is_unrelated = find_unneeded_tasks(graph, std::move(has_result));
  std::vector<uint32_t> fingerprints;
  for (TaskIndex task = 0; task < graph.get_task_count(); ++task) {
    if (is_unrelated[task]) continue;
    const uint64_t fingerprint = graph.get_fingerprint(task);
    fingerprints.push_back(static_cast<uint32_t>(fingerprint));
    if (graph.has_optional_outputs(task))
      fingerprints.push_back(static_cast<uint32_t>(make_presence_fingerprint(fingerprint)));
    if (graph.has_consumed_log(task)) fingerprints.push_back(static_cast<uint32_t>(make_log_fingerprint(fingerprint)));
  }
  return fingerprints;
}

// The intact results of the tasks that run count as kept. The job delivers one again only if it cannot adopt those
// bytes.
absl::Status plan_takeover(const HeldJob& held_job, const JobGraph& graph, const ResumePlan& plan,
                           const Manifest& manifest, ResumedJob& resumed) {
  HeldJobTakeover takeover{held_job.token, plan.get_outdated_held_tasks()};
  if (!resumed.supplied_tasks.empty()) {
    resumed.held_environment_line =
        format_environment_line(shorten_token(held_job.token), held_job.environment.format_text());
  }
  for (ObjectIndex object = 0; object < graph.get_object_count(); ++object) {
    if (!resumed.job.graph->is_result(object) || !plan.is_intact(object)) continue;
    takeover.delivered_results[object] = plan.get_content(object);
    resumed.kept_results.push_back(graph.get_object_name(object));
    resumed.kept_indexes.push_back(manifest.results.at(resumed.kept_results.back()).index);
  }
  // The scheduler does not compare the bytes of an equivalent result. One that another job has delivered since the hold
  // may derive from other inputs than the one that the held job's tasks have read.
  const uint64_t token = shorten_token(held_job.token);
  for (ObjectIndex object = 0; object < graph.get_object_count(); ++object) {
    if (!plan.is_kept(object) || graph.get_settings(graph.get_producer(object)).rerun != RerunMode::kEquivalent)
      continue;
    const ResultRecord& record = manifest.results.at(graph.get_object_name(object));
    if (record.job.token != token && !manifest.is_kept(token, record))
      std::ranges::copy(graph.get_consumers(object), std::back_inserter(takeover.outdated_tasks));
  }
  std::ranges::copy(list_changed_held_imports(graph, manifest, token), std::back_inserter(takeover.outdated_tasks));
  std::ranges::sort(takeover.outdated_tasks);
  takeover.outdated_tasks.erase(std::ranges::unique(takeover.outdated_tasks).begin(), takeover.outdated_tasks.end());
  HANDOFF_ASSIGN_OR_RETURN(resumed.job.graph, add_takeover(*resumed.job.graph, std::move(takeover)));
  return absl::OkStatus();
}

}  // namespace

absl::Status check_results_absent(const JobGraph& graph, ResultStore& store) {
  const std::vector<std::string> paths = list_results(graph);
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::optional<ResultStamp>> versions, store.read_versions(paths));
  const std::filesystem::path directory = store.get_directory();
  std::vector<uint8_t> exists(paths.size());
  run_in_parallel(paths.size(), count_metadata_threads(paths.size()), [&](size_t index) {
    // A dangling symbolic link has no version.
    exists[index] = versions[index] || (!directory.empty() && has_entry(directory / paths[index]));
  });
  for (size_t index = 0; index < paths.size(); ++index) {
    if (!exists[index]) continue;
    return absl::AlreadyExistsError(
        fmt::format("result {} already exists; pass --resume to keep current results and replace outdated ones, or "
                    "choose another --results directory",
                    store.locate_result(paths[index])));
  }
  return absl::OkStatus();
}

absl::StatusOr<ResumedJob> plan_resume(CompiledJob job, ResultStore& store, Manifest* manifest,
                                       const ResumeOptions& options) {
  const std::filesystem::path results_directory = store.get_directory();
  HANDOFF_RETURN_IF_ERROR(store.update_manifest(manifest));
  HANDOFF_ASSIGN_OR_RETURN(ResolvedDeclarations declarations,
                           resolve_fingerprints(*manifest, options.held_job, options.entry_choices, &job));
  const JobGraph& graph = job.complete_graph ? *job.complete_graph : *job.graph;
  std::vector<std::string> paths = list_results(graph);
  std::vector<std::string> other_paths = list_other_paths(paths, *manifest);
  paths.insert(paths.end(), other_paths.begin(), other_paths.end());
  HANDOFF_ASSIGN_OR_RETURN(ResultInventory inventory, ResultInventory::load(store, *manifest, std::move(paths)));
  std::erase_if(other_paths, [&](const std::string& path) {
    return inventory.find_version(path) == nullptr || inventory.is_absent(path);
  });
  const ResumePlan plan(graph, *manifest, inventory, options, job.is_selected);
  HANDOFF_RETURN_IF_ERROR(inventory.get_status());
  ResumedJob resumed{.job = job,
                     .unrelated_results = std::move(other_paths),
                     .current_result_count = plan.count_current_results(),
                     .manifest_bytes = manifest->parsed_bytes,
                     .choices = plan.get_choices(),
                     .changed_variables = plan.get_changed_variables(),
                     .outside_causes = plan.get_outside_causes(),
                     .supplied_tasks = plan.get_supplied_tasks(),
                     .definition_change_counts = plan.count_definition_changes(),
                     .version_lines = inventory.format_version_lines()};
  resumed.declarations = std::move(declarations);
  if (options.verifies_results) {
    const ImportReads reads = options.reads_all_results ? ImportReads::kAll : ImportReads::kChanged;
    HANDOFF_ASSIGN_OR_RETURN(const std::string import_line, check_imported_files(graph, *manifest, reads));
    resumed.version_lines += import_line;
  }
  std::map<ObjectIndex, ObjectContent> supplied_contents;
  for (TaskIndex task = 0; task < graph.get_task_count(); ++task) {
    if (graph.get_settings(task).is_upload) continue;
    const bool is_kept = plan.get_kept_tasks()[task];
    ++(is_kept ? resumed.kept_task_count : resumed.remaining_task_count);
    if (!is_kept && options.explains_tasks) resumed.explanations.emplace_back(task, plan.explain_task(task));
    for (const ObjectIndex object : graph.get_outputs(task)) {
      if (!plan.is_kept(object)) continue;
      supplied_contents[object] = plan.get_content(object);
      if (!plan.is_required(object)) continue;
      resumed.kept_results.push_back(graph.get_object_name(object));
      resumed.kept_indexes.push_back(manifest->results.at(resumed.kept_results.back()).index);
    }
  }
  resumed.kept_ancestors = list_kept_ancestors(graph, plan);
  if (resumed.kept_task_count > 0) resumed.assumed_environment = plan.get_assumed_environment();
  std::vector<uint64_t> expected_digests = plan.list_expected_digests();
  if (job.complete_graph != nullptr) {
    HANDOFF_RETURN_IF_ERROR(protect_unselected_results(graph, *manifest, inventory, options, job.is_selected,
                                                       plan.get_kept_tasks(), &expected_digests));
  }
  ResultTimes times = plan_result_times(graph, plan, results_directory, &supplied_contents);
  resumed.raised_times_ns = std::move(times.raised_times_ns);
  HANDOFF_ASSIGN_OR_RETURN(std::shared_ptr<const JobGraph> selected, select_results(job, plan));
  HANDOFF_ASSIGN_OR_RETURN(selected, protect_complete_results(std::move(selected), plan));
  HANDOFF_ASSIGN_OR_RETURN(resumed.job.graph,
                           make_resumed_graph(*selected, plan.get_kept_tasks(), supplied_contents,
                                              std::move(expected_digests), std::move(times.limits_ns)));
  if (!results_directory.empty())
    add_kept_result_paths(*resumed.job.graph, results_directory, &resumed.job.upload_paths);
  if (options.held_job) HANDOFF_RETURN_IF_ERROR(plan_takeover(*options.held_job, graph, plan, *manifest, resumed));
  return resumed;
}

absl::Status record_kept_results(const ResumedJob& resumed, ResultStore& store, Manifest* manifest) {
  if (!resumed.version_lines.empty())
    HANDOFF_RETURN_IF_ERROR(store.append_lines(manifest, [&] { return resumed.version_lines; }));
  if (store.get_directory().empty() || resumed.raised_times_ns.empty()) return absl::OkStatus();
  return store.append_lines(
      manifest, [&] { return set_result_times(store.get_directory(), *manifest, resumed.raised_times_ns); });
}

absl::StatusOr<std::set<std::string>> list_arrays_with_changed_ancestors(const JobGraph& graph,
                                                                         const Manifest& manifest, ResultStore& store) {
  HANDOFF_ASSIGN_OR_RETURN(const ResultInventory inventory,
                           ResultInventory::load(store, manifest, list_results(graph)));
  std::set<std::string> names;
  std::vector<uint64_t> revisions(graph.get_task_count());
  for (const TaskIndex task : graph.get_topological_order()) {
    const TaskSettings& settings = graph.get_settings(task);
    const std::optional<uint64_t> key = find_digest_key(graph, task);
    if (const auto digest = key ? manifest.digests.find(*key) : manifest.digests.end();
        digest != manifest.digests.end())
      revisions[task] = digest->second.revision;
    for (const ObjectIndex input : graph.get_inputs(task)) {
      const TaskIndex producer = graph.get_producer(input);
      revisions[task] = std::max(
          {revisions[task], revisions[producer], get_log_revision(graph, manifest, input, /*will_run=*/false)});
    }
    for (const ObjectIndex object : graph.get_outputs(task)) {
      if (!graph.is_result(object)) continue;
      const auto record = manifest.results.find(graph.get_object_name(object));
      if (record != manifest.results.end() && record->second.revision < revisions[task] &&
          inventory.find_version(record->first) != nullptr)
        names.insert(graph.get_array(settings.array).name);
    }
  }
  return names;
}

absl::Status check_variables_chosen(const ResumedJob& resumed) {
  std::set<std::string> names = resumed.changed_variables;
  std::erase_if(names,
                [&](const auto& name) { return find_variable_choice(resumed.choices, name) != VariableChoice::kNone; });
  if (names.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "results are outdated only because the workers' environment has changed in {}. Pass --ignore-env NAMES to keep "
      "them if no task depends on those variables, or --rerun-env NAMES to recompute them. The results directory "
      "remembers each name{}",
      fmt::join(names, ","),
      names.contains(std::string(kIndexVariable))
          ? ". HANDOFF_TASK_INDEX has changed for the tasks that have another position in their array"
          : ""));
}

absl::Status check_live_job_current(const CompiledJob& job, const Manifest& manifest, const ResumeOptions& options) {
  const JobGraph& graph = job.complete_graph ? *job.complete_graph : *job.graph;
  OutsideChanges changes(graph, manifest, merge_choices(options.choices, manifest.choices), options.held_job);
  changes.set_environment(options.environment);
  const HeldJob& live_job = options.held_job.value();
  const auto check_task = [&](TaskIndex task, uint64_t token) {
    if (!changes.has_change(task, token)) return absl::OkStatus();
    const std::string names = fmt::to_string(fmt::join(changes.list_changed_variables(task, token), ","));
    const std::string cause = "the workers' environment has changed in " + names;
    if (const std::string* other_cause = changes.find_cause(task, token))
      return describe_outdated_job(live_job.id, *other_cause);
    return describe_outdated_job(live_job.id, cause, ". To keep them, pass --ignore-env " + names);
  };
  const uint64_t token = shorten_token(live_job.token);
  for (TaskIndex task = 0; task < graph.get_task_count(); ++task) {
    if (!job.graph->get_settings(task).is_upload) HANDOFF_RETURN_IF_ERROR(check_task(task, token));
  }
  for (ObjectIndex object = 0; object < graph.get_object_count(); ++object) {
    if (!graph.is_result(object)) continue;
    const auto record = manifest.results.find(graph.get_object_name(object));
    if (record != manifest.results.end() && manifest.is_kept(token, record->second))
      HANDOFF_RETURN_IF_ERROR(check_task(graph.get_producer(object), record->second.job.token));
  }
  return absl::OkStatus();
}

absl::Status record_submit(const ResumedJob& resumed, uint64_t token, ResultStore& store, Manifest* manifest) {
  // This covers --only without --resume, which also reads the results of earlier jobs.
  HANDOFF_RETURN_IF_ERROR(check_external_table(resumed.job, !resumed.kept_results.empty(), [](std::string_view) {}));
  HANDOFF_RETURN_IF_ERROR(check_entries_chosen(resumed.declarations.undecided_entries));
  HANDOFF_RETURN_IF_ERROR(
      store.append_definitions(format_definitions(*resumed.job.graph, !resumed.declarations.lines.empty())));
  HANDOFF_ASSIGN_OR_RETURN(std::string import_line,
                           check_imported_files(*resumed.job.graph, *manifest, ImportReads::kNone));
  import_line += format_submitted_imports_line(*resumed.job.graph, *manifest, token);
  const uint64_t planned_revision = manifest->revision;
  const int64_t now_ns = std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
  const pb::OutsideState state = list_outside_state(resumed.job.graph->get_data());
  return store.append_lines(manifest, [&] {
    std::string lines = format_choice_lines(resumed.choices, *manifest) + resumed.declarations.lines + import_line +
                        format_layout_lines(resumed.job, *manifest) +
                        manifest->outside.format_submit_lines(token, now_ns, state) + resumed.held_environment_line +
                        format_supplied_lines(token, resumed.supplied_tasks);
    if (!resumed.kept_indexes.empty()) {
      lines += format_kept_line(token, resumed.kept_indexes) + format_planned_line(token, planned_revision);
      if (resumed.remaining_task_count > 0) lines += format_ancestors_line(token, resumed.kept_ancestors);
    }
    return lines;
  });
}

absl::Status claim_results(const ResumedJob& resumed, JobKey job, const std::filesystem::path& results_directory) {
  HANDOFF_RETURN_IF_ERROR(ResultDirectory::allow_overwrite(results_directory, job));
  Manifest later_lines{.parsed_bytes = resumed.manifest_bytes};
  HANDOFF_RETURN_IF_ERROR(update_manifest(results_directory, &later_lines));
  for (const std::string& path : resumed.kept_results) {
    const auto record = later_lines.results.find(path);
    if (record == later_lines.results.end()) continue;
    return absl::AbortedError(fmt::format("job {} replaced {} while --resume was checking it; run the command again",
                                          record->second.job.job, (results_directory / path).string()));
  }
  return absl::OkStatus();
}

}  // namespace handoff
