#include "storage/export_records.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "base/sleep.h"
#include "storage/parallel_calls.h"
#include "storage/staged_export.h"
#include "storage/storage_errors.h"

namespace handoff {
namespace {

constexpr std::string_view kExportDirectory = ".handoff/exports/";
constexpr std::string_view kManifestPrefix = "manifest-";
constexpr std::string_view kMarkerDirectory = ".handoff/pending/";

template <typename Message>
absl::Status read_message(Storage& storage, const std::string& url, Message* message) {
  const absl::StatusOr<std::string> contents = storage.read_object(url);
  if (!contents.ok()) return absl::IsNotFound(contents.status()) ? absl::OkStatus() : contents.status();
  if (message->ParseFromString(*contents) && message->format_version() == kExportFormatVersion) return absl::OkStatus();
  return make_storage_error(
      absl::StatusCode::kUnimplemented, url,
      fmt::format("it is damaged or from a later release; expected format_version={}", kExportFormatVersion));
}

// After `name_prefix`, the name of each entry is TASK_HASH.EPOCH.SEQUENCE. Temporary files have other names.
absl::StatusOr<std::vector<ExportId>> list_ids(Storage& storage, const std::string& directory_url,
                                               const std::string& name_prefix) {
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> entries, storage.list_objects(directory_url));
  std::vector<ExportId> ids;
  for (const ObjectInfo& entry : entries) {
    const std::vector<std::string> fields = absl::StrSplit(name_prefix + entry.name, '.');
    if (ExportId id{fields[0]};
        fields.size() == 3 && absl::SimpleAtoi(fields[1], &id.epoch) && absl::SimpleAtoi(fields[2], &id.sequence))
      ids.push_back(std::move(id));
  }
  return ids;
}

}  // namespace

ExportId ExportId::from_task(std::string_view task_name, uint64_t epoch, uint64_t sequence) {
  return {format_checksum(hash_bytes(task_name)), epoch, sequence};
}

ExportId ExportId::from_receipt(const pb::ExportReceipt& receipt) {
  return from_task(receipt.task_name(), receipt.epoch(), receipt.sequence());
}

std::string ExportId::get_marker_url(std::string_view results_url) const {
  return fmt::format("{}{}{}.{}.{}", results_url, kMarkerDirectory, task_hash, epoch, sequence);
}

std::string ExportId::get_record_url(std::string_view results_url) const {
  return fmt::format("{}{}{}/{}.{}", results_url, kExportDirectory, task_hash, epoch, sequence);
}

std::string get_manifest_url(std::string_view results_url, uint64_t epoch) {
  return fmt::format("{}.handoff/{}{}", results_url, kManifestPrefix, epoch);
}

absl::StatusOr<std::vector<ListedManifest>> list_manifests(Storage& storage, std::string_view results_url) {
  HANDOFF_ASSIGN_OR_RETURN(
      const std::vector<ObjectInfo> entries,
      storage.list_objects(fmt::format("{}.handoff/{}", results_url, kManifestPrefix), {.is_recursive = false}));
  std::vector<ListedManifest> manifests;
  for (const ObjectInfo& entry : entries) {
    if (uint64_t epoch = 0; absl::SimpleAtoi(entry.name.substr(kManifestPrefix.size()), &epoch))
      manifests.push_back({epoch, entry.change_stamp});
  }
  std::ranges::sort(manifests, {}, &ListedManifest::epoch);
  return manifests;
}

uint64_t compute_writer_id(std::string_view job_token) { return hash_bytes(job_token).low; }

std::string compute_backup_name(std::string_view job_token) {
  return fmt::format("{:016x}", compute_writer_id(job_token));
}

absl::StatusOr<bool> EpochOwners::has_other_owner(Storage& storage, std::string_view results_url,
                                                  const ListedManifest& manifest, uint64_t writer_id) {
  constexpr size_t kHeadBytes = 256;
  constexpr size_t kMaxKeyCount = 1024;
  const std::string url = get_manifest_url(results_url, manifest.epoch);
  const std::string key = fmt::format("{} {} {}", writer_id, manifest.change_stamp, url);
  if (const std::lock_guard lock(mutex_); confirmed_keys_.contains(key)) return false;
  std::string head;
  const absl::Status status =
      storage
          .download_object(url, {},
                           [&](std::string_view bytes) {
                             head += bytes.substr(0, kHeadBytes - head.size());
                             return head.size() < kHeadBytes ? absl::OkStatus() : absl::CancelledError();
                           })
          .status();
  if (head.size() < kHeadBytes) HANDOFF_RETURN_IF_ERROR(status);
  // The second line starts with "epoch", a random number, and the epoch and the token of the last job.
  const std::vector<std::string> fields = absl::StrSplit(head.substr(head.find('\n') + 1), '\t');
  if (uint64_t owner_id = 0;
      fields.size() > 3 &&
      absl::SimpleHexAtoi(fields[fields[2] == std::to_string(manifest.epoch) ? 3 : 1], &owner_id) &&
      owner_id != writer_id)
    return true;
  const std::lock_guard lock(mutex_);
  if (confirmed_keys_.size() == kMaxKeyCount) confirmed_keys_.clear();
  confirmed_keys_.insert(key);
  return false;
}

