// The record of which job delivered which bytes to a results directory. docs/commands.md describes the format.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "protocol/ids.h"

namespace handoff {

// The hidden entry of a results directory that holds the manifest and partial downloads.
inline constexpr std::string_view kMetadataDirectoryName = ".handoff";

// Names a job across clusters.
struct JobKey {
  uint64_t cluster_id = 0;
  JobId job = 0;

  auto operator<=>(const JobKey&) const = default;
};

struct ResultRecord {
  ObjectContent content;
  uint64_t fingerprint = 0;  // Of the producer.
  JobKey job;
  uint32_t attempt = 0;
  uint64_t revision = 0;  // Of a manifest whose digests were those of the result's ancestors.

  bool operator==(const ResultRecord&) const = default;
};

// The outputs of a task that a delivered result descends from.
struct DigestRecord {
  uint64_t digest = 0;    // 0: unknown.
  uint64_t revision = 0;  // Of the manifest at the last change of `digest`. 0: it has never changed.
};

// A record is appended before its file is renamed into the directory, so it does not imply that the file has those
// bytes. Readers that depend on the bytes verify them.
struct Manifest {
  absl::flat_hash_map<std::string, ResultRecord> results;  // The last record of each path.
  std::optional<JobKey> overwriting_job;                   // That of the last overwrite line.
  // For every job that has a line: whether the overwrite line of another job follows its first one.
  std::map<JobKey, bool> is_superseded;
  absl::flat_hash_map<uint64_t, DigestRecord> digests;  // By fingerprint.
  uint64_t revision = 0;                                // Increases with each change of a digest.
  uint64_t parsed_bytes = 0;
};

// A missing manifest is empty. Lines that a crash has truncated are ignored. An unknown version is an error.
absl::StatusOr<Manifest> load_manifest(const std::filesystem::path& results_directory);
// Applies the lines that follow manifest->parsed_bytes.
absl::Status update_manifest(const std::filesystem::path& results_directory, Manifest* manifest);

std::string format_result_line(std::string_view path, const ResultRecord& record);
std::string format_digest_line(uint64_t fingerprint, const DigestRecord& record);
std::string format_overwrite_line(JobKey job);

// Appends `lines` and syncs them. The metadata directory must exist, and the caller must exclude other writers.
absl::Status append_to_manifest(const std::filesystem::path& results_directory, std::string_view lines);

}  // namespace handoff
