#include "client/named_results.h"

#include "client/path_index.h"
#include "client/result_locations.h"
#include "client/result_overlap.h"
#include "job/local_files.h"

namespace handoff {

absl::Status check_named_results(const JobGraph& graph, const std::vector<bool>& is_skipped, const Manifest& manifest,
                                 const std::filesystem::path& results_directory) {
  std::vector<pb::ExternalFile> files = graph.list_external_files();
  std::erase_if(files, [](const pb::ExternalFile& file) {
    return !file.path().starts_with('/') || ExternalFileState::from_proto(file).is_absent();
  });
  std::vector<std::string> names;
  std::vector<TaskIndex> producers;
  for (ObjectIndex object = 0; object < graph.get_object_count() && !files.empty(); ++object) {
    if (!graph.is_result(object) || is_skipped[graph.get_producer(object)]) continue;
    std::string name = graph.get_object_name(object);
    if (!manifest.results.contains(name)) continue;
    names.push_back(std::move(name));
    producers.push_back(graph.get_producer(object));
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
    if (!is_input && intact_indexes.insert(entry->second).second) {
      const absl::StatusOr<ObjectContent> content = hash_uploads({std::string(path)}).front();
      is_input = !content.ok() || *content != record.content;
    }
    if (is_input) return describe_overwritten_source(path, file.path());
  }
  return absl::OkStatus();
}

}  // namespace handoff
