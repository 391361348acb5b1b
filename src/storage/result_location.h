// A client's access to a results URL. docs/formats.md describes the layout below .handoff/.
#pragma once

#include <optional>

#include "storage/receipt.pb.h"
#include "storage/result_version.h"

namespace handoff {

// Thread-safe. Errors and cancellation are as in storage.h.
class ResultLocation {
 public:
  // `storage` must outlive this object.
  ResultLocation(Storage& storage, std::string_view results_url);

  // Returns the epochs that have a manifest, in ascending order.
  absl::StatusOr<std::vector<uint64_t>> list_epochs() const;
  absl::StatusOr<std::string> read_manifest(uint64_t epoch) const;
  // Obtains `epoch`, or returns kAlreadyExists. `manifest` must differ from that of any other submit. Returns
  // kInvalidArgument if the storage does not list it, because every export and resume depends on listings.
  absl::Status create_epoch(uint64_t epoch, std::string_view manifest) const;

  // Requires that the caller has created `epoch`. Aborts the exports of lower epochs, and waits for their leases, and
  // at least for `lease_us`, if there were any in S3. From then on no such export changes a result. Returns the
  // receipts of the epochs from `min_epoch` on, like read_receipts.
  absl::StatusOr<std::vector<pb::ExportReceipt>> abort_lower_exports(uint64_t epoch, TimeUs lease_us,
                                                                     uint64_t min_epoch = 0) const;

  // Aborts the exports up to `last_epoch` that have no receipt, with their uploads, after their job has ended.
  absl::Status abort_unfinished_exports(uint64_t last_epoch) const;

  // Returns the receipts of the epochs from `min_epoch` on, sorted by epoch, journal position and sequence. A task may
  // have several. Writes nothing. A record in an unknown format is kUnimplemented.
  absl::StatusOr<std::vector<pb::ExportReceipt>> read_receipts(uint64_t min_epoch = 0) const;

  // Afterwards no method returns a receipt of an epoch below `epoch`. Requires that abort_lower_exports has succeeded
  // for it or a higher one.
  absl::Status remove_receipts(uint64_t epoch) const;

  // Returns the version of each of `results`, or nothing where it is missing or of the other type. Reads no result. In
  // S3 it lists prefixes of the keys concurrently.
  absl::StatusOr<std::vector<std::optional<ResultVersion>>> read_result_versions(
      std::span<const ResultPath> results) const;

  // Whether only exports have written the directory at `path`, a result of `task_name` that no receipt may have. In S3,
  // the objects show that, and in a file system the record of the export.
  absl::StatusOr<bool> is_exported_directory(std::string_view task_name, const std::string& path) const;
  // Reads a result, and returns the size and the checksum that it would have as a replica. A directory in S3 passes
  // through the temporary directory.
  absl::StatusOr<FileDigest> hash_result(const ResultPath& result) const;

 private:
  Storage& storage_;
  const std::string url_;  // Ends with a slash.
};

}  // namespace handoff
