// The record of which job delivered which bytes to a results directory. docs/formats.md describes the format.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/file_descriptor.h"
#include "base/status.h"
#include "client/outside_records.h"
#include "protocol/environment.h"
#include "protocol/ids.h"
#include "protocol/variable_choices.h"

namespace handoff {

// The hidden entry of a results directory that holds the manifest and partial downloads.
inline constexpr std::string_view kMetadataDirectoryName = ".handoff";
// These two are entries of it. The first one has what deliveries have found at their result paths.
inline constexpr std::string_view kReplacedDirectoryName = "replaced";
inline constexpr std::string_view kDefinitionsName = "definitions";

inline constexpr std::string_view kManifestHeader = "handoff-results\t1\n";

// Returns the 64 bits by which a results directory knows the job with this submit token. Never 0.
uint64_t shorten_token(std::string_view token);

// Names a job across clusters, and across restores of one cluster's journal.
struct JobKey {
  uint64_t cluster_id = 0;
  JobId job = 0;
  uint64_t token = 0;  // From shorten_token. 0 in the lines of release 0.2.0.

  JobKey without_token() const { return {cluster_id, job}; }
  // Whether this key from a manifest names the job `other`.
  bool matches(const JobKey& other) const { return *this == other || *this == other.without_token(); }
  auto operator<=>(const JobKey&) const = default;
};

struct ResultRecord {
  ObjectContent content;
  uint64_t fingerprint = 0;  // Of the producer.
  JobKey job;
  uint32_t attempt = 0;
  uint64_t revision = 0;  // Of a manifest whose digests were those of the result's ancestors.
  uint64_t index = 0;     // Among the result lines of the manifest.

  bool operator==(const ResultRecord&) const = default;
};

// Returns the number that stands for the fact that whatever has the ResultStamp::stamp `stamp` has `content`. It is
// 0, which no manifest records, for an unknown stamp.
uint64_t hash_version(uint64_t stamp, const ObjectContent& content);

// The outputs or the logs of a task that a delivered result or a recorded check descends from.
struct DigestRecord {
  uint64_t digest = 0;               // 0: unknown.
  uint64_t revision = 0;             // Of the manifest when it got `digest`. 0 for a first one up to release 0.4.0.
  uint64_t token = 0;                // Of the job that recorded `digest`.
  bool is_nondeterministic = false;  // It has changed although neither the environment nor OutsideRecords had.
  bool is_only_checked = false;      // No result has been made from these outputs, so no rerun has to reproduce them.
};

struct CheckRecord {
  uint64_t revision = 0;  // As in ResultRecord.
  uint64_t token = 0;     // Of the job in which the check succeeded.
};

// The environment of the workers that ran the tasks of one job.
struct EnvironmentRecord {
  EnvironmentDigests digests;
  uint64_t hash = 0;  // Of `digests`.
  size_t index = 0;   // Among the jobs, in the order of their first environment lines.
};

// A task whose outputs a resumed job has kept or adopted, although an ignored variable had changed since, or
// that lets it skip a task. A skip runs on no worker, so it has only the environment of that task.
struct SuppliedTask {
  uint64_t token = 0;  // Of the job that ran it.
  uint64_t fingerprint = 0;
};

// A record is appended before its file is renamed into the directory, so it does not imply that the file has those
// bytes. Only `versions` does.
struct Manifest {
  // The last record of each path, unless a later one lies in that path.
  absl::flat_hash_map<std::string, ResultRecord> results;
  absl::flat_hash_set<uint64_t> versions;  // From hash_version.
  std::optional<JobKey> overwriting_job;   // That of the last overwrite line, unless another job's line follows.
  // For every job that has a line: whether the overwrite line of another job follows its first one.
  std::map<JobKey, bool> is_superseded;
  absl::flat_hash_map<uint64_t, DigestRecord> digests;  // By fingerprint.
  uint64_t revision = 0;                                // Increases with each new or changed digest.
  absl::flat_hash_map<uint64_t, CheckRecord> checks;    // By fingerprint. Only those that have succeeded.
  std::map<uint64_t, EnvironmentRecord> environments;   // By token.
  VariableChoices choices;                              // Only names.
  OutsideRecords outside;
  std::map<uint64_t, std::vector<SuppliedTask>> supplied_tasks;  // By the token of the resumed job.
  uint64_t parsed_bytes = 0;
  uint64_t directory_id = 0;  // Random. 0: none is assigned yet.
  uint64_t result_line_count = 0;
  std::map<JobKey, uint64_t> current_tokens;  // From the last job line of each key without a token.
  uint64_t last_token = 0;                    // From the last job line.
  // By token, the ResultRecord::index of the results that a resumed job keeps, as the first and last of each range.
  std::map<uint64_t, std::map<uint64_t, uint64_t>> kept_ranges;
  std::map<uint64_t, uint64_t> planned_revisions;  // By token, the `revision` at which a resume has kept results.
  std::map<uint64_t, uint64_t> change_revisions;   // By token, that of the last digest that the job has replaced.
  // By token, the low 32 bits of the fingerprint of each digest that the job has replaced, by its revision.
  std::map<uint64_t, std::vector<std::pair<uint64_t, uint32_t>>> changed_fingerprints;
  // By token, likewise those of the digests that the kept results depend on, sorted. Without an entry, all count.
  std::map<uint64_t, std::vector<uint32_t>> kept_ancestors;

