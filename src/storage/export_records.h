// The epochs, intents and receipts below RESULTS/.handoff/, which docs/formats.md describes. Every `results_url` here
// ends with a slash.
#pragma once

#include <mutex>
#include <set>

#include <compare>

#include "storage/receipt.pb.h"
#include "storage/storage.h"

namespace handoff {

inline constexpr uint32_t kExportFormatVersion = 1;
inline constexpr std::string_view kBackupDirectory = ".handoff/replaced/";
inline constexpr std::string_view kBundleDirectory = ".handoff/receipts/";

// Identifies an export and its record. Among those of one task, the greater one wins.
struct ExportId {
  std::string task_hash;
  uint64_t epoch = 0;
  uint64_t sequence = 0;

  static ExportId from_task(std::string_view task_name, uint64_t epoch, uint64_t sequence);
  static ExportId from_receipt(const pb::ExportReceipt& receipt);
  std::string get_record_url(std::string_view results_url) const;
  // The marker exists from before the uploads until a bundle has the receipt. It saves a client the listing of all
  // records, which stay as fences.
  std::string get_marker_url(std::string_view results_url) const;
  auto operator<=>(const ExportId&) const = default;
};

struct StoredRecord {
  ExportId id;
  pb::ExportRecord record;  // Has neither kind if it was removed.
};

std::string get_manifest_url(std::string_view results_url, uint64_t epoch);
struct ListedManifest {
  uint64_t epoch = 0;
  std::string change_stamp;
};

// In ascending order.
absl::StatusOr<std::vector<ListedManifest>> list_manifests(Storage& storage, std::string_view results_url);

// Identifies the job with `job_token` in a manifest.
uint64_t compute_writer_id(std::string_view job_token);
// Returns ExportIntent::backup_name.
std::string compute_backup_name(std::string_view job_token);

// Tells the epochs of a writer from those with equal numbers, which follow the deletion of a location. Thread-safe.
class EpochOwners {
 public:
  // Whether the manifest names another writer than `writer_id`: another job, or for an epoch without one, another
  // random number. Reads its first lines unless this object has done so for the same change stamp.
  absl::StatusOr<bool> has_other_owner(Storage& storage, std::string_view results_url, const ListedManifest& manifest,
                                       uint64_t writer_id);

 private:
  std::mutex mutex_;
  std::set<std::string> confirmed_keys_;
};

// Returns the exports of one task that have a record.
absl::StatusOr<std::vector<ExportId>> list_task_exports(Storage& storage, std::string_view results_url,
                                                        std::string_view task_hash);
// Returns the exports that have a marker.
absl::StatusOr<std::vector<ExportId>> list_marked_exports(Storage& storage, std::string_view results_url);

// Leaves `bundle` empty if it was removed. An unknown format is kUnimplemented.
absl::Status read_bundle(Storage& storage, const std::string& url, pb::ReceiptBundle* bundle);

// Concurrently reads the records that have no kind yet. An unknown format is kUnimplemented.
absl::Status read_records(Storage& storage, std::string_view results_url, std::span<StoredRecord> records);

// Aborts the exports of those `records` that are intents, so that they change no result after the return. In S3 that
// includes a wait, because a deletion may be in transit, and a server may acknowledge an abort while it completes the
// upload. It lasts a quarter longer than the leases of the intents, and at least `min_wait_us`. Without that, nothing
// is awaited. Then reads those records again, because an export may have finished first.
absl::Status abort_intents(Storage& storage, std::string_view results_url, std::span<StoredRecord> records,
                           std::optional<TimeUs> min_wait_us);

// Whether a later repetition of the operation may succeed.
inline bool is_interruption(const absl::Status& status) {
  return absl::IsUnavailable(status) || absl::IsCancelled(status);
}

// Aborts every S3 upload to the paths that the markers of those `records` name which have no receipt. That includes the
// uploads whose ids no intent has. If it hits a later export, that one is ordered again.
absl::Status abort_planned_uploads(Storage& storage, std::string_view results_url,
                                   std::span<const StoredRecord> records);

// The result is empty if the marker was removed.
absl::StatusOr<pb::ExportIntent> read_marker(Storage& storage, std::string_view results_url, const ExportId& id);

// Also removes their markers, and the directories that become empty.
absl::Status remove_records(Storage& storage, std::string_view results_url, std::span<const ExportId> ids);

}  // namespace handoff
