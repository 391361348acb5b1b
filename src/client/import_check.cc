#include "client/import_check.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include "base/parallel.h"
#include "client/metadata_calls.h"
#include "job/local_files.h"
#include "protocol/result_hash.h"
#include "storage/url.h"

namespace handoff {
namespace {

// An element of Manifest::versions. With a `change_time` of 0, it says that some change time of the import is recorded.
uint64_t hash_change_time(uint64_t fingerprint, timespec change_time) {
  return mix_bits(mix_bits(mix_bits(fingerprint + 3) + change_time.tv_sec) + change_time.tv_nsec);
}

// An element of Manifest::versions, which says that the submit of the job with `token` has seen `version_hash`.
uint64_t hash_submitted_version(uint64_t token, uint64_t version_hash) {
  return mix_bits(mix_bits(token) + version_hash);
}

struct ImportedFile {
  std::string path;
  uint64_t fingerprint = 0;
  TaskIndex task = 0;
  uint64_t version_hash = 0;  // From hash_change_time. 0: the file cannot be accessed.

  bool has_digest(const Manifest& manifest) const {
    const auto record = manifest.digests.find(fingerprint);
    return record != manifest.digests.end() && record->second.digest != 0;
  }
};

std::vector<ImportedFile> list_imported_files(const JobGraph& graph) {
  std::vector<ImportedFile> files;
  for (const ImportRecord& import : graph.get_data().imports) {
    const absl::StatusOr<Url> url = parse_url(graph.get_data().get_string(import.url));
    if (import.is_directory == 0 && url.ok() && url->scheme == UrlScheme::kFile)
      files.push_back({url->path, graph.get_fingerprint(import.task), import.task});
  }
  run_in_parallel(files.size(), count_metadata_threads(files.size()), [&](size_t index) {
    ImportedFile& file = files[index];
    if (struct stat status; ::stat(file.path.c_str(), &status) == 0)
      file.version_hash = hash_change_time(file.fingerprint, status.st_ctim);
  });
  return files;
}

}  // namespace

absl::StatusOr<std::string> check_imported_files(const JobGraph& graph, const Manifest& manifest, ImportReads reads) {
  std::vector<uint64_t> new_hashes;
  std::vector<std::string> read_paths;
  std::vector<uint64_t> expected_digests;
  for (const ImportedFile& file : list_imported_files(graph)) {
    const auto record = manifest.digests.find(file.fingerprint);
    const uint64_t digest = record == manifest.digests.end() ? 0 : record->second.digest;
    if (digest != 0 && reads == ImportReads::kNone) continue;
    // Releases up to 0.6.0 recorded no change time, which is no reason to read all imports of a cohort.
    const uint64_t marker_hash = hash_change_time(file.fingerprint, {});
    const bool has_changed = manifest.versions.contains(marker_hash) && !manifest.versions.contains(file.version_hash);
    if (digest != 0 && (has_changed || reads == ImportReads::kAll)) {
      read_paths.push_back(file.path);
      expected_digests.push_back(digest);
    }
    for (const uint64_t hash : {marker_hash, file.version_hash}) {
      if (!manifest.versions.contains(hash)) new_hashes.push_back(hash);
    }
  }
  const std::vector<absl::StatusOr<ObjectContent>> contents = hash_uploads(read_paths);
  std::vector<std::string> changed_paths;
  for (size_t index = 0; index < contents.size(); ++index) {
    HANDOFF_RETURN_IF_ERROR(contents[index].status());
    if (hash_outputs(0, 1, [&](uint32_t) { return *contents[index]; }) != expected_digests[index])
      changed_paths.push_back(read_paths[index]);
  }
  if (changed_paths.empty()) return format_versions_line(std::move(new_hashes));
  return absl::FailedPreconditionError(
      fmt::format("{} imported files, such as {}, have other bytes than an earlier job read, but the same size and "
                  "modification time. Restore them, or else `touch` them to recompute their results",
                  changed_paths.size(), changed_paths.front()));
}

std::string format_submitted_imports_line(const JobGraph& graph, const Manifest& manifest, uint64_t token) {
  std::vector<uint64_t> hashes;
  for (const ImportedFile& file : list_imported_files(graph)) {
    if (!file.has_digest(manifest)) hashes.push_back(hash_submitted_version(token, file.version_hash));
  }
  if (!hashes.empty()) hashes.push_back(hash_submitted_version(token, 0));
  return format_versions_line(std::move(hashes));
}

std::vector<TaskIndex> list_changed_held_imports(const JobGraph& graph, const Manifest& manifest, uint64_t token) {
  std::vector<TaskIndex> tasks;
  // Releases up to 0.6.0 recorded no change time.
  if (!manifest.versions.contains(hash_submitted_version(token, 0))) return tasks;
  for (const ImportedFile& file : list_imported_files(graph)) {
    if (!file.has_digest(manifest) && !manifest.versions.contains(hash_submitted_version(token, file.version_hash)))
      tasks.push_back(file.task);
  }
  return tasks;
}

}  // namespace handoff
