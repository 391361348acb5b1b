#include "client/result_overlap.h"

#include <fmt/format.h>

#include "base/parallel.h"
#include "client/file_version.h"
#include "client/letter_case.h"
#include "client/metadata_calls.h"
#include "client/path_index.h"
#include "client/result_locations.h"
#include "job/local_files.h"
#include "job/names.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

bool is_real_directory(const fs::path& path) {
  std::error_code error;
  return fs::is_directory(fs::symlink_status(path, error));
}

// Returns the location of the entry `path`, which may be a symbolic link, and that of its target.
std::vector<std::string> locate_source(const fs::path& path) {
  std::error_code error;
  const fs::path target = fs::canonical(path, error);
  if (error) return {};
  if (!fs::is_symlink(path, error)) return {target};
  return {target, fs::canonical(fs::absolute(path, error).parent_path(), error) / path.filename()};
}

// Fails if `path` lies in a recorded result that still exists.
absl::Status check_enclosing_results(const fs::path& location, const Manifest& manifest, const std::string& path,
                                     EntryLookup get_kind) {
  for (std::string_view ancestor = path; remove_last_component(ancestor);) {
    if (!manifest.results.contains(absl::string_view(ancestor.data(), ancestor.size())) ||
        get_kind(ancestor) == EntryKind::kNone) {
      continue;
    }
    return absl::AlreadyExistsError(
        fmt::format("the result {} would lie in {}, which is a result of an earlier job; move or delete that one, or "
                    "choose another --results directory",
                    (location / path).string(), (location / ancestor).string()));
  }
  return absl::OkStatus();
}

}  // namespace

EntryKind read_entry_kind(const fs::path& path) {
  std::error_code error;
  const fs::file_status status = fs::symlink_status(path, error);
  if (fs::is_directory(status)) return fs::is_empty(path, error) ? EntryKind::kNone : EntryKind::kDirectory;
  return fs::exists(status) ? EntryKind::kFile : EntryKind::kNone;
}

absl::Status describe_overwritten_source(std::string_view result_path, std::string_view source) {
  return absl::AlreadyExistsError(
      fmt::format("the result {} would overwrite {}, which the job reads; move that, rename the output, or choose "
                  "another --results directory",
                  result_path, source));
}

void JobSources::add_paths(std::string_view list) {
  while (!list.empty()) {
    // Release 0.5.0 has a checksum after each path.
    if (const std::string_view element = take_element(&list); element.starts_with('/')) paths.emplace_back(element);
  }
}

absl::Status check_source_overlap(const fs::path& directory, const std::vector<std::string>& result_paths,
                                  const JobSources& sources) {
  if (result_paths.empty() || sources.paths.empty() || !has_entry(directory)) return absl::OkStatus();
  HANDOFF_ASSIGN_OR_RETURN(const ResultLocations locations, locate_results(directory, result_paths));
  const PathIndex result_index(locations.result_paths);
  for (const std::string& source : sources.paths) {
    const std::vector<std::string> source_locations = locate_source(source);
    if (!result_index.find_overlapping_path(source_locations)) continue;
    return describe_overwritten_source(
        PathIndex(source_locations).find_overlapping_path(locations.result_paths).value_or(""), source);
  }
  return absl::OkStatus();
}

absl::Status check_result_overlap(const fs::path& directory, const Manifest& manifest, const std::string& path) {
  return check_result_overlap(directory.native(), manifest, path,
                              [&](std::string_view entry) { return read_entry_kind(directory / entry); });
}

absl::Status check_result_overlap(std::string_view location, const Manifest& manifest, const std::string& path,
                                  EntryLookup get_kind) {
  HANDOFF_RETURN_IF_ERROR(check_enclosing_results(location, manifest, path, get_kind));
  if (get_kind(path) != EntryKind::kDirectory) return absl::OkStatus();
  const auto record = manifest.results.find(path);
  if (record != manifest.results.end() && record->second.content.is_directory) return absl::OkStatus();
  return absl::AlreadyExistsError(
      fmt::format("the result {} would replace a directory that holds other results or files; move or delete it, or "
                  "choose another --results directory",
                  (fs::path(location) / path).string()));
}

absl::Status check_nested_metadata(const fs::path& directory, const Manifest& manifest, const std::string& path,
                                   std::string_view prefix) {
  const fs::path target = directory / path;
  if (!is_real_directory(target)) return absl::OkStatus();
  std::error_code error;
  for (fs::recursive_directory_iterator entry(target, error); entry != end(entry); entry.increment(error)) {
    const fs::path parent = entry->path().parent_path();
    if (parent.filename() != kMetadataDirectoryName || !entry->path().filename().native().starts_with(prefix)) continue;
    if (const auto record = manifest.results.find(path); record != manifest.results.end()) {
      const absl::StatusOr<ObjectContent> content = hash_uploads({target.string()}).front();
      if (content.ok() && *content == record->second.content) return absl::OkStatus();
    }
    return absl::AlreadyExistsError(fmt::format(
        "the result {} would replace {}, which is the results directory of another job; move that, or choose "
        "another --results directory",
        target.string(), parent.parent_path().string()));
  }
  return absl::OkStatus();
}

absl::Status check_result_paths(const fs::path& directory, const Manifest& manifest,
                                const std::vector<std::string>& result_paths, const JobSources& sources) {
  std::vector<fs::file_status> statuses(result_paths.size());
  run_in_parallel(result_paths.size(), count_metadata_threads(result_paths.size()), [&](size_t index) {
    std::error_code error;
    statuses[index] = fs::symlink_status(directory / result_paths[index], error);
  });
  std::vector<std::string> existing_paths;
  std::vector<std::string> unrecorded_paths;
  for (size_t index = 0; index < result_paths.size(); ++index) {
    const std::string& path = result_paths[index];
    if (!fs::exists(statuses[index])) continue;
    if (fs::is_directory(statuses[index]))
      HANDOFF_RETURN_IF_ERROR(check_nested_metadata(directory, manifest, path, "claim-"));
    existing_paths.push_back(path);
    if (!manifest.results.contains(path)) unrecorded_paths.push_back(path);
  }
  HANDOFF_RETURN_IF_ERROR(check_recorded_letter_case(directory, manifest, unrecorded_paths));
  HANDOFF_RETURN_IF_ERROR(check_source_overlap(directory, existing_paths, sources));
  for (size_t index = 0; index < result_paths.size(); ++index) {
    const std::string& path = result_paths[index];
    const auto get_kind = [&](std::string_view entry) { return read_entry_kind(directory / entry); };
    HANDOFF_RETURN_IF_ERROR(fs::is_directory(statuses[index])
                                ? check_result_overlap(directory, manifest, path)
                                : check_enclosing_results(directory, manifest, path, get_kind));
  }
  return absl::OkStatus();
}

}  // namespace handoff
