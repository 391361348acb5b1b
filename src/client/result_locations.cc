#include "client/result_locations.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include "base/file.h"
#include "client/result_directory.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kLinkPrefix = "link-";
constexpr std::string_view kLinkHeader = "handoff-link\t1\n";

std::string get_link_name(const fs::path& directory) {
  return fmt::format("{}{:016x}", kLinkPrefix, hash_bytes(directory.string()).low);
}

// Makes one system call per directory whose parent exists.
class PathResolver {
 public:
  explicit PathResolver(ResultLocations* locations) : locations_(*locations) {
    directories_[""] = {locations_.directory, true};
    add_ancestors(locations_.directory);
  }

  // Does not follow the last component, which a delivery replaces. `path` must outlive the resolver.
  std::string resolve_path(std::string_view path) { return resolve_parent(path).path; }

 private:
  struct Entry {
    std::string path;
    bool may_exist = false;
  };

  void add_ancestors(fs::path path) {
    while (locations_.existing_directories.insert(path.string()).second) path = path.parent_path();
  }

  Entry resolve_parent(std::string_view path) {
    const size_t slash = path.rfind('/');
    Entry entry = resolve_directory(slash == path.npos ? "" : path.substr(0, slash));
    entry.path.append(entry.path.ends_with('/') ? "" : "/").append(path.substr(slash + 1));
    return entry;
  }

  Entry resolve_directory(std::string_view path) {
    if (const auto known = directories_.find(path); known != directories_.end()) return known->second;
    Entry entry = resolve_parent(path);
    std::error_code error;
    const fs::file_status status = entry.may_exist ? fs::symlink_status(entry.path, error) : fs::file_status();
    if (fs::is_symlink(status) && fs::is_directory(entry.path, error)) {
      entry.path = fs::canonical(entry.path, error);
      if (!error) locations_.link_targets.insert(entry.path);
      add_ancestors(entry.path);
    } else {
      entry.may_exist = fs::is_directory(status);
      if (entry.may_exist) locations_.existing_directories.insert(entry.path);
    }
    return directories_[path] = entry;
  }

  ResultLocations& locations_;
  absl::flat_hash_map<std::string_view, Entry> directories_;  // By relative path.
};

bool has_writable_metadata(const std::string& directory) {
  return ::access(fmt::format("{}/{}/lock", directory, kMetadataDirectoryName).c_str(), W_OK) == 0;
}

absl::Status add_linking_directories(const fs::path& target, std::set<std::string>* directories) {
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::string> names, list_directory(target / kMetadataDirectoryName));
  for (const std::string& name : names) {
    // A temporary file has a longer name.
    if (!name.starts_with(kLinkPrefix) || name.size() != get_link_name({}).size()) continue;
    const fs::path path = target / kMetadataDirectoryName / name;
    HANDOFF_ASSIGN_OR_RETURN(const std::string text, read_file(path));
    if (!text.starts_with(kLinkHeader)) return describe_unknown_version(path, "a link record", text);
    if (const std::string directory = text.substr(kLinkHeader.size()); has_writable_metadata(directory))
      directories->insert(directory);
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<ResultLocations> locate_results(const fs::path& directory,
                                               const std::vector<std::string>& result_paths) {
  std::error_code error;
  ResultLocations locations{.directory = fs::canonical(directory, error)};
  if (error) return make_errno_status(error.value(), directory.string());
  PathResolver resolver(&locations);
  for (const std::string& path : result_paths) locations.result_paths.push_back(resolver.resolve_path(path));
  return locations;
}

absl::Status record_links(const ResultLocations& locations) {
  for (const std::string& target : locations.link_targets) {
    const fs::path path = fs::path(target) / kMetadataDirectoryName / get_link_name(locations.directory);
    // No job replaces a result in a read-only directory.
    if (has_entry(path) || ::access(target.c_str(), W_OK) != 0) continue;
    HANDOFF_RETURN_IF_ERROR(ResultDirectory::prepare(target));
    HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_metadata(target));
    HANDOFF_RETURN_IF_ERROR(replace_file_durably(path, fmt::format("{}{}", kLinkHeader, locations.directory.string())));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::set<std::string>> list_overlapping_directories(const ResultLocations& locations) {
  std::set<std::string> directories;
  for (const std::string& directory : locations.existing_directories) {
    if (!has_writable_metadata(directory)) continue;
    directories.insert(directory);
    HANDOFF_RETURN_IF_ERROR(add_linking_directories(directory, &directories));
  }
  directories.erase(locations.directory);
  return directories;
}

}  // namespace handoff
