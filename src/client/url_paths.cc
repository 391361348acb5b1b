#include "client/url_paths.h"

#include <absl/container/btree_map.h>
#include <fmt/format.h>

#include "base/random.h"
#include "client/letter_case.h"
#include "client/path_index.h"
#include "client/result_inventory.h"
#include "storage/result_location.h"
#include "storage/url.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

using EntryKinds = absl::btree_map<std::string, EntryKind>;  // By relative path.

std::string fold_url(std::string_view url) {
  return has_scheme(url, UrlScheme::kS3) ? fold_s3_url(url) : normalize_url(url);
}

absl::Status check_import_overlap(const JobGraph& graph, std::string_view results_url, std::vector<std::string> paths) {
  const GraphData& data = graph.get_data();
  if (data.imports.empty()) return absl::OkStatus();
  const std::string folded_url = fold_url(results_url);
  for (std::string& path : paths) path = join_url(folded_url, path);
  const PathIndex result_index(paths);
  for (const ImportRecord& record : data.imports) {
    const std::string_view source = data.get_string(record.url);
    const std::vector<std::string> sources = {fold_url(source)};
    if (result_index.find_overlapping_path(sources))
      return describe_overwritten_source(PathIndex(sources).find_overlapping_path(paths).value_or(""), source);
  }
  return absl::OkStatus();
}

void add_ancestors(std::string_view path, EntryKinds* kinds) {
  while (remove_last_component(path) && kinds->emplace(path, EntryKind::kNone).second) continue;
}

// No export can write below a file, and in S3 the keys there would be missing from listings.
absl::Status describe_file_ancestor(const std::string& results_url, std::string_view path) {
  return absl::AlreadyExistsError(
      fmt::format("{} is a file, but the job has results below it; move or delete it, or choose another --results URL",
                  join_url(results_url, path)));
}

// An export writes a directory before its receipt, so an interrupted one leaves a result without a record.
absl::Status record_interrupted_exports(const JobGraph& graph, const ResultLocation& location,
                                        const std::vector<std::string>& directory_paths, Manifest* manifest) {
  absl::flat_hash_set<std::string> unrecorded_paths;
  for (const std::string& path : directory_paths) {
    const auto record = manifest->results.find(path);
    if (record == manifest->results.end() || !record->second.content.is_directory) unrecorded_paths.insert(path);
  }
  if (unrecorded_paths.empty()) return absl::OkStatus();
  // A recorded result below such a directory shows that it is none of this task's.
  for (const auto& [recorded_path, record] : manifest->results) {
    for (std::string_view path = recorded_path; remove_last_component(path);) unrecorded_paths.erase(std::string(path));
  }
  for (ObjectIndex object = 0; object < graph.get_object_count(); ++object) {
    if (!graph.is_result(object)) continue;
    const std::string path = graph.get_object_name(object);
    if (!unrecorded_paths.contains(path)) continue;
    HANDOFF_ASSIGN_OR_RETURN(const bool is_exported,
                             location.is_exported_directory(graph.get_task_name(graph.get_producer(object)), path));
    if (is_exported) manifest->results[path].content.is_directory = true;
  }
  return absl::OkStatus();
}

absl::Status check_file_paths(const JobGraph& graph, const ResultLocation& location, const fs::path& directory,
                              const std::vector<std::string>& paths, JobSources sources, Manifest manifest) {
  for (const ImportRecord& record : graph.get_data().imports) {
    const absl::StatusOr<Url> source = parse_url(graph.get_data().get_string(record.url));
    if (source.ok() && source->scheme == UrlScheme::kFile) sources.paths.push_back(source->path);
  }
  HANDOFF_RETURN_IF_ERROR(check_source_overlap(directory, paths, sources));
  std::vector<std::string> directory_paths;
  EntryKinds ancestors;
  for (const std::string& path : paths) {
    add_ancestors(path, &ancestors);
    const auto record = manifest.results.find(path);
    if (record != manifest.results.end() && record->second.content.is_directory) continue;
    if (read_entry_kind(directory / path) == EntryKind::kDirectory) directory_paths.push_back(path);
  }
  HANDOFF_RETURN_IF_ERROR(record_interrupted_exports(graph, location, directory_paths, &manifest));
  HANDOFF_RETURN_IF_ERROR(check_result_paths(directory, manifest, paths, /*sources=*/{}));
  for (const auto& [path, kind] : ancestors) {
    if (std::error_code error; !fs::is_directory(directory / path, error) && has_entry(directory / path))
      return describe_file_ancestor(convert_to_url(directory.native()), path);
  }
  return absl::OkStatus();
}

