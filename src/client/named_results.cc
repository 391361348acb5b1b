#include "client/named_results.h"

#include <fmt/format.h>

#include "client/path_index.h"
#include "client/result_locations.h"
#include "job/local_files.h"
#include "job/path_probe.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

// Returns for each of `paths` the index of the one of `result_paths` that it is or lies in. Neither need exist.
absl::StatusOr<std::vector<std::optional<size_t>>> find_containing_results(const fs::path& results_directory,
                                                                           const std::vector<std::string>& result_paths,
                                                                           const std::vector<std::string>& paths) {
  HANDOFF_ASSIGN_OR_RETURN(const ResultLocations locations, locate_results(results_directory, result_paths));
  absl::flat_hash_map<std::string_view, size_t> indexes_by_location;
  for (size_t index = 0; index < result_paths.size(); ++index)
    indexes_by_location[locations.result_paths[index]] = index;
  std::vector<std::optional<size_t>> indexes(paths.size());
  for (size_t index = 0; index < paths.size(); ++index) {
    const std::string location = resolve_links(paths[index]);
    std::string_view path = location;
    while (!indexes_by_location.contains(path) && remove_last_component(path)) continue;
    if (const auto entry = indexes_by_location.find(path); entry != indexes_by_location.end())
      indexes[index] = entry->second;
  }
  return indexes;
}

}  // namespace

absl::Status check_paths_responsive(const JobGraph& graph, const fs::path& results_directory) {
  // The last one is certainly blocked; see find_unresponsive_paths.
  std::string_view path;
  for (const ExternalFileRecord& file : graph.get_data().external_files) {
    if (file.size_bytes == kUnresponsivePath) path = std::max(path, graph.get_data().get_string(file.path));
  }
  for (ObjectIndex object = 0; object < graph.get_object_count() && !path.empty(); ++object) {
    if (!graph.is_result(object) || !has_entry(results_directory / graph.get_object_name(object))) continue;
    return absl::FailedPreconditionError(
        fmt::format("{} cannot be compared: its file system has not responded within {} s. No result is kept or "
                    "replaced without that; repair or unmount the file system, or resume on another machine",
                    path, kPathTimeoutSeconds));
  }
  return absl::OkStatus();
}

absl::flat_hash_map<std::string, TaskIndex> find_result_producers(const JobGraph& graph,
                                                                  const std::vector<std::string>& paths,
                                                                  const fs::path& results_directory) {
  absl::flat_hash_map<std::string, TaskIndex> producers_by_path;
  if (paths.empty()) return producers_by_path;
  std::vector<std::string> names;
  std::vector<TaskIndex> producers;
  for (ObjectIndex object = 0; object < graph.get_object_count(); ++object) {
    if (!graph.is_result(object)) continue;
    names.push_back(graph.get_object_name(object));
    producers.push_back(graph.get_producer(object));
  }
  // After an error no path is exempt, which keeps no outdated result.
  const auto indexes = find_containing_results(results_directory, names, paths);
  for (size_t index = 0; indexes.ok() && index < paths.size(); ++index) {
    if (const std::optional<size_t> result = (*indexes)[index]) producers_by_path[paths[index]] = producers[*result];
  }
  return producers_by_path;
}

absl::Status mark_undelivered_results(const fs::path& results_directory, const std::vector<std::string>& result_paths,
                                      std::vector<pb::ExternalFile>* files) {
  std::vector<pb::ExternalFile*> absent_files;
  std::vector<std::string> paths;
  for (pb::ExternalFile& file : *files) {
    if (!ExternalFileState::from_proto(file).is_absent()) continue;
    absent_files.push_back(&file);
    paths.push_back(file.path());
  }
  if (paths.empty()) return absl::OkStatus();
  HANDOFF_ASSIGN_OR_RETURN(const auto indexes, find_containing_results(results_directory, result_paths, paths));
  for (size_t index = 0; index < paths.size(); ++index) {
    if (indexes[index]) absent_files[index]->set_size_bytes(kUndeliveredResult);
  }
  return absl::OkStatus();
}

}  // namespace handoff