absl::StatusOr<std::vector<ExportId>> list_task_exports(Storage& storage, std::string_view results_url,
                                                        std::string_view task_hash) {
  return list_ids(storage, fmt::format("{}{}{}/", results_url, kExportDirectory, task_hash),
                  fmt::format("{}.", task_hash));
}

absl::StatusOr<std::vector<ExportId>> list_marked_exports(Storage& storage, std::string_view results_url) {
  return list_ids(storage, join_url(results_url, kMarkerDirectory), "");
}

absl::Status read_bundle(Storage& storage, const std::string& url, pb::ReceiptBundle* bundle) {
  return read_message(storage, url, bundle);
}

absl::Status read_records(Storage& storage, std::string_view results_url, std::span<StoredRecord> records) {
  return run_until_error(records.size(), kSmallRequestConcurrency, [&](size_t index) {
    auto& [id, record] = records[index];
    if (record.kind_case() != pb::ExportRecord::KIND_NOT_SET) return absl::OkStatus();
    return read_message(storage, id.get_record_url(results_url), &record);
  });
}

absl::Status abort_intents(Storage& storage, std::string_view results_url, std::span<StoredRecord> records,
                           std::optional<TimeUs> min_wait_us) {
  std::vector<StoredRecord*> intents;
  for (StoredRecord& stored : records) {
    if (stored.record.has_intent()) intents.push_back(&stored);
  }
  if (intents.empty()) return absl::OkStatus();
  HANDOFF_ASSIGN_OR_RETURN(const Url location, parse_url(results_url));
  const bool is_s3 = location.scheme == UrlScheme::kS3;
  HANDOFF_RETURN_IF_ERROR(run_until_error(intents.size(), kConcurrentFileCount, [&](size_t index) {
    const auto& [id, record] = *intents[index];
    return is_s3 ? abort_s3_export(storage, results_url, record.intent())
                 : abort_file_export(results_url, id, record.intent());
  }));
  // An intent without uploads may have sent a deletion.
  if (is_s3 && min_wait_us) {
    TimeUs wait_us = *min_wait_us;
    for (const StoredRecord* stored : intents)
      wait_us = std::max<TimeUs>(wait_us, stored->record.intent().lease_us() / 4 * 5);
    sleep_unless_stopped(CancellationScope::get_token(), wait_us);
  }
  for (StoredRecord* stored : intents) stored->record.Clear();
  return read_records(storage, results_url, records);
}

absl::Status abort_planned_uploads(Storage& storage, std::string_view results_url,
                                   std::span<const StoredRecord> records) {
  if (!has_scheme(results_url, UrlScheme::kS3)) return absl::OkStatus();
  return run_until_error(records.size(), kConcurrentFileCount, [&](size_t index) {
    if (records[index].record.has_receipt()) return absl::OkStatus();
    HANDOFF_ASSIGN_OR_RETURN(const pb::ExportIntent plan, read_marker(storage, results_url, records[index].id));
    return abort_s3_export(storage, results_url, plan);
  });
}

absl::StatusOr<pb::ExportIntent> read_marker(Storage& storage, std::string_view results_url, const ExportId& id) {
  pb::ExportRecord marker;
  HANDOFF_RETURN_IF_ERROR(read_message(storage, id.get_marker_url(results_url), &marker));
  return std::move(*marker.mutable_intent());
}

absl::Status remove_records(Storage& storage, std::string_view results_url, std::span<const ExportId> ids) {
  std::vector<std::string> urls;
  for (const ExportId& id : ids) urls.push_back(id.get_record_url(results_url));
  HANDOFF_ASSIGN_OR_RETURN(const Url location, parse_url(results_url));
  if (location.scheme == UrlScheme::kFile) {
    HANDOFF_RETURN_IF_ERROR(run_until_error(urls.size(), kSmallRequestConcurrency,
                                            [&](size_t index) { return storage.remove_upload(urls[index]); }));
    urls.clear();
  }
  for (const ExportId& id : ids) urls.push_back(id.get_marker_url(results_url));
  return storage.remove_objects(urls);
}

}  // namespace handoff
