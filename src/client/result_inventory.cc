#include "client/result_inventory.h"

namespace handoff {

absl::StatusOr<ResultInventory> ResultInventory::load(ResultStore& store, const Manifest& manifest,
                                                      std::vector<std::string> paths) {
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::optional<ResultStamp>> versions, store.read_versions(paths));
  ResultInventory inventory(store, manifest);
  for (size_t index = 0; index < paths.size(); ++index) {
    if (const std::optional<ResultStamp>& version = versions[index]) {
      inventory.versions_.emplace(std::move(paths[index]), *version);
    } else if (const auto record = manifest.results.find(paths[index]);
               record != manifest.results.end() && record->second.content.is_absent) {
      inventory.absent_paths_.insert(std::move(paths[index]));
    }
  }
  return inventory;
}

const ResultStamp* ResultInventory::find_version(const std::string& path) const {
  static constexpr ResultStamp kAbsentStamp;
  const auto entry = versions_.find(path);
  return entry != versions_.end() ? &entry->second : is_absent(path) ? &kAbsentStamp : nullptr;
}

std::vector<bool> ResultInventory::verify_results(const std::vector<std::string>& paths, bool reads_all) {
  const auto hash_present_version = [&](const std::string& path) {
    return hash_version(versions_.at(path).stamp, manifest_.results.at(path).content);
  };
  std::vector<bool> is_intact(paths.size(), true);
  std::vector<size_t> read_indexes;
  std::vector<std::string> read_paths;
  for (size_t index = 0; index < paths.size(); ++index) {
    if (manifest_.results.at(paths[index]).content.is_absent) {
      is_intact[index] = is_absent(paths[index]);
      continue;
    }
    if (!reads_all && manifest_.versions.contains(hash_present_version(paths[index]))) continue;
    read_indexes.push_back(index);
    read_paths.push_back(paths[index]);
  }
  const absl::StatusOr<std::vector<bool>> matches = store_.compare_contents(read_paths, manifest_);
  status_.Update(matches.status());
  if (!matches.ok()) return std::vector<bool>(paths.size());
  for (size_t index = 0; index < read_paths.size(); ++index) {
    const bool is_match = (*matches)[index];
    is_intact[read_indexes[index]] = is_match;
    const uint64_t hash = hash_present_version(read_paths[index]);
    if (is_match != manifest_.versions.contains(hash)) (is_match ? confirmed_hashes_ : refuted_hashes_).push_back(hash);
  }
  return is_intact;
}

std::string ResultInventory::format_version_lines() const {
  return format_versions_line(confirmed_hashes_) + format_versions_line(refuted_hashes_, /*are_refuted=*/true);
}

std::vector<std::string> list_results(const JobGraph& graph) {
  std::vector<std::string> paths;
  for (ObjectIndex object = 0; object < graph.get_object_count(); ++object) {
    if (graph.is_result(object)) paths.push_back(graph.get_object_name(object));
  }
  return paths;
}

}  // namespace handoff
