// Installs downloaded results in the user's directory, atomically and durably.
#pragma once

#include <absl/types/span.h>

#include <filesystem>
#include <memory>
#include <span>
#include <string>

#include "base/file_descriptor.h"
#include "client/digest_tracker.h"
#include "client/manifest.h"

namespace handoff {

// A complete, verified download. It is a directory if record.content.is_directory.
struct StagedResult {
  std::filesystem::path staged_path;  // In the staging directory.
  std::string path;                   // TASK/OUTPUT.
  ResultRecord record;                // Without its revision.
  uint64_t digest_change_count = 0;   // From DigestTracker::add_digests, when the scheduler listed the result.
};

// One job's access to a results directory. Collectors of different jobs can share the directory. Not thread-safe,
// except for its DigestTracker.
class ResultDirectory {
 public:
  // Creates `directory` and removes the partial downloads of dead collectors. Returns kAlreadyExists while another
  // collector of `job` uses the directory.
  static absl::StatusOr<std::unique_ptr<ResultDirectory>> open(const std::filesystem::path& directory, JobKey job);
  // Removes the staging directory.
  ~ResultDirectory();

  // Creates `directory` and checks that it is writable.
  static absl::Status prepare(const std::filesystem::path& directory);
  // Permits every collector of `job` to replace any file, and no collector of an earlier job.
  static absl::Status allow_overwrite(const std::filesystem::path& directory, JobKey job);

  const std::filesystem::path& get_staging_directory() const { return staging_directory_; }
  // Its digests are written before the next result.
  DigestTracker& get_digest_tracker() { return digest_tracker_; }

  // Renames `results` to their paths. On success they are durable. Fails without a change if a path holds something
  // that the job may not replace.
  absl::Status install_results(std::span<const StagedResult> results);

  // Durably outdates the results that descend from the tasks with `fingerprints`.
  absl::Status invalidate_digests(absl::Span<const uint64_t> fingerprints);

  // The number of paths whose last record is of this job.
  uint64_t count_own_results() const;

 private:
  ResultDirectory() = default;

  bool is_superseded() const;
  // Requires the metadata lock.
  absl::Status append_records(std::span<const StagedResult> results);
  absl::Status check_target(const StagedResult& result) const;
  absl::Status rename_result(const StagedResult& result) const;

  std::filesystem::path directory_;
  std::filesystem::path staging_directory_;
  FileDescriptor staging_lock_;
  JobKey job_;
  Manifest manifest_;
  DigestTracker digest_tracker_;
};

// Returns whether `path` names anything, including a dangling symbolic link.
bool has_entry(const std::filesystem::path& path);

}  // namespace handoff
