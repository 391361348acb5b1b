#include "client/result_overlap.h"

#include <fmt/format.h>

#include <set>

#include "client/letter_case.h"
#include "client/path_index.h"
#include "client/result_locations.h"
#include "job/external_inputs.h"
#include "job/local_files.h"
#include "job/names.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

bool is_real_directory(const fs::path& path) {
  std::error_code error;
  return fs::is_directory(fs::symlink_status(path, error));
}

// Whether `path` names anything but an empty directory.
bool has_content(const fs::path& path) {
  std::error_code error;
  return is_real_directory(path) ? !fs::is_empty(path, error) : has_entry(path);
}

// Returns the location of the entry `path`, which may be a symbolic link, and that of its target.
std::vector<std::string> locate_source(const fs::path& path) {
  std::error_code error;
  const fs::path target = fs::canonical(path, error);
  if (error) return {};
  if (!fs::is_symlink(path, error)) return {target};
  return {target, fs::canonical(fs::absolute(path, error).parent_path(), error) / path.filename()};
}

// `result_paths` exist.
absl::Status check_sources(const fs::path& directory, const std::vector<std::string>& result_paths,
                           const std::vector<std::string>& source_paths) {
  if (result_paths.empty() || source_paths.empty()) return absl::OkStatus();
  HANDOFF_ASSIGN_OR_RETURN(const ResultLocations locations, locate_results(directory, result_paths));
  const PathIndex result_index(locations.result_paths);
  for (const std::string& source : source_paths) {
    const std::vector<std::string> source_locations = locate_source(source);
    if (!result_index.find_overlapping_path(source_locations)) continue;
    return describe_overwritten_source(
        PathIndex(source_locations).find_overlapping_path(locations.result_paths).value_or(""), source);
  }
  return absl::OkStatus();
}

absl::Status describe_moved_source(const fs::path& path, std::string_view source) {
  return absl::AlreadyExistsError(
      fmt::format("a result would overwrite data in {}, which appears to be the new location of {}, which the job "
                  "reads; move or delete it, or choose another --results directory",
                  path.string(), source));
}

// Fails if a missing one of `source_paths` ends with one of the existing `result_paths`, or lies in such a path.
absl::Status check_source_suffixes(const fs::path& directory, const std::set<std::string_view>& result_paths,
                                   const std::vector<std::string>& source_paths) {
  for (const std::string_view source : source_paths) {
    for (size_t slash = source.find('/'); slash != source.npos; slash = source.find('/', slash + 1)) {
      const std::string_view suffix = source.substr(slash + 1);
      for (std::string_view path = suffix; path.find('/') != path.npos; remove_last_component(path)) {
        if (result_paths.contains(path) && has_entry(directory / suffix) && !has_entry(source))
          return describe_moved_source(directory / suffix, source);
      }
    }
  }
  return absl::OkStatus();
}

// Returns format_source_content of `path`, or an empty string after an error.
std::string read_source_content(const fs::path& path) {
  if (!check_upload(path).ok()) return "";
  const absl::StatusOr<ObjectContent> content = hash_uploads({path.string()}).front();
  return content.ok() ? format_source_content(*content) : "";
}

// Returns the names of the source directories that are no longer at their paths, with those paths.
std::map<std::string, std::string> list_missing_directories(const JobSources& sources) {
  std::map<std::string, std::string> paths_by_name;
  for (const auto& [content, source] : sources.paths_by_content) {
    if (std::error_code error; content.starts_with('d') && !fs::exists(source, error))
      paths_by_name.emplace(fs::path(source).filename(), source);
  }
  return paths_by_name;
}

// Fails if one of `unrecorded_paths` lies in a directory that has the name of a missing source directory.
absl::Status check_directory_names(const fs::path& directory, const std::set<std::string_view>& unrecorded_paths,
                                   const JobSources& sources) {
  const std::map<std::string, std::string> missing_directories = list_missing_directories(sources);
  for (std::string_view path : unrecorded_paths) {
    while (remove_last_component(path)) {
      const auto source = missing_directories.find(fs::path(path).filename());
      if (source != missing_directories.end()) return describe_moved_source(directory / path, source->second);
    }
  }
  return absl::OkStatus();
}

// Returns the files of `result_paths` that have the size of a source. If a source directory is missing, also returns
// the directories that are or contain one of them and have its name, or contain one of `unrecorded_paths`. Reading all
// others would take as long as a resume.
std::set<fs::path> list_possible_sources(const fs::path& directory, const std::set<std::string_view>& result_paths,
                                         const std::set<std::string_view>& unrecorded_paths,
                                         const JobSources& sources) {
  const std::map<std::string, std::string> missing_directories = list_missing_directories(sources);
  std::set<fs::path> paths;
  for (std::string_view path : result_paths) {
    std::error_code error;
    const std::string prefix = fmt::format("f{}:", fs::file_size(directory / path, error));
    const auto source = sources.paths_by_content.lower_bound(prefix);
    if (source != sources.paths_by_content.end() && source->first.starts_with(prefix)) paths.insert(directory / path);
    const bool may_be_renamed = !missing_directories.empty() && unrecorded_paths.contains(path);
    do {
      if (missing_directories.contains(fs::path(path).filename()) ||
          (may_be_renamed && is_real_directory(directory / path)))
        paths.insert(directory / path);
    } while (remove_last_component(path));
  }
  return paths;
}

}  // namespace

