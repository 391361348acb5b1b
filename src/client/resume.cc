#include "client/resume.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <ranges>
#include <vector>

#include "client/result_directory.h"
#include "job/local_files.h"
#include "job/resumed_graph.h"

namespace handoff {
namespace {

// Returns nothing for a task whose outputs may differ between runs without affecting its descendants.
std::optional<DigestRecord> find_digest(const JobGraph& graph, const Manifest& manifest, TaskIndex task) {
  const TaskSettings& settings = graph.get_settings(task);
  if (settings.is_upload || settings.rerun == RerunMode::kEquivalent) return std::nullopt;
  const auto entry = manifest.digests.find(graph.get_fingerprint(task));
  return entry == manifest.digests.end() ? DigestRecord{} : entry->second;
}

// Clears each record that is older than a change of the outputs of its producer or of an ancestor. A change is expected
// from every task that runs and is not known to be deterministic. Returns whether it cleared any.
bool clear_outdated_records(const JobGraph& graph, const Manifest& manifest, const std::vector<bool>& is_skipped,
                            std::vector<const ResultRecord*>& records) {
  bool has_cleared = false;
  std::vector<uint64_t> revisions(graph.get_task_count());
  for (const TaskIndex task : graph.get_topological_order()) {
    uint64_t& revision = revisions[task];
    if (const std::optional<DigestRecord> digest = find_digest(graph, manifest, task)) {
      const bool is_deterministic = digest->digest != 0 && digest->revision == 0;
      revision = is_skipped[task] || is_deterministic ? digest->revision : UINT64_MAX;
    }
    for (const ObjectIndex input : graph.get_inputs(task))
      revision = std::max(revision, revisions[graph.get_producer(input)]);
    for (const ObjectIndex object : graph.get_outputs(task)) {
      if (records[object] == nullptr || records[object]->revision >= revision) continue;
      records[object] = nullptr;
      has_cleared = true;
    }
  }
  return has_cleared;
}

// Returns for each task the digest that it must reproduce, or 0 unless it runs and a kept result descends from it.
std::vector<uint64_t> list_expected_digests(const JobGraph& graph, const Manifest& manifest,
                                            const std::vector<bool>& is_skipped,
                                            const std::vector<const ResultRecord*>& records) {
  std::vector<uint64_t> digests(graph.get_task_count());
  std::vector<bool> leads_to_kept_result(graph.get_task_count());
  for (const TaskIndex task : std::views::reverse(graph.get_topological_order())) {
    const auto is_kept = [&](ObjectIndex object) { return is_skipped[task] && records[object] != nullptr; };
    if (!leads_to_kept_result[task] && std::ranges::none_of(graph.get_outputs(task), is_kept)) continue;
    for (const ObjectIndex input : graph.get_inputs(task)) leads_to_kept_result[graph.get_producer(input)] = true;
    if (!is_skipped[task]) digests[task] = find_digest(graph, manifest, task).value_or(DigestRecord{}).digest;
  }
  return digests;
}

// Returns for each object its record, or null unless it is a current result.
std::vector<const ResultRecord*> find_current_results(const JobGraph& graph, const Manifest& manifest,
                                                      const std::filesystem::path& results_directory) {
  std::vector<const ResultRecord*> records(graph.get_object_count());
  std::vector<ObjectIndex> candidates;
  std::vector<std::string> paths;
  for (ObjectIndex object = 0; object < records.size(); ++object) {
    if (!graph.is_result(object)) continue;
    const auto entry = manifest.results.find(graph.get_object_name(object));
    if (entry == manifest.results.end()) continue;
    const auto& [path, record] = *entry;
    if (record.fingerprint != graph.get_fingerprint(graph.get_producer(object))) continue;
    if (!check_upload(results_directory / path).ok()) continue;
    records[object] = &record;
    candidates.push_back(object);
    paths.push_back(results_directory / path);
  }
  const std::vector<absl::StatusOr<ObjectContent>> contents = hash_uploads(paths);
  for (size_t index = 0; index < candidates.size(); ++index) {
    const ResultRecord*& record = records[candidates[index]];
    if (!contents[index].ok() || *contents[index] != record->content) record = nullptr;
  }
  return records;
}

bool has_remaining_consumer(const JobGraph& graph, ObjectIndex object, const std::vector<bool>& is_skipped) {
  return std::ranges::any_of(graph.get_consumers(object), [&](TaskIndex consumer) { return !is_skipped[consumer]; });
}

// Requires that `is_skipped` is final for the consumers of `task`.
bool can_skip_task(const JobGraph& graph, TaskIndex task, const std::vector<const ResultRecord*>& records,
                   const std::vector<bool>& is_skipped) {
  const ResultRecord* previous = nullptr;
  for (const ObjectIndex object : graph.get_outputs(task)) {
    if (const ResultRecord* record = records[object]) {
      if (previous != nullptr && (previous->job != record->job || previous->attempt != record->attempt)) return false;
      previous = record;
    } else if (graph.is_result(object) || has_remaining_consumer(graph, object, is_skipped)) {
      return false;
    }
  }
  return true;
}

std::vector<std::string> list_unrelated_results(const JobGraph& graph, const Manifest& manifest,
                                                const std::filesystem::path& results_directory) {
  absl::flat_hash_set<std::string> result_names;
  for (ObjectIndex object = 0; object < graph.get_object_count(); ++object) {
    if (graph.is_result(object)) result_names.insert(graph.get_object_name(object));
  }
  std::vector<std::string> paths;
  for (const auto& [path, record] : manifest.results) {
    if (!result_names.contains(path) && has_entry(results_directory / path)) paths.push_back(path);
  }
  std::ranges::sort(paths);
  return paths;
}

std::vector<TaskIndex> list_unneeded_tasks(const JobGraph& graph) {
  std::vector<TaskIndex> tasks;
  std::vector<bool> is_needed(graph.get_task_count());
  const auto is_result = [&](ObjectIndex object) { return graph.is_result(object); };
  for (const TaskIndex task : std::views::reverse(graph.get_topological_order())) {
    if (is_needed[task] || std::ranges::any_of(graph.get_outputs(task), is_result)) {
      for (const ObjectIndex input : graph.get_inputs(task)) is_needed[graph.get_producer(input)] = true;
    } else if (!graph.get_settings(task).is_upload) {
      tasks.push_back(task);
    }
  }
  return tasks;
}

}  // namespace

absl::Status check_results_absent(const JobGraph& graph, const std::filesystem::path& results_directory) {
  if (!has_entry(results_directory)) return absl::OkStatus();
  for (ObjectIndex object = 0; object < graph.get_object_count(); ++object) {
    if (!graph.is_result(object)) continue;
    if (const std::filesystem::path path = results_directory / graph.get_object_name(object); has_entry(path)) {
      return absl::AlreadyExistsError(
          fmt::format("result {} already exists; pass --resume to keep current results and replace outdated ones, or "
                      "choose another --results directory",
                      path.string()));
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<ResumedJob> plan_resume(const CompiledJob& job, const std::filesystem::path& results_directory) {
  const JobGraph& graph = *job.graph;
  HANDOFF_ASSIGN_OR_RETURN(const Manifest manifest, load_manifest(results_directory));
  std::vector<const ResultRecord*> records = find_current_results(graph, manifest, results_directory);

  ResumedJob resumed{.job = job,
                     .unrelated_results = list_unrelated_results(graph, manifest, results_directory),
                     .unneeded_tasks = list_unneeded_tasks(graph),
                     .manifest_bytes = manifest.parsed_bytes};
  std::vector<bool> is_skipped(graph.get_task_count());
  // A cleared record makes more tasks run, which may outdate more records.
  do {
    for (const TaskIndex task : std::views::reverse(graph.get_topological_order())) {
      is_skipped[task] = !graph.get_settings(task).is_upload && can_skip_task(graph, task, records, is_skipped);
    }
  } while (clear_outdated_records(graph, manifest, is_skipped, records));

  std::map<ObjectIndex, ObjectContent> supplied_contents;
  for (TaskIndex task = 0; task < graph.get_task_count(); ++task) {
    if (graph.get_settings(task).is_upload) continue;
    ++(is_skipped[task] ? resumed.skipped_task_count : resumed.remaining_task_count);
    if (!is_skipped[task]) continue;
    for (const ObjectIndex object : graph.get_outputs(task)) {
      if (records[object] == nullptr) continue;
      supplied_contents[object] = records[object]->content;
      if (has_remaining_consumer(graph, object, is_skipped))
        resumed.supplied_bytes += records[object]->content.size_bytes;
      resumed.job.upload_paths[object] =
          results_directory / resumed.kept_results.emplace_back(graph.get_object_name(object));
    }
  }
  HANDOFF_ASSIGN_OR_RETURN(resumed.job.graph,
                           make_resumed_graph(graph, is_skipped, supplied_contents,
                                              list_expected_digests(graph, manifest, is_skipped, records)));
  return resumed;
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
