// The steps of an export that differ between file:// and S3. Every `results_url` here ends with a slash.
#pragma once

#include <mutex>
#include <set>

#include "protocol/worker.pb.h"
#include "storage/export_records.h"

namespace handoff {

struct ExportContext {
  Storage& storage;
  const pb::ExportResults& order;
  std::span<const int> descriptors;
  std::string results_url;
  ExportId id;
  TimeUs lease_us = 0;
  uint64_t writer_id = 0;
  EpochOwners& epoch_owners;
  // The path and the version of each result that this job has exported before, unless that was a repetition.
  std::set<std::pair<std::string, std::string>> own_versions;
  // The path and the token of each S3 upload of this job's aborted exports, which may have completed.
  std::set<std::pair<std::string, std::string>> own_uploads;
  // The paths of those that have replaced equal bytes without a backup.
  std::set<std::string> repeated_upload_paths;

  FileDigest get_digest(size_t result_index) const;
  // Returns kDataLoss unless the replica has its digest. Leaves its descriptor at offset 0.
  absl::Status verify_replica(size_t result_index) const;
  absl::Status write_marker(const pb::ExportIntent& plan) const;
  // Never replaces a record, so a request that arrives late leaves the receipt intact. Returns kAlreadyExists if a job
  // from before a deletion of the location has a record with the same id.
  absl::Status create_intent(const pb::ExportIntent& intent) const;
  absl::Status write_receipt(const pb::ExportReceipt& receipt) const;
  // Whether `record` is from the job of this export.
  bool is_own_record(const pb::ExportRecord& record) const;
  // Returns kAborted if a higher epoch exists, or this one belongs to another writer.
  absl::Status check_epoch() const;
  // Also returns kAborted if the job has a higher export, and otherwise the lower exports of the task.
  absl::StatusOr<std::vector<ExportId>> check_fence() const;
};

// After abort_file_export or abort_s3_export has returned for its intent, no method changes a result.
class StagedExport {
 public:
  virtual ~StagedExport() = default;

  // Adds the paths of the uploads that start_uploads will create to `plan`, which must outlive this object.
  virtual absl::Status plan_uploads(pb::ExportIntent* /*plan*/) { return absl::OkStatus(); }
  // Creates what can be aborted, and adds it to `intent`, also if it fails midway. Writes no result's bytes. `intent`
  // must outlive this object, because publish_results adds the uploads of its backups.
  virtual absl::Status start_uploads(pb::ExportIntent* intent) = 0;
  // Writes the bytes where no reader sees them.
  virtual absl::Status write_contents() = 0;
  // Moves aside what occupies the paths, makes the results visible and durable, and returns their versions.
  virtual absl::StatusOr<std::vector<std::string>> publish_results() = 0;
  // Aborts the uploads to the same paths that no intent names: their worker has died before it wrote its intent, or the
  // reply with their id was lost. Requires that publish_results has succeeded.
  virtual absl::Status abort_orphaned_uploads() { return absl::OkStatus(); }

  // Whether publish_results has called add_repeated_path for the result `path`, or for an object in it.
  bool is_repetition(const std::string& path) const {
    const std::lock_guard lock(repetition_mutex_);
    const auto member = repeated_paths_.lower_bound(path + "/");
    return repeated_paths_.contains(path) || (member != repeated_paths_.end() && member->starts_with(path + "/"));
  }

 protected:
  // Records that an occupant got no backup although this job is not known to have brought its bytes. Thread-safe.
  void add_repeated_path(std::string path) const {
    const std::lock_guard lock(repetition_mutex_);
    repeated_paths_.insert(std::move(path));
  }

 private:
  mutable std::mutex repetition_mutex_;
  mutable std::set<std::string> repeated_paths_;
};

// `context` must outlive the result.
std::unique_ptr<StagedExport> make_file_export(const ExportContext& context);
std::unique_ptr<StagedExport> make_s3_export(const ExportContext& context);

absl::Status abort_file_export(std::string_view results_url, const ExportId& id, const pb::ExportIntent& intent);
absl::Status abort_s3_export(Storage& storage, std::string_view results_url, const pb::ExportIntent& intent);

// Returns the first free URL of .handoff/replaced/NAME/PATH, .handoff/replaced/NAME.1/PATH and so on.
absl::StatusOr<std::string> choose_backup_url(Storage& storage, std::string_view results_url, std::string_view name,
                                              std::string_view path);

}  // namespace handoff
