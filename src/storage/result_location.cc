#include "storage/result_location.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "base/sleep.h"
#include "storage/export_records.h"
#include "storage/parallel_calls.h"
#include "storage/s3_upload.h"
#include "storage/storage_errors.h"
#include "storage/url.h"

namespace handoff {
namespace {

// Here and below, the epochs are at least `min_epoch` and below `end_epoch`.
absl::StatusOr<std::vector<ExportId>> list_marked_ids(Storage& storage, const std::string& url, uint64_t min_epoch,
                                                      uint64_t end_epoch) {
  HANDOFF_ASSIGN_OR_RETURN(std::vector<ExportId> ids, list_marked_exports(storage, url));
  std::erase_if(ids, [&](const ExportId& id) { return id.epoch < min_epoch || id.epoch >= end_epoch; });
  return ids;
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

absl::StatusOr<std::vector<StoredRecord>> read_marked_records(Storage& storage, const std::string& url,
                                                              uint64_t min_epoch, uint64_t end_epoch) {
  HANDOFF_ASSIGN_OR_RETURN(std::vector<ExportId> ids, list_marked_ids(storage, url, min_epoch, end_epoch));
  std::vector<StoredRecord> records;
  for (ExportId& id : ids) records.push_back({std::move(id)});
  HANDOFF_RETURN_IF_ERROR(read_records(storage, url, records));
  return records;
}

// Returns the receipts of `marked_records` and of the bundles. A marker is removed only after its bundle was written,
// so the bundles must be listed last.
absl::StatusOr<std::vector<pb::ExportReceipt>> collect_receipts(Storage& storage, const std::string& url,
                                                                std::vector<StoredRecord> marked_records,
                                                                uint64_t min_epoch, uint64_t end_epoch) {
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::string> urls, list_bundle_urls(storage, url, min_epoch, end_epoch));
  std::vector<pb::ReceiptBundle> bundles(urls.size());
  HANDOFF_RETURN_IF_ERROR(run_until_error(urls.size(), kSmallRequestConcurrency, [&](size_t index) {
    return read_bundle(storage, urls[index], &bundles[index]);
  }));
  std::vector<pb::ExportReceipt*> sources;
  for (pb::ReceiptBundle& bundle : bundles) {
    for (pb::ExportReceipt& receipt : *bundle.mutable_receipts()) sources.push_back(&receipt);
  }
  for (auto& [id, record] : marked_records) {
    if (record.has_receipt() && id.epoch >= min_epoch) sources.push_back(record.mutable_receipt());
  }
  const auto get_key = [](const pb::ExportReceipt* receipt) {
    return std::tuple(receipt->epoch(), receipt->commit().journal_position(), receipt->sequence(),
                      std::string_view(receipt->task_name()), std::string_view(receipt->commit().job_token()));
  };
  std::ranges::sort(sources, {}, get_key);
  std::vector<pb::ExportReceipt> receipts;
  receipts.reserve(sources.size());
  for (pb::ExportReceipt* const source : sources) {
    if (receipts.empty() || get_key(&receipts.back()) != get_key(source)) receipts.push_back(std::move(*source));
  }
  return receipts;
}

}  // namespace

ResultLocation::ResultLocation(Storage& storage, std::string_view results_url)
    : storage_(storage), url_(join_url(results_url, "")) {}

absl::StatusOr<std::vector<uint64_t>> ResultLocation::list_epochs() const {
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<ListedManifest> manifests, list_manifests(storage_, url_));
  std::vector<uint64_t> epochs;
  epochs.reserve(manifests.size());
  for (const ListedManifest& manifest : manifests) epochs.push_back(manifest.epoch);
  return epochs;
}

absl::StatusOr<std::string> ResultLocation::read_manifest(uint64_t epoch) const {
  return storage_.read_object(get_manifest_url(url_, epoch));
}

absl::Status ResultLocation::create_epoch(uint64_t epoch, std::string_view manifest) const {
  const std::string url = get_manifest_url(url_, epoch);
  const absl::Status status = storage_.create_object(url, manifest);
  if (!status.ok() && !absl::IsAlreadyExists(status)) return status;
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<uint64_t> epochs, list_epochs());
  return std::ranges::binary_search(epochs, epoch) ? status : describe_unlisted_object(url);
}

absl::StatusOr<std::vector<pb::ExportReceipt>> ResultLocation::abort_lower_exports(uint64_t epoch, TimeUs lease_us,
                                                                                   uint64_t min_epoch) const {
  HANDOFF_ASSIGN_OR_RETURN(std::vector<StoredRecord> records, read_marked_records(storage_, url_, 0, epoch));
  HANDOFF_RETURN_IF_ERROR(abort_intents(storage_, url_, records, lease_us));
  HANDOFF_RETURN_IF_ERROR(abort_planned_uploads(storage_, url_, records));
  return collect_receipts(storage_, url_, std::move(records), min_epoch, epoch);
}

