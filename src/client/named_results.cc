#include "client/named_results.h"

#include <fmt/format.h>

#include "client/ancestry.h"
#include "client/named_paths.h"
#include "client/path_index.h"
#include "client/result_locations.h"
#include "client/result_overlap.h"
#include "job/local_files.h"
#include "job/path_probe.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

// Fails if one of `files` is a directory in `results_directory` that contains an unrecorded entry at a result path. The
// state of a directory leaves those out, so check_result_paths does not know one without other files.
absl::Status check_named_directories(const JobGraph& graph, const std::vector<bool>& is_skipped,
                                     const std::vector<pb::ExternalFile>& files, const Manifest& manifest,
                                     const fs::path& results_directory) {
  std::error_code error;
  const std::string prefix = fs::canonical(results_directory, error) / "";
  if (error) return absl::OkStatus();
  absl::flat_hash_map<std::string, std::string_view> sources;  // By the path relative to `results_directory`.
  for (const pb::ExternalFile& file : files) {
    if (!ExternalFileState::from_proto(file).is_absent() || !fs::is_directory(file.path(), error)) continue;
    const std::string location = fs::canonical(file.path(), error);
    if (location.starts_with(prefix)) sources.emplace(location.substr(prefix.size()), file.path());
  }
  for (ObjectIndex object = 0; object < graph.get_object_count() && !sources.empty(); ++object) {
    if (!graph.is_result(object) || is_skipped[graph.get_producer(object)]) continue;
    const std::string name = graph.get_object_name(object);
    if (manifest.results.contains(name)) continue;
    const fs::path target = results_directory / name;
    for (std::string_view path = name; remove_last_component(path);) {
      const auto source = sources.find(std::string(path));
      if (source != sources.end() && fs::is_regular_file(target, error))
        return describe_overwritten_source(target.native(), source->second);
    }
  }
  return absl::OkStatus();
}

absl::Status describe_modified_result(std::string_view result_path, std::string_view source) {
  return absl::AlreadyExistsError(
      fmt::format("the result {} has been modified, and replacing it would overwrite data in {}, which the job reads "
                  "or names; delete that result to recompute it, or move it to keep your changes",
                  result_path, source));
}

// Returns the directories of `files` and of commands that are or lie in `results_directory`, by their locations.
std::map<std::string, std::string, std::less<>> find_named_directories(const JobGraph& graph,
                                                                       const std::vector<pb::ExternalFile>& files,
                                                                       const fs::path& results_directory) {
  std::map<std::string, std::string, std::less<>> paths_by_location;
  std::error_code error;
  const std::string prefix = fs::canonical(results_directory, error) / "";
  if (error) return paths_by_location;
  const auto add_directory = [&](std::string_view path) {
    if (!fs::is_directory(path, error)) return;
    const fs::path location = fs::canonical(path, error);
    if ((location / "").native().starts_with(prefix)) paths_by_location.emplace(location, path);
  };
  for (const pb::ExternalFile& file : files) add_directory(file.path());
  // A path with a record is in `files`, unless it is missing or its file system does not respond.
  std::set<std::string_view> paths = list_command_paths(graph.get_data());
  for (const ExternalFileRecord& file : graph.get_data().external_files)
    paths.erase(graph.get_data().get_string(file.path));
  for (const std::string_view path : paths) add_directory(path);
  // These have not been probed, so only those with a name of `results_directory` may be accessed.
  const std::string given_prefix = (fs::absolute(results_directory, error) / "").lexically_normal();
  for (const std::string_view path : list_command_directories(graph.get_data())) {
    const std::string text = (fs::path(path) / "").lexically_normal();
    if (text.starts_with(prefix) || text.starts_with(given_prefix)) add_directory(path);
  }
  return paths_by_location;
}

// Fails if a task that is not skipped would replace a modified result that is, contains or lies in a named directory.
absl::Status check_modified_results(const JobGraph& graph, const std::vector<bool>& is_skipped,
                                    const std::vector<pb::ExternalFile>& files, const Manifest& manifest,
                                    const fs::path& results_directory) {
  const auto sources = find_named_directories(graph, files, results_directory);
  std::error_code error;
  const fs::path root = fs::canonical(results_directory, error);
  std::vector<std::string> paths;
  std::vector<std::pair<ObjectContent, std::string_view>> contents_and_sources;
  for (ObjectIndex object = 0; object < graph.get_object_count() && !sources.empty(); ++object) {
    if (!graph.is_result(object) || is_skipped[graph.get_producer(object)]) continue;
    const auto record = manifest.results.find(graph.get_object_name(object));
    if (record == manifest.results.end()) continue;
    const std::string target = root / record->first;
    auto source = sources.lower_bound(target + "/");
    if (source != sources.end() && !source->first.starts_with(target + "/")) source = sources.end();
    for (std::string_view path = target; source == sources.end();) {
      source = sources.find(path);
      if (!remove_last_component(path)) break;
    }
    if (source == sources.end() || !has_entry(target)) continue;
    paths.push_back(target);
    contents_and_sources.emplace_back(record->second.content, source->second);
  }
  const std::vector<absl::StatusOr<ObjectContent>> contents = hash_uploads(paths);
  for (size_t index = 0; index < paths.size(); ++index) {
    const auto& [recorded_content, source] = contents_and_sources[index];
    if (!contents[index].ok() || *contents[index] != recorded_content)
      return describe_modified_result(paths[index], source);
  }
  return absl::OkStatus();
}