// A listing of all results takes seconds. So this looks only at the paths that the recorded results do not have in the
// same role, and check_replaced_s3_files at the recorded files that the job rewrites.
absl::StatusOr<EntryKinds> read_s3_entry_kinds(const ResultLocation& location, const std::vector<std::string>& paths,
                                               const Manifest& manifest) {
  EntryKinds recorded_ancestors;
  for (const auto& [path, record] : manifest.results) add_ancestors(path, &recorded_ancestors);
  EntryKinds kinds;
  for (const std::string& path : paths) add_ancestors(path, &kinds);
  absl::erase_if(kinds, [&](const auto& entry) {
    return recorded_ancestors.contains(entry.first) && !manifest.results.contains(entry.first);
  });
  for (const std::string& path : paths) {
    if (!manifest.results.contains(path) || recorded_ancestors.contains(path)) kinds.emplace(path, EntryKind::kNone);
  }
  std::vector<ResultPath> queries;
  for (const auto& [path, kind] : kinds) queries.insert(queries.end(), {{path, false}, {path, true}});
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::optional<ResultVersion>> versions,
                           location.read_result_versions(queries));
  for (size_t index = 0; index < queries.size(); index += 2)
    kinds[queries[index].path] = versions[index]       ? EntryKind::kFile
                                 : versions[index + 1] ? EntryKind::kDirectory
                                                       : EntryKind::kNone;
  return kinds;
}

absl::Status check_s3_paths(const JobGraph& graph, const ResultLocation& location, const std::string& results_url,
                            const std::vector<std::string>& paths, Manifest manifest) {
  HANDOFF_ASSIGN_OR_RETURN(const EntryKinds kinds, read_s3_entry_kinds(location, paths, manifest));
  const auto get_kind = [&](std::string_view path) {
    const auto entry = kinds.find(std::string(path));
    return entry == kinds.end() ? EntryKind::kNone : entry->second;
  };
  std::vector<std::string> directory_paths = paths;
  std::erase_if(directory_paths, [&](const std::string& path) { return get_kind(path) != EntryKind::kDirectory; });
  HANDOFF_RETURN_IF_ERROR(record_interrupted_exports(graph, location, directory_paths, &manifest));
  for (const std::string& path : paths) {
    HANDOFF_RETURN_IF_ERROR(check_result_overlap(results_url, manifest, path, get_kind));
    for (std::string_view ancestor = path; remove_last_component(ancestor);) {
      if (get_kind(ancestor) == EntryKind::kFile) return describe_file_ancestor(results_url, ancestor);
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status check_url_result_paths(const JobGraph& graph, JobSources sources, const std::string& results_url,
                                    Manifest manifest) {
  const std::vector<std::string> paths = list_results(graph);
  HANDOFF_RETURN_IF_ERROR(check_import_overlap(graph, results_url, paths));
  HANDOFF_ASSIGN_OR_RETURN(const Url url, parse_url(results_url));
  HANDOFF_ASSIGN_OR_RETURN(StorageConfig config, load_storage_config(""));
  const std::shared_ptr<Storage> storage = make_storage(std::move(config));
  const ResultLocation location(*storage, results_url);
  return url.scheme == UrlScheme::kFile
             ? check_file_paths(graph, location, url.path, paths, std::move(sources), std::move(manifest))
             : check_s3_paths(graph, location, results_url, paths, std::move(manifest));
}

absl::Status check_replaced_s3_files(const JobGraph& graph, const std::string& results_url, const Manifest& manifest) {
  if (!has_scheme(results_url, UrlScheme::kS3)) return absl::OkStatus();
  std::vector<ResultPath> queries;
  for (ObjectIndex object = 0; object < graph.get_object_count(); ++object) {
    if (!graph.is_result(object)) continue;
    const auto record = manifest.results.find(graph.get_object_name(object));
    if (record != manifest.results.end() && !record->second.content.is_directory)
      queries.push_back({record->first, /*is_directory=*/true});
  }
  if (queries.empty()) return absl::OkStatus();
  HANDOFF_ASSIGN_OR_RETURN(StorageConfig config, load_storage_config(""));
  const std::shared_ptr<Storage> storage = make_storage(std::move(config));
  const ResultLocation location(*storage, results_url);
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::optional<ResultVersion>> versions,
                           location.read_result_versions(queries));
  for (size_t index = 0; index < queries.size(); ++index) {
    if (!versions[index]) continue;
    const std::string& path = queries[index].path;
    HANDOFF_ASSIGN_OR_RETURN(const bool is_exported, location.is_exported_directory(/*task_name=*/"", path));
    if (is_exported) continue;
    const auto get_kind = [&](std::string_view entry) {
      return entry == path ? EntryKind::kDirectory : EntryKind::kNone;
    };
    HANDOFF_RETURN_IF_ERROR(check_result_overlap(results_url, manifest, path, get_kind));
  }
  return absl::OkStatus();
}

absl::Status check_url_letter_case(const JobGraph& graph, const std::string& results_url) {
  HANDOFF_ASSIGN_OR_RETURN(const Url url, parse_url(results_url));
  if (url.scheme != UrlScheme::kFile) return absl::OkStatus();
  const fs::path directory = url.path;
  return check_letter_case(directory, list_results(graph),
                           directory / kMetadataDirectoryName / ("probe-" + generate_random_hex(8)));
}

}  // namespace handoff
