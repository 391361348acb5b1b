#include "storage/staged_export.h"

#include <unistd.h>

#include "storage/storage_errors.h"
#include "storage/upload_reader.h"

namespace handoff {
namespace {

std::string encode_intent(const pb::ExportIntent& intent) {
  pb::ExportRecord record;
  record.set_format_version(kExportFormatVersion);
  *record.mutable_intent() = intent;
  return record.SerializeAsString();
}

absl::Status describe_successor(const ExportContext& context, const std::string& successor) {
  return make_storage_error(absl::StatusCode::kAborted, context.results_url + context.order.task_name(),
                            fmt::format("the export with epoch={} and sequence={} is superseded by {}",
                                        context.id.epoch, context.id.sequence, successor));
}

}  // namespace

FileDigest ExportContext::get_digest(size_t result_index) const {
  const pb::ObjectContent& content = order.results(result_index).content();
  return {content.size_bytes(), {content.checksum_low(), content.checksum_high()}};
}

absl::Status ExportContext::verify_replica(size_t result_index) const {
  ::lseek(descriptors[result_index], 0, SEEK_SET);
  return UploadReader(results_url + order.results(result_index).path(), descriptors[result_index],
                      get_digest(result_index))
      .read_remaining_blocks([](std::string_view) { return absl::OkStatus(); });
}

absl::Status ExportContext::write_marker(const pb::ExportIntent& plan) const {
  return storage.write_object(id.get_marker_url(results_url), encode_intent(plan));
}

absl::Status ExportContext::create_intent(const pb::ExportIntent& intent) const {
  return storage.create_object(id.get_record_url(results_url), encode_intent(intent));
}

absl::Status ExportContext::write_receipt(const pb::ExportReceipt& receipt) const {
  pb::ExportRecord record;
  record.set_format_version(kExportFormatVersion);
  *record.mutable_receipt() = receipt;
  return storage.write_object(id.get_record_url(results_url), record.SerializeAsString());
}

bool ExportContext::is_own_record(const pb::ExportRecord& record) const {
  const std::string& token = order.receipt().job_token();
  return record.has_receipt() ? record.receipt().commit().job_token() == token
                              : record.intent().backup_name() == compute_backup_name(token);
}

absl::Status ExportContext::check_epoch() const {
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<ListedManifest> manifests, list_manifests(storage, results_url));
  if (!manifests.empty() && manifests.back().epoch > id.epoch)
    return describe_successor(*this, get_manifest_url(results_url, manifests.back().epoch));
  const std::string url = get_manifest_url(results_url, id.epoch);
  // A worker without the mount would write to its own disk.
  if (manifests.empty() || manifests.back().epoch != id.epoch) {
    return make_storage_error(
        absl::StatusCode::kPermissionDenied, url,
        "the submit has written this manifest, but the worker does not see it; check the worker's "
        "mount or endpoint, or cancel the job if the manifest was deleted");
  }
  const absl::StatusOr<bool> has_other_owner =
      epoch_owners.has_other_owner(storage, results_url, manifests.back(), writer_id);
  if (!has_other_owner.ok()) return has_other_owner.status();
  return *has_other_owner ? describe_successor(*this, url + ", which another job has written after a deletion")
                          : absl::OkStatus();
}

// A submit removes the records of an epoch only after it has created a higher one, so the epochs are listed last. A
// record of a higher epoch that has no manifest is from before a deletion of the location, like one of another job.
absl::StatusOr<std::vector<ExportId>> ExportContext::check_fence() const {
  constexpr int kMaxListingCount = 5;
  for (int listing_count = 0; listing_count < kMaxListingCount; ++listing_count) {
    HANDOFF_ASSIGN_OR_RETURN(std::vector<ExportId> ids, list_task_exports(storage, results_url, id.task_hash));
    HANDOFF_RETURN_IF_ERROR(check_epoch());
    std::vector<StoredRecord> higher_records;
    for (const ExportId& other : ids) {
      if (other.epoch == id.epoch && other.sequence > id.sequence) higher_records.push_back({other});
    }
    HANDOFF_RETURN_IF_ERROR(read_records(storage, results_url, higher_records));
    bool has_removed_record = false;  // A still higher export may have replaced it.
    for (const auto& [other, record] : higher_records) {
      if (is_own_record(record)) return describe_successor(*this, other.get_record_url(results_url));
      has_removed_record |= record.kind_case() == pb::ExportRecord::KIND_NOT_SET;
    }
    std::erase_if(ids, [&](const ExportId& other) { return other >= id; });
    if (!has_removed_record) return ids;
  }
  return make_storage_error(absl::StatusCode::kUnavailable, id.get_record_url(results_url),
                            "the listing of its directory has records that do not exist");
}

absl::StatusOr<std::string> choose_backup_url(Storage& storage, std::string_view results_url, std::string_view name,
                                              std::string_view path) {
  for (size_t index = 0;; ++index) {
    const std::string directory_url =
        fmt::format("{}{}{}{}/", results_url, kBackupDirectory, name, index == 0 ? "" : fmt::format(".{}", index));
    const std::string url = join_url(directory_url, path);
    HANDOFF_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> entries,
                             storage.list_objects(url, {.is_recursive = false, .follows_links = false}));
    const std::string file_name = url.substr(url.rfind('/') + 1);
    bool is_taken = std::ranges::any_of(
        entries, [&](const ObjectInfo& entry) { return entry.name == file_name || entry.name == file_name + '/'; });
    // An earlier backup may be a file where this one needs a directory.
    for (size_t length = 0; !is_taken && (length = path.find('/', length + 1)) != path.npos;) {
      const absl::StatusOr<ObjectInfo> ancestor = storage.stat_object(join_url(directory_url, path.substr(0, length)));
      if (!absl::IsNotFound(ancestor.status())) HANDOFF_RETURN_IF_ERROR(ancestor.status());
      is_taken = ancestor.ok() && !ancestor->is_directory;
    }
    if (!is_taken) return url;
  }
}

}  // namespace handoff
