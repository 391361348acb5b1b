#include "client/resume.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <vector>

#include "client/manifest.h"
#include "client/result_directory.h"
#include "job/local_files.h"
#include "job/resumed_graph.h"

namespace handoff {
namespace {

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

// Requires that `is_skipped` is final for the consumers of `task`.
bool can_skip_task(const JobGraph& graph, TaskIndex task, const std::vector<const ResultRecord*>& records,
                   const std::vector<bool>& is_skipped) {
  const ResultRecord* previous = nullptr;
  for (const ObjectIndex object : graph.get_outputs(task)) {
    if (const ResultRecord* record = records[object]) {
      if (previous != nullptr && (previous->job != record->job || previous->attempt != record->attempt)) return false;
      previous = record;
    } else if (graph.is_result(object) ||
               !std::ranges::all_of(graph.get_consumers(object), [&](TaskIndex other) { return is_skipped[other]; })) {
      return false;
    }
  }
  return true;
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
  const std::vector<const ResultRecord*> records = find_current_results(graph, manifest, results_directory);

  ResumedJob resumed{.job = job};
  std::vector<bool> is_skipped(graph.get_task_count());
  std::map<ObjectIndex, ObjectContent> supplied_contents;
  for (const TaskIndex task : std::views::reverse(graph.get_topological_order())) {
    if (graph.get_settings(task).is_upload) continue;
    is_skipped[task] = can_skip_task(graph, task, records, is_skipped);
    ++(is_skipped[task] ? resumed.skipped_task_count : resumed.remaining_task_count);
    if (!is_skipped[task]) continue;
    for (const ObjectIndex object : graph.get_outputs(task)) {
      if (records[object] == nullptr) continue;
      ++resumed.current_result_count;
      supplied_contents[object] = records[object]->content;
      resumed.job.upload_paths[object] = results_directory / graph.get_object_name(object);
    }
  }
  HANDOFF_ASSIGN_OR_RETURN(resumed.job.graph, make_resumed_graph(graph, is_skipped, supplied_contents));
  return resumed;
}

}  // namespace handoff