absl::Status describe_overwritten_source(std::string_view result_path, std::string_view source) {
  return absl::AlreadyExistsError(
      fmt::format("the result {} would overwrite {}, which the job reads; move that, rename the output, or choose "
                  "another --results directory",
                  result_path, source));
}

void JobSources::add_external_files(const std::vector<pb::ExternalFile>& files) {
  for (const pb::ExternalFile& file : files) {
    if (!ExternalFileState::from_proto(file).is_absent()) external_paths.push_back(file.path());
  }
}

void JobSources::add_paths(std::string_view list) {
  while (!list.empty()) {
    const std::string_view element = take_element(&list);
    if (element.starts_with('/')) {
      paths.emplace_back(element);
    } else if (!element.empty() && !paths.empty()) {
      paths_by_content.emplace(element, paths.back());
    }
  }
}

absl::Status check_moved_sources(const fs::path& directory, const Manifest& manifest,
                                 const std::vector<std::string>& result_paths, const JobSources& sources) {
  std::set<std::string_view> existing_paths;
  std::set<std::string_view> unrecorded_paths;
  for (const std::string& path : result_paths) {
    if (!has_entry(directory / path)) continue;
    existing_paths.insert(path);
    if (!manifest.results.contains(path)) unrecorded_paths.insert(path);
  }
  HANDOFF_RETURN_IF_ERROR(check_source_suffixes(directory, existing_paths, sources.paths));
  HANDOFF_RETURN_IF_ERROR(check_source_suffixes(directory, unrecorded_paths, sources.external_paths));
  HANDOFF_RETURN_IF_ERROR(check_directory_names(directory, unrecorded_paths, sources));
  std::set<std::string> compared_contents;
  for (const fs::path& path : list_possible_sources(directory, existing_paths, unrecorded_paths, sources)) {
    const std::string content = read_source_content(path);
    if (!compared_contents.insert(content).second) continue;
    // A result may be a copy of a source that is still in place.
    for (auto [source, end] = sources.paths_by_content.equal_range(content); source != end; ++source) {
      if (read_source_content(source->second) != content) return describe_moved_source(path, source->second);
    }
  }
  return absl::OkStatus();
}

absl::Status check_command_sources(const fs::path& directory, const Manifest& manifest, const JobGraph& graph) {
  const std::set<std::string_view> command_paths = list_command_paths(graph.get_data());
  std::vector<std::string> unrecorded_paths;
  for (ObjectIndex object = 0; object < graph.get_object_count() && !command_paths.empty(); ++object) {
    if (!graph.is_result(object)) continue;
    std::string path = graph.get_object_name(object);
    if (!manifest.results.contains(path) && has_entry(directory / path)) unrecorded_paths.push_back(std::move(path));
  }
  // A path may be on a hung mount, which is awaited only if a file is at risk.
  if (unrecorded_paths.empty()) return absl::OkStatus();
  std::vector<std::string> source_paths;
  for (const std::string_view path : command_paths) {
    if (std::error_code error; fs::is_regular_file(path, error)) source_paths.emplace_back(path);
  }
  return check_sources(directory, unrecorded_paths, source_paths);
}

absl::Status check_result_overlap(const fs::path& directory, const Manifest& manifest, const std::string& path) {
  for (std::string_view ancestor = path; remove_last_component(ancestor);) {
    if (!manifest.results.contains(absl::string_view(ancestor.data(), ancestor.size())) ||
        !has_content(directory / ancestor)) {
      continue;
    }
    return absl::AlreadyExistsError(
        fmt::format("the result {} would lie in {}, which is a result of an earlier job; move or delete that one, or "
                    "choose another --results directory",
                    (directory / path).string(), (directory / ancestor).string()));
  }
  const fs::path target = directory / path;
  if (!is_real_directory(target) || !has_content(target)) return absl::OkStatus();
  const auto record = manifest.results.find(path);
  if (record != manifest.results.end() && record->second.content.is_directory) return absl::OkStatus();
  return absl::AlreadyExistsError(
      fmt::format("the result {} would replace a directory that holds other results or files; move or delete it, or "
                  "choose another --results directory",
                  target.string()));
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
  std::vector<std::string> existing_paths;
  std::vector<std::string> unrecorded_paths;
  for (const std::string& path : result_paths) {
    if (!has_entry(directory / path)) continue;
    HANDOFF_RETURN_IF_ERROR(check_nested_metadata(directory, manifest, path, "claim-"));
    existing_paths.push_back(path);
    if (!manifest.results.contains(path)) unrecorded_paths.push_back(path);
  }
  HANDOFF_RETURN_IF_ERROR(check_recorded_letter_case(directory, manifest, unrecorded_paths));
  HANDOFF_RETURN_IF_ERROR(check_sources(directory, existing_paths, sources.paths));
  // A directory that contains the results directory, such as the project's, is not an input as a whole.
  std::vector<std::string> external_paths = sources.external_paths;
  if (!unrecorded_paths.empty()) {
    std::error_code error;
    const fs::path location = fs::canonical(directory, error);
    std::erase_if(external_paths, [&](const std::string& path) {
      return location.native().starts_with(fs::canonical(path, error).native() + "/") && !error;
    });
  }
  HANDOFF_RETURN_IF_ERROR(check_sources(directory, unrecorded_paths, external_paths));
  for (const std::string& path : result_paths) HANDOFF_RETURN_IF_ERROR(check_result_overlap(directory, manifest, path));
  return absl::OkStatus();
}

}  // namespace handoff
