#include "storage/result_location.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "storage/export_records.h"
#include "storage/parallel_calls.h"
#include "storage/url.h"

namespace handoff {
namespace {

// The exports are listed concurrently by the first digit of their hashes.
constexpr std::string_view kHashDigits = "0123456789abcdef";

// Returns the sorted exports whose epochs are at least `min_epoch` and below `end_epoch`.
absl::StatusOr<std::vector<ExportId>> list_all_exports(Storage& storage, const std::string& url, uint64_t min_epoch,
                                                       uint64_t end_epoch) {
  std::mutex mutex;
  std::vector<ExportId> all_ids;
  HANDOFF_RETURN_IF_ERROR(run_until_error(kHashDigits.size(), kHashDigits.size(), [&](size_t index) {
    HANDOFF_ASSIGN_OR_RETURN(std::vector<ExportId> ids, list_exports(storage, url, kHashDigits.substr(index, 1)));
    const std::lock_guard lock(mutex);
    for (ExportId& id : ids) {
      if (id.epoch >= min_epoch && id.epoch < end_epoch) all_ids.push_back(std::move(id));
    }
    return absl::OkStatus();
  }));
  std::ranges::sort(all_ids);
  return all_ids;
}

absl::StatusOr<std::vector<std::string>> list_bundle_urls(Storage& storage, const std::string& url, uint64_t min_epoch,
                                                          uint64_t end_epoch) {
  const std::string directory_url = join_url(url, kBundleDirectory);
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> entries, storage.list_objects(directory_url));
  std::vector<std::string> urls;
  for (const ObjectInfo& entry : entries) {
    if (uint64_t epoch = 0;
        absl::SimpleAtoi(entry.name.substr(0, entry.name.find('.')), &epoch) && epoch >= min_epoch && epoch < end_epoch)
      urls.push_back(directory_url + entry.name);
  }
  return urls;
}

// Fills those of the sorted `records` that a bundle has. A bundle that has vanished or is damaged only costs requests.
absl::Status read_bundles(Storage& storage, std::span<const std::string> urls, std::span<StoredRecord> records) {
  std::mutex mutex;
  return run_until_error(urls.size(), kSmallRequestConcurrency, [&](size_t index) {
    const absl::StatusOr<std::string> contents = storage.read_object(urls[index]);
    if (absl::IsUnavailable(contents.status())) return contents.status();
    pb::ReceiptBundle bundle;
    if (!contents.ok() || !bundle.ParseFromString(*contents) || bundle.format_version() != kExportFormatVersion)
      return absl::OkStatus();
    for (pb::ExportReceipt& receipt : *bundle.mutable_receipts()) {
      const ExportId id = ExportId::from_task(receipt.task_name(), receipt.epoch(), receipt.sequence());
      const auto stored = std::ranges::lower_bound(records, id, {}, &StoredRecord::id);
      const std::lock_guard lock(mutex);
      if (stored != records.end() && stored->id == id) *stored->record.mutable_receipt() = std::move(receipt);
    }
    return absl::OkStatus();
  });
}

absl::StatusOr<std::vector<StoredRecord>> read_all_records(Storage& storage, const std::string& url, uint64_t min_epoch,
                                                           uint64_t end_epoch) {
  HANDOFF_ASSIGN_OR_RETURN(std::vector<ExportId> ids, list_all_exports(storage, url, min_epoch, end_epoch));
  std::vector<StoredRecord> records;
  if (ids.empty()) return records;
  records.reserve(ids.size());
  for (ExportId& id : ids) records.push_back({std::move(id)});
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::string> bundle_urls,
                           list_bundle_urls(storage, url, min_epoch, end_epoch));
  HANDOFF_RETURN_IF_ERROR(read_bundles(storage, bundle_urls, records));
  HANDOFF_RETURN_IF_ERROR(read_records(storage, url, records));
  return records;
}

std::vector<pb::ExportReceipt> sort_receipts(std::vector<StoredRecord> records, uint64_t min_epoch) {
  // Moving a message is slow, so only these keys are sorted.
  std::vector<std::tuple<uint64_t, uint64_t, uint64_t, size_t>> keys;
  for (size_t index = 0; index < records.size(); ++index) {
    const auto& [id, record] = records[index];
    if (record.has_receipt() && id.epoch >= min_epoch)
      keys.emplace_back(id.epoch, record.receipt().commit().journal_position(), id.sequence, index);
  }
  std::ranges::sort(keys);
  std::vector<pb::ExportReceipt> receipts;
  receipts.reserve(keys.size());
  for (const auto& [epoch, position, sequence, index] : keys)
    receipts.push_back(std::move(*records[index].record.mutable_receipt()));
  return receipts;
}

}  // namespace

ResultLocation::ResultLocation(Storage& storage, std::string_view results_url)
    : storage_(storage), url_(join_url(results_url, "")) {}

absl::StatusOr<std::vector<uint64_t>> ResultLocation::list_epochs() const {
  return list_manifest_epochs(storage_, url_);
}

absl::StatusOr<std::string> ResultLocation::read_manifest(uint64_t epoch) const {
  return storage_.read_object(get_manifest_url(url_, epoch));
}

absl::Status ResultLocation::create_epoch(uint64_t epoch, std::string_view manifest) const {
  return storage_.create_object(get_manifest_url(url_, epoch), manifest);
}

absl::StatusOr<std::vector<pb::ExportReceipt>> ResultLocation::abort_lower_exports(uint64_t epoch, TimeUs lease_us,
                                                                                   uint64_t min_epoch) const {
  HANDOFF_ASSIGN_OR_RETURN(std::vector<StoredRecord> records, read_all_records(storage_, url_, 0, epoch));
  HANDOFF_RETURN_IF_ERROR(abort_intents(storage_, url_, records, lease_us));
  return sort_receipts(std::move(records), min_epoch);
}

absl::StatusOr<std::vector<pb::ExportReceipt>> ResultLocation::read_receipts(uint64_t min_epoch) const {
  HANDOFF_ASSIGN_OR_RETURN(std::vector<StoredRecord> records, read_all_records(storage_, url_, min_epoch, UINT64_MAX));
  return sort_receipts(std::move(records), min_epoch);
}

absl::Status ResultLocation::remove_receipts(uint64_t epoch) const {
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<ExportId> ids, list_all_exports(storage_, url_, 0, epoch));
  HANDOFF_RETURN_IF_ERROR(remove_records(storage_, url_, ids));
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::string> bundle_urls, list_bundle_urls(storage_, url_, 0, epoch));
  return storage_.remove_objects(bundle_urls);
}

absl::StatusOr<std::vector<std::optional<ResultVersion>>> ResultLocation::read_result_versions(
    std::span<const ResultPath> results) const {
  return read_stored_versions(storage_, url_, results);
}

absl::StatusOr<FileDigest> ResultLocation::hash_result(const ResultPath& result) const {
  return hash_stored_result(storage_, url_, result);
}

}  // namespace handoff