absl::Status ResultLocation::abort_unfinished_exports(uint64_t last_epoch) const {
  // A request of a killed or cancelled export may start an upload after the first pass.
  constexpr TimeUs kLateRequestUs = 5 * kSecond;
  for (const bool is_last_pass : {false, true}) {
    HANDOFF_ASSIGN_OR_RETURN(std::vector<StoredRecord> records, read_marked_records(storage_, url_, 0, last_epoch + 1));
    // Nothing reads the results next, so the abort need not wait for uploads that are just completing.
    HANDOFF_RETURN_IF_ERROR(abort_intents(storage_, url_, records, /*min_wait_us=*/std::nullopt));
    HANDOFF_RETURN_IF_ERROR(abort_planned_uploads(storage_, url_, records));
    const auto has_receipt = [](const StoredRecord& stored) { return stored.record.has_receipt(); };
    if (is_last_pass || !has_scheme(url_, UrlScheme::kS3) || std::ranges::all_of(records, has_receipt)) break;
    sleep_unless_stopped(CancellationScope::get_token(), kLateRequestUs);
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<pb::ExportReceipt>> ResultLocation::read_receipts(uint64_t min_epoch) const {
  HANDOFF_ASSIGN_OR_RETURN(std::vector<StoredRecord> records,
                           read_marked_records(storage_, url_, min_epoch, UINT64_MAX));
  return collect_receipts(storage_, url_, std::move(records), min_epoch, UINT64_MAX);
}

absl::Status ResultLocation::remove_receipts(uint64_t epoch) const {
  HANDOFF_ASSIGN_OR_RETURN(std::vector<ExportId> ids, list_marked_ids(storage_, url_, 0, epoch));
  HANDOFF_ASSIGN_OR_RETURN(std::vector<std::string> urls, list_bundle_urls(storage_, url_, 0, epoch));
  if (has_scheme(url_, UrlScheme::kFile)) {
    // For is_exported_directory, an intent stays until the next export of its task if it may have published a
    // directory.
    std::vector<StoredRecord> records;
    for (ExportId& id : std::exchange(ids, {})) records.push_back({std::move(id)});
    HANDOFF_RETURN_IF_ERROR(read_records(storage_, url_, records));
    const auto is_directory = [&](const pb::ExportIntent::Upload& upload) {
      return storage_.stat_object(url_ + upload.path()).value_or(ObjectInfo()).is_directory;
    };
    for (const auto& [id, record] : records) {
      if (std::ranges::any_of(record.intent().uploads(), is_directory)) {
        urls.push_back(id.get_marker_url(url_));
      } else {
        ids.push_back(id);
      }
    }
  }
  HANDOFF_RETURN_IF_ERROR(remove_records(storage_, url_, ids));
  return storage_.remove_objects(urls);
}

absl::StatusOr<bool> ResultLocation::is_exported_directory(std::string_view task_name, const std::string& path) const {
  if (has_scheme(url_, UrlScheme::kS3)) {
    const std::string directory_url = url_ + path + '/';
    HANDOFF_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> entries, storage_.list_objects(directory_url));
    const absl::Status status = run_until_error(entries.size(), kSmallRequestConcurrency, [&](size_t index) {
      if (entries[index].is_directory) return absl::OkStatus();
      const absl::StatusOr<std::string> token =
          read_upload_token(*storage_.get_s3_client(), directory_url + entries[index].name);
      if (!token.ok()) return absl::IsNotFound(token.status()) ? absl::OkStatus() : token.status();
      return token->empty() ? absl::AlreadyExistsError("") : absl::OkStatus();
    });
    if (!absl::IsAlreadyExists(status)) HANDOFF_RETURN_IF_ERROR(status);
    return status.ok();
  }
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<ExportId> ids,
                           list_task_exports(storage_, url_, ExportId::from_task(task_name, 0, 0).task_hash));
  std::vector<StoredRecord> records;
  records.reserve(ids.size());
  for (const ExportId& id : ids) records.push_back({id});
  HANDOFF_RETURN_IF_ERROR(read_records(storage_, url_, records));
  const auto has_path = [&](const auto& entry) { return entry.path() == path; };
  const auto is_directory_result = [&](const auto& result) {
    return has_path(result) && result.content().is_directory();
  };
  return std::ranges::any_of(records, [&](const StoredRecord& stored) {
    return std::ranges::any_of(stored.record.intent().uploads(), has_path) ||
           std::ranges::any_of(stored.record.receipt().results(), is_directory_result);
  });
}

absl::StatusOr<std::vector<std::optional<ResultVersion>>> ResultLocation::read_result_versions(
    std::span<const ResultPath> results) const {
  return read_stored_versions(storage_, url_, results);
}

absl::StatusOr<FileDigest> ResultLocation::hash_result(const ResultPath& result) const {
  return hash_stored_result(storage_, url_, result);
}

}  // namespace handoff
