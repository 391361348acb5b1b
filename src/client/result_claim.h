// Makes one live job the owner of its result paths. docs/formats.md describes the files.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "client/scheduler_client.h"
#include "protocol/ids.h"

namespace handoff {

struct ClaimRecord {
  uint64_t token = 0;              // shorten_token of the job's.
  uint64_t definition_digest = 0;  // Equal for two submits of one job. 0: unknown.
  JobId job = 0;                   // 0 until the scheduler has accepted it.
  bool may_overwrite = false;      // The job may replace files that it did not deliver.
  std::vector<std::string> result_paths;
  std::map<ObjectIndex, std::string> upload_paths;  // Of [files]; absolute.
};

struct ClaimOptions {
  bool attaches = false;  // Return the claim of a live job with the same definition, if there is one.
  // Lists the jobs of the scheduler in use. A job that it does not list is live while a process has its claim open.
  std::function<absl::StatusOr<std::vector<pb::JobStatus>>()> list_jobs;
  std::function<void(std::string_view)> on_notice;
  // Returns the definition digest of a live job, which the claim of a collector lacks. May be null.
  std::function<absl::StatusOr<uint64_t>(JobId)> fetch_definition_digest = nullptr;
};

// An open claim. The claim itself outlives the process, until it is released or a later job evicts it.
class ResultClaim {
 public:
  // Returns kAlreadyExists, with a message that names the other job, if a path of `record` is, contains or lies in
  // a result path of a live job. Waits while such a job is being submitted. Requires ResultDirectory::prepare.
  static absl::StatusOr<std::unique_ptr<ResultClaim>> acquire(const std::filesystem::path& directory,
                                                              ClaimRecord record, const ClaimOptions& options);
  // Returns kNotFound if the job with `token` has no claim in `directory`.
  static absl::StatusOr<std::unique_ptr<ResultClaim>> open(const std::filesystem::path& directory, uint64_t token);
  // Releases the claim if its job was never submitted.
  ~ResultClaim();

  const ClaimRecord& get_record() const { return record_; }
  const std::filesystem::path& get_directory() const { return directory_; }
  // Holds the claim's files, and the lock of the process that uploads for the job.
  std::filesystem::path get_path() const;
  // False once the claim is released or evicted. Stays valid while the caller holds the metadata lock.
  bool is_held() const;
  // Returns the first of `paths` that is, contains or lies in a claimed path.
  std::optional<std::string> find_overlapping_path(const std::vector<std::string>& paths) const;

  // Returns the other claims in the directory whose jobs are live or being submitted.
  absl::StatusOr<std::vector<ClaimRecord>> list_other_live_claims(const ClaimOptions& options) const;

  // Removes the claims that `acquire` found in the way and not live, which stops their collectors.
  absl::Status evict_previous_owners();
  absl::Status record_job(JobId job);
  absl::Status allow_overwrite();
  // For a job whose files have moved since its submit.
  absl::Status update_upload_paths(const std::map<ObjectIndex, std::string>& paths);
  absl::Status release();

 private:
  ResultClaim(std::filesystem::path directory, ClaimRecord record);

  // These require the metadata lock.
  absl::Status create_file();
  absl::Status open_file_shared();

  // Fails if a live job reaches a result path from another results directory, as out/qc does for out.
  absl::Status check_other_directories(const ClaimOptions& options);
  absl::Status append_lines(std::string_view lines);

  const std::filesystem::path directory_;
  ClaimRecord record_;
  FileDescriptor file_;  // With a shared flock.
  bool is_created_here_ = false;
  std::vector<std::pair<std::filesystem::path, uint64_t>> previous_claims_;  // Results directories and tokens.
};

// Returns ClaimOptions::list_jobs for the scheduler of `client`, which must outlive it.
decltype(ClaimOptions::list_jobs) make_job_lister(SchedulerClient& client);

}  // namespace handoff
