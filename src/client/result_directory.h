// Installs downloaded results in the user's directory, atomically and durably.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>
#include <absl/types/span.h>

#include <filesystem>
#include <memory>
#include <span>
#include <string>

#include "base/file_descriptor.h"
#include "client/digest_tracker.h"
#include "client/manifest.h"
#include "client/replaced_files.h"
#include "client/result_claim.h"
#include "client/result_overlap.h"
#include "client/staging_area.h"

namespace handoff {

// A complete, verified download. It is a directory if record.content.is_directory.
struct StagedResult {
  std::filesystem::path staged_path;  // In the staging directory. Empty if record.content.is_absent.
  std::string path;                   // TASK/OUTPUT.
  ResultRecord record;                // Without its revision.
  uint64_t digest_change_count = 0;   // From DigestTracker::add_digests, when the scheduler listed the result.
};

// One job's access to a results directory. Collectors of different jobs can share the directory. Not thread-safe,
// except for its DigestTracker.
class ResultDirectory {
 public:
  // Removes the partial downloads of dead collectors. Returns kAlreadyExists while another collector of `job` uses the
  // directory of `claim`, which must outlive the result. `manifest` has the lines that are parsed already, and gets the
  // others.
  static absl::StatusOr<std::unique_ptr<ResultDirectory>> open(
      const ResultClaim& claim, JobKey job, std::shared_ptr<Manifest> manifest = std::make_shared<Manifest>());
  // Removes the staging directory.
  ~ResultDirectory();

  // Exists while a collector of the job with `token` uses `directory`.
  static std::filesystem::path get_staging_path(const std::filesystem::path& directory, uint64_t token);
  // Creates `directory` and checks that it is writable.
  static absl::Status prepare(const std::filesystem::path& directory);
  // Like update_manifest, but first gives the directory an id if it has none.
  static absl::Status update_identified_manifest(const std::filesystem::path& directory, Manifest* manifest);
  // Updates `manifest`, and applies check_result_paths to the paths of `claim`.
  static absl::Status check_claimed_paths(const ResultClaim& claim, const JobSources& sources, Manifest* manifest);
  // Records that `job` has a claim.
  static absl::Status record_job(const std::filesystem::path& directory, JobKey job);
  // Records that `job` may recompute results.
  static absl::Status allow_overwrite(const std::filesystem::path& directory, JobKey job);
  // Updates `manifest`, and appends what `format_lines` then returns. No other client writes in between.
  static absl::Status append_lines(const std::filesystem::path& directory, Manifest* manifest,
                                   absl::FunctionRef<std::string()> format_lines);

  // Returns the directory in which to download the result `path`. Thread-safe.
  absl::StatusOr<std::filesystem::path> prepare_staging_directory(std::string_view path);
  // Its digests are written before the next result.
  DigestTracker& get_digest_tracker() { return digest_tracker_; }

  // Renames `results` to their paths, and what those hold to ReplacedFiles. On success both are durable. Fails without
  // a change if the job has lost its claim, or a path holds something that it may not replace.
  absl::Status install_results(std::span<const StagedResult> results);

  // Records that the job has kept results, which this directory's manifest may not know.
  void set_has_kept_results(bool has_kept_results) { has_kept_results_ = has_kept_results; }

  void set_discards_replaced(bool discards_replaced) { discards_replaced_ = discards_replaced; }

  // Requires that the job has finished, and that the tracker has its final digests. Records the results with
  // `result_hashes` again, because a rerun delivers only the outputs that it has changed.
  absl::Status renew_records(const absl::flat_hash_set<uint64_t>& result_hashes);

  // Durably outdates the results that descend from the tasks with `fingerprints`.
  absl::Status invalidate_digests(absl::Span<const uint64_t> fingerprints);

 private:
  ResultDirectory(const ResultClaim& claim, std::filesystem::path staging_directory)
      : claim_(claim), staging_area_(std::move(staging_directory)) {}

  void find_discardable_files(std::span<const StagedResult> results, ReplacedFiles* replaced_files) const;
  // These require the metadata lock.
  absl::Status append_records(std::span<const StagedResult> results);
  absl::Status check_target(const StagedResult& result) const;
  absl::Status rename_result(const StagedResult& result) const;
  absl::Status replace_targets(std::span<const StagedResult> results,
                               const std::vector<std::filesystem::path>& target_directories,
                               ReplacedFiles* replaced_files);

  const ResultClaim& claim_;
  std::filesystem::path directory_;
  StagingArea staging_area_;
  FileDescriptor staging_lock_;
  JobKey job_;
  std::shared_ptr<Manifest> manifest_;
  DigestTracker digest_tracker_;
  // Of the results whose bytes this collector has brought, as opposed to those that were at their paths already.
  absl::flat_hash_set<uint64_t> created_path_hashes_;
  bool discards_replaced_ = false;
  bool has_kept_results_ = false;
};

// Fails if `directory` has been the location of a file:// URL, whose receipts and epochs a collector does not know.
absl::Status check_no_exports(const std::filesystem::path& directory);

absl::Status describe_lost_claim(const std::filesystem::path& directory, JobId job);

}  // namespace handoff