// An intact result whose task has changed, at a path that had no record when it was made.
struct OutdatedResult {
  TaskIndex producer = 0;
  std::string location;
  bool is_path_recorded = false;  // A later submit has named the path.
};

// Fails if one of `results`, whose keys are named paths, has become an input. Another job's use of a result says
// nothing about its producer. A descendant's command gets the new result, so it is no reader of the outdated one.
absl::Status check_new_inputs(const JobGraph& graph,
                              const std::map<std::string, OutdatedResult, std::less<>>& results) {
  if (results.empty()) return absl::OkStatus();
  NamedPaths named_paths(graph);
  Ancestry ancestry(graph);
  absl::Status status;
  for (TaskIndex task = 0; task < graph.get_task_count() && status.ok(); ++task) {
    named_paths.for_each_path(task, [&](std::string_view variable, std::string_view path, bool) {
      const auto entry = results.find(path);
      if (entry == results.end()) return;
      const OutdatedResult& result = entry->second;
      if (result.is_path_recorded ? task == result.producer
                                  : variable != path || !ancestry.is_ancestor(result.producer, task))
        status = describe_overwritten_source(result.location, path);
    });
  }
  return status;
}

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

absl::Status check_named_results(const JobGraph& graph, const std::vector<bool>& is_skipped, const Manifest& manifest,
                                 const std::filesystem::path& results_directory) {
  std::vector<pb::ExternalFile> files = graph.list_external_files();
  // A directory without files has no state either, so the file system decides which paths are absent.
  std::erase_if(files, [](const pb::ExternalFile& file) {
    return !file.path().starts_with('/') || file.size_bytes() == kUnresponsivePath || !has_entry(file.path());
  });
  HANDOFF_RETURN_IF_ERROR(check_named_directories(graph, is_skipped, files, manifest, results_directory));
  HANDOFF_RETURN_IF_ERROR(check_modified_results(graph, is_skipped, files, manifest, results_directory));
  std::vector<std::string> names;
  std::vector<TaskIndex> producers;
  for (ObjectIndex object = 0; object < graph.get_object_count() && !files.empty(); ++object) {
    if (!graph.is_result(object)) continue;
    const TaskIndex producer = graph.get_producer(object);
    std::string name = graph.get_object_name(object);
    const auto record = manifest.results.find(name);
    if (record == manifest.results.end()) continue;
    // A changed task that --only leaves out counts, because its cell is no longer new after this submit.
    if (is_skipped[producer] && record->second.fingerprint == graph.get_fingerprint(producer)) continue;
    names.push_back(std::move(name));
    producers.push_back(producer);
  }
  if (names.empty()) return absl::OkStatus();
  HANDOFF_ASSIGN_OR_RETURN(const ResultLocations locations, locate_results(results_directory, names));
  absl::flat_hash_map<std::string_view, size_t> indexes;
  for (size_t index = 0; index < names.size(); ++index) indexes[locations.result_paths[index]] = index;
  absl::flat_hash_set<size_t> intact_indexes;
  std::map<std::string, OutdatedResult, std::less<>> outdated_results;
  for (const pb::ExternalFile& file : files) {
    std::error_code error;
    const std::string location = std::filesystem::canonical(file.path(), error);
    std::string_view path = location;
    while (!indexes.contains(path) && remove_last_component(path)) continue;
    const auto entry = indexes.find(path);
    if (entry == indexes.end()) continue;
    const ResultRecord& record = manifest.results.at(names[entry->second]);
    const TaskIndex producer = producers[entry->second];
    if (!is_skipped[producer] && intact_indexes.insert(entry->second).second) {
      const absl::StatusOr<ObjectContent> content = hash_uploads({std::string(path)}).front();
      if (!content.ok() || *content != record.content) return describe_modified_result(path, file.path());
    }
    const auto state = manifest.external_files.find(file.path());
    const bool is_path_recorded = state != manifest.external_files.end();
    if (record.fingerprint != graph.get_fingerprint(producer) &&
        (!is_path_recorded || state->second.first_result_index > record.index))
      outdated_results[file.path()] = {producer, std::string(path), is_path_recorded};
  }
  return check_new_inputs(graph, outdated_results);
}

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
