#include "storage/staged_export.h"

#include <unistd.h>

#include "storage/storage_errors.h"
#include "storage/upload_reader.h"

namespace handoff {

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

absl::Status ExportContext::write_record(pb::ExportRecord record, const std::string& url) const {
  record.set_format_version(kExportFormatVersion);
  return storage.write_object(url, record.SerializeAsString());
}

absl::Status ExportContext::write_intent(const pb::ExportIntent& intent, const std::string& url) const {
  pb::ExportRecord record;
  *record.mutable_intent() = intent;
  return write_record(std::move(record), url);
}

// A submit removes the records of an epoch only after it has created a higher one, so the epochs are listed last.
absl::StatusOr<std::vector<ExportId>> ExportContext::check_fence() const {
  const auto describe_successor = [&](const std::string& url) {
    return make_storage_error(
        absl::StatusCode::kAborted, results_url + order.task_name(),
        fmt::format("the export with epoch={} and sequence={} is superseded by {}", id.epoch, id.sequence, url));
  };
  HANDOFF_ASSIGN_OR_RETURN(std::vector<ExportId> ids, list_task_exports(storage, results_url, id.task_hash));
  for (const ExportId& other : ids) {
    if (other > id) return describe_successor(other.get_record_url(results_url));
  }
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<uint64_t> epochs, list_manifest_epochs(storage, results_url));
  if (!epochs.empty() && epochs.back() > id.epoch)
    return describe_successor(get_manifest_url(results_url, epochs.back()));
  // A worker without the mount would write to its own disk. And in a location that was deleted, the epochs start again,
  // so no later submit would fence this export.
  if (epochs.empty() || epochs.back() != id.epoch) {
    return make_storage_error(
        absl::StatusCode::kPermissionDenied, get_manifest_url(results_url, id.epoch),
        "the submit has written this manifest, but the worker does not see it; check the worker's "
        "mount or endpoint, or cancel the job if the manifest was deleted");
  }
  std::erase(ids, id);
  return ids;
}

absl::StatusOr<std::string> choose_backup_url(Storage& storage, std::string_view results_url, std::string_view name,
                                              std::string_view path) {
  for (size_t index = 0;; ++index) {
    const std::string directory_url =
        fmt::format("{}.handoff/replaced/{}{}/", results_url, name, index == 0 ? "" : fmt::format(".{}", index));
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
