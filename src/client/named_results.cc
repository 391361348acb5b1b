#include "client/named_results.h"

#include "client/path_index.h"
#include "client/result_locations.h"
#include "client/result_overlap.h"
#include "job/local_files.h"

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

}  // namespace

absl::Status check_named_results(const JobGraph& graph, const std::vector<bool>& is_skipped, const Manifest& manifest,
                                 const std::filesystem::path& results_directory) {
  std::vector<pb::ExternalFile> files = graph.list_external_files();
  // A directory in a result has no state either, so the file system decides which paths are absent.
  std::erase_if(files,
                [](const pb::ExternalFile& file) { return !file.path().starts_with('/') || !has_entry(file.path()); });
  HANDOFF_RETURN_IF_ERROR(check_named_directories(graph, is_skipped, files, manifest, results_directory));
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
  for (const pb::ExternalFile& file : files) {
    std::error_code error;
    const std::string location = std::filesystem::canonical(file.path(), error);
    std::string_view path = location;
    while (!indexes.contains(path) && remove_last_component(path)) continue;
    const auto entry = indexes.find(path);
    if (entry == indexes.end()) continue;
    const ResultRecord& record = manifest.results.at(names[entry->second]);
    bool is_input = !manifest.external_files.contains(file.path()) &&
                    record.fingerprint != graph.get_fingerprint(producers[entry->second]);
    if (!is_input && !is_skipped[producers[entry->second]] && intact_indexes.insert(entry->second).second) {
      const absl::StatusOr<ObjectContent> content = hash_uploads({std::string(path)}).front();
      is_input = !content.ok() || *content != record.content;
    }
    if (is_input) return describe_overwritten_source(path, file.path());
  }
  return absl::OkStatus();
}

absl::Status mark_undelivered_results(const fs::path& results_directory, const std::vector<std::string>& result_paths,
                                      std::vector<pb::ExternalFile>* files) {
  const auto is_absent = [](const pb::ExternalFile& file) { return ExternalFileState::from_proto(file).is_absent(); };
  if (std::ranges::none_of(*files, is_absent)) return absl::OkStatus();
  HANDOFF_ASSIGN_OR_RETURN(const ResultLocations locations, locate_results(results_directory, result_paths));
  const absl::flat_hash_set<std::string_view> result_locations(locations.result_paths.begin(),
                                                               locations.result_paths.end());
  for (pb::ExternalFile& file : *files) {
    if (!is_absent(file)) continue;
    const std::string location = resolve_links(file.path());
    std::string_view path = location;
    while (!result_locations.contains(path) && remove_last_component(path)) continue;
    if (result_locations.contains(path)) file.set_size_bytes(kUndeliveredResult);
  }
  return absl::OkStatus();
}

}  // namespace handoff
