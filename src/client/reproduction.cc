#include "client/reproduction.h"

#include <ranges>

#include "base/file.h"
#include "client/external_fingerprints.h"
#include "client/resume_plan.h"
#include "job/digest_keys.h"
#include "job/failure_keys.h"
#include "job/resumed_graph.h"
#include "protocol/result_hash.h"

namespace handoff {
namespace {

constexpr char kSuppliedHashName[] = ".supplied";

using Contents = std::map<ObjectIndex, ObjectContent>;

// Reads only the results of the tasks in `is_target` and of their ancestors.
absl::StatusOr<Contents> find_current_results(const JobGraph& graph, const std::vector<bool>& is_target,
                                              const std::filesystem::path& results_directory,
                                              const Manifest& manifest) {
  Contents contents;
  if (results_directory.empty()) return contents;
  HANDOFF_ASSIGN_OR_RETURN(const auto ancestors, make_resumed_graph(graph, find_unneeded_tasks(graph, is_target), {}));
  DirectoryStore store(results_directory);
  HANDOFF_ASSIGN_OR_RETURN(ResultInventory inventory, ResultInventory::load(store, manifest, list_results(*ancestors)));
  const ResumePlan plan(*ancestors, manifest, inventory, {.choices = {{"*", VariableChoice::kIgnore}}});
  for (ObjectIndex object = 0; object < graph.get_object_count(); ++object) {
    if (plan.is_kept(object)) contents[object] = plan.get_content(object);
  }
  return contents;
}

// Removes from `contents` what descends from a task that `is_target` needs and for which `may_vary` holds, or
// from a log of any task that it needs.
void remove_varying_results(const JobGraph& graph, const std::vector<bool>& is_target,
                            absl::FunctionRef<bool(TaskIndex)> may_vary, Contents* contents) {
  for (size_t previous_count = 0; std::exchange(previous_count, contents->size()) != contents->size();) {
    const std::vector<bool> is_unneeded = find_unneeded_tasks(graph, is_target, *contents);
    std::vector<bool> may_change(graph.get_task_count());
    for (const TaskIndex task : graph.get_topological_order()) {
      may_change[task] =
          (!is_unneeded[task] && may_vary(task)) || std::ranges::any_of(graph.get_inputs(task), [&](ObjectIndex input) {
            const TaskIndex producer = graph.get_producer(input);
            return may_change[producer] || (!is_unneeded[producer] && is_log(graph, input));
          });
    }
    std::erase_if(*contents, [&](const auto& entry) { return may_change[graph.get_producer(entry.first)]; });
  }
}

// Returns the digest of each task that runs and that a kept ancestor of `target` descends from.
std::vector<uint64_t> list_expected_digests(const JobGraph& graph, const Manifest& manifest, TaskIndex target,
                                            const std::vector<bool>& is_kept) {
  std::vector<uint64_t> digests(graph.get_task_count());
  std::vector<bool> leads_to_used_result(graph.get_task_count());
  for (const TaskIndex task : std::views::reverse(graph.get_topological_order())) {
    if (is_kept[task] && task != target && !leads_to_used_result[task]) continue;
    for (const ObjectIndex input : graph.get_inputs(task)) {
      const TaskIndex producer = graph.get_producer(input);
      if (leads_to_used_result[task] || is_kept[producer]) leads_to_used_result[producer] = true;
    }
    if (leads_to_used_result[task] && !is_kept[task])
      digests[task] = find_required_digest(graph, manifest, task).value_or(0);
  }
  return digests;
}

// Returns a text that identifies the content of the results that `graph` is supplied with.
std::string hash_supplied_results(const JobGraph& graph) {
  uint64_t hash = 0;
  for (const UploadRecord& upload : graph.get_uploads()) {
    const TaskIndex producer = graph.get_producer(upload.object);
    if (graph.get_settings(producer).is_kept) hash += hash_result(graph.get_fingerprint(producer), upload.checksum);
  }
  return std::to_string(hash);
}

}  // namespace

absl::StatusOr<Reproduction> plan_reproduction(CompiledJob job, TaskIndex task,
                                               const std::filesystem::path& results_directory,
                                               const std::filesystem::path& download_directory) {
  Manifest manifest;
  if (!results_directory.empty()) HANDOFF_RETURN_IF_ERROR(update_manifest(results_directory, &manifest));
  HANDOFF_RETURN_IF_ERROR(resolve_fingerprints(manifest, std::nullopt, /*choices=*/{}, &job).status());
  const JobGraph& graph = *job.graph;
  std::vector<bool> is_target(graph.get_task_count());
  is_target[task] = true;
  HANDOFF_ASSIGN_OR_RETURN(const Manifest downloads, load_manifest(download_directory));
  HANDOFF_ASSIGN_OR_RETURN(Contents contents, find_current_results(graph, is_target, results_directory, manifest));
  const auto may_vary = [&](TaskIndex other) {
    const std::optional<uint64_t> digest = find_required_digest(graph, manifest, other);
    const auto recomputed = downloads.digests.find(find_digest_key(graph, other).value_or(0));
    return digest && (*digest == 0 || (recomputed != downloads.digests.end() && recomputed->second.digest != *digest));
  };
  remove_varying_results(graph, is_target, may_vary, &contents);
  std::vector<bool> is_kept = find_unneeded_tasks(graph, is_target, contents);
  is_kept[task] = true;
  const auto is_run = [&](TaskIndex other) { return !is_kept[other] && !graph.get_settings(other).is_upload; };
  std::vector<bool> is_result(graph.get_object_count());
  for (const ObjectIndex input : graph.get_inputs(task)) is_result[input] = is_run(graph.get_producer(input));

  Reproduction reproduction{.job = job};
  reproduction.job.external_suggestion.clear();  // The job that recomputes the inputs must be able to resume.
  reproduction.task_count = std::ranges::count_if(graph.get_topological_order(), is_run);
  HANDOFF_ASSIGN_OR_RETURN(const auto selected, replace_results(graph, is_result));
  HANDOFF_ASSIGN_OR_RETURN(
      const auto resumed,
      make_resumed_graph(*selected, is_kept, contents, list_expected_digests(graph, manifest, task, is_kept)));
  // The failure of one optional input must not stop the others, and nothing could take a held job over.
  HANDOFF_ASSIGN_OR_RETURN(reproduction.job.graph, remove_failure_keys(*resumed));
  add_kept_result_paths(*reproduction.job.graph, results_directory, &reproduction.job.upload_paths);
  for (const ObjectIndex input : graph.get_inputs(task)) {
    if (is_result[input]) continue;
    if (contents.contains(input) && contents.at(input).is_absent) {
      reproduction.absent_inputs.insert(input);
    } else {
      reproduction.job.upload_paths.try_emplace(input, results_directory / graph.get_object_name(input));
    }
  }
  return reproduction;
}

absl::Status prepare_download_directory(const Reproduction& reproduction, const std::filesystem::path& directory) {
  const JobGraph& graph = *reproduction.job.graph;
  HANDOFF_RETURN_IF_ERROR(make_directories(directory));
  const std::string supplied_hash = hash_supplied_results(graph);
  const bool has_same_supply = read_file(directory / kSuppliedHashName).value_or("") == supplied_hash;
  HANDOFF_ASSIGN_OR_RETURN(const Manifest manifest, load_manifest(directory));
  HANDOFF_ASSIGN_OR_RETURN(
      const Contents contents,
      find_current_results(graph, std::vector<bool>(graph.get_task_count(), true), directory, manifest));
  std::string lines;
  for (ObjectIndex object = 0; object < graph.get_object_count(); ++object) {
    if (!graph.is_result(object) || (has_same_supply && contents.contains(object))) continue;
    const std::string path = graph.get_object_name(object);
    HANDOFF_RETURN_IF_ERROR(remove_recursively(directory / path));
    // An absent result has no file to remove, so it gets the record of a file, which is then missing.
    if (const auto record = manifest.results.find(path);
        record != manifest.results.end() && record->second.content.is_absent)
      lines += format_result_line(path, {.job = record->second.job});
  }
  if (!lines.empty()) HANDOFF_RETURN_IF_ERROR(append_to_manifest(directory, lines));
  return write_file(directory / kSuppliedHashName, supplied_hash);
}

absl::StatusOr<std::set<ObjectIndex>> list_absent_inputs(const Reproduction& reproduction,
                                                         const std::filesystem::path& download_directory) {
  const JobGraph& graph = *reproduction.job.graph;
  std::set<ObjectIndex> inputs = reproduction.absent_inputs;
  HANDOFF_ASSIGN_OR_RETURN(const Manifest manifest, load_manifest(download_directory));
  for (ObjectIndex object = 0; object < graph.get_object_count(); ++object) {
    const auto record =
        graph.is_result(object) ? manifest.results.find(graph.get_object_name(object)) : manifest.results.end();
    if (record != manifest.results.end() && record->second.content.is_absent) inputs.insert(object);
  }
  return inputs;
}

}  // namespace handoff