  // Whether the kept results that the job with `token` reads, or their ancestors, may have changed since its plan. It
  // has no digests for those. Also true if it `has_kept_results`, and this manifest is not that of its plan.
  bool has_changed_since_plan(uint64_t token, bool has_kept_results) const;
  bool is_kept(uint64_t token, const ResultRecord& record) const;
  // The environment is unknown for a job of release 0.2.0, and for one that has recorded no result or check.
  const EnvironmentRecord& get_environment(uint64_t token) const;
};

// Returns whether `path` names anything, including a dangling symbolic link.
bool has_entry(const std::filesystem::path& path);

// Creates the metadata directory and waits for its lock, which clients hold while they change the directory.
absl::StatusOr<FileDescriptor> lock_metadata(const std::filesystem::path& results_directory);

// `text` is the content of `path`, and `kind` has an article.
absl::Status describe_unknown_version(const std::filesystem::path& path, std::string_view kind, std::string_view text);

// A missing manifest is empty. Lines that a crash has truncated are ignored. An unknown version is an error.
absl::StatusOr<Manifest> load_manifest(const std::filesystem::path& results_directory);
// Applies the lines that follow manifest->parsed_bytes.
absl::Status update_manifest(const std::filesystem::path& results_directory, Manifest* manifest);
// Applies `lines`, which are the complete ones that follow manifest->parsed_bytes.
void parse_manifest_lines(std::string_view lines, Manifest* manifest);

std::string format_result_line(std::string_view path, const ResultRecord& record);
// `hashes` are from hash_version. Returns nothing without one.
std::string format_versions_line(std::vector<uint64_t> hashes, bool are_refuted = false);
std::string format_digest_line(uint64_t fingerprint, const DigestRecord& record);
// Without a `record`, the line revokes an earlier success.
std::string format_check_line(uint64_t fingerprint, std::optional<CheckRecord> record);
// `digests` is from EnvironmentDigests::format_text. Returns nothing if it is empty.
std::string format_environment_line(uint64_t token, std::string_view digests);
// Returns a line for each name in `choices` that `manifest` lacks or has with another choice.
std::string format_choice_lines(const VariableChoices& choices, const Manifest& manifest);
std::string format_supplied_lines(uint64_t token, const std::vector<SuppliedTask>& tasks);
std::string format_overwrite_line(JobKey job);
// Must precede the other lines of `job` in each append.
std::string format_job_line(JobKey job);
std::string format_kept_line(uint64_t token, std::vector<uint64_t> result_indexes);
std::string format_planned_line(uint64_t token, uint64_t revision);
// Returns nothing for too many `fingerprints`.
std::string format_ancestors_line(uint64_t token, const std::vector<uint32_t>& fingerprints);
std::string format_directory_line(uint64_t directory_id);

// Appends `lines`, and syncs them if `is_durable`. The metadata directory must exist, and the caller must exclude other
// writers.
absl::Status append_to_manifest(const std::filesystem::path& results_directory, std::string_view lines,
                                bool is_durable = true);

}  // namespace handoff
