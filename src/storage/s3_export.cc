// An export to an s3:// URL. Every object is a multipart upload, so the abort of those uploads is the fence.
#include "base/sleep.h"
#include "storage/archive_index.h"
#include "storage/deadline_scope.h"
#include "storage/parallel_calls.h"
#include "storage/result_version.h"
#include "storage/s3_listing.h"
#include "storage/s3_metadata.h"
#include "storage/s3_storage.h"
#include "storage/s3_upload.h"
#include "storage/staged_export.h"
#include "storage/storage_errors.h"

namespace handoff {
namespace {

constexpr size_t kRemovalBatchCount = 1000;

HttpHeaders make_metadata(const ArchiveMember& member) {
  HttpHeaders headers;
  if (member.is_executable) headers[kExecutableHeader] = std::to_string(1);
  if (!member.link_target.empty()) headers[kLinkHeader] = escape_url_text(member.link_target, "/");
  if (!member.is_directory && std::filesystem::path(member.name).filename() == kEmptyDirectoryMarker)
    headers[kNotMarkerHeader] = std::to_string(1);
  return headers;
}

class S3Export final : public StagedExport {
 public:
  explicit S3Export(const ExportContext& context) : context_(context), client_(*context.storage.get_s3_client()) {}

  absl::Status plan_uploads(pb::ExportIntent* plan) override {
    plan_ = plan;
    for (int index = 0; index < context_.order.results_size(); ++index) HANDOFF_RETURN_IF_ERROR(add_objects(index));
    std::ranges::sort(objects_, {}, &Object::path);
    for (const Object& object : objects_) plan->add_uploads()->set_path(object.path);
    return absl::OkStatus();
  }

  absl::Status start_uploads(pb::ExportIntent* intent) override {
    intent_ = intent;
    const absl::Status status = run_until_error(objects_.size(), kSmallRequestConcurrency, [&](size_t index) {
      Object& object = objects_[index];
      HANDOFF_ASSIGN_OR_RETURN(object.upload,
                               S3Upload::start(client_, get_url(object.path), make_metadata(object.member)));
      return absl::OkStatus();
    });
    for (const Object& object : objects_) {
      if (!object.upload) continue;
      pb::ExportIntent::Upload& upload = *intent->add_uploads();
      upload.set_path(object.path);
      upload.set_upload_id(object.upload->get_id());
      upload.set_token(object.upload->get_token());
    }
    return status;
  }

  absl::Status write_contents() override {
    return run_until_error(objects_.size(), kConcurrentFileCount, [&](size_t index) {
      Object& object = objects_[index];
      UploadReader reader(get_url(object.path), object.descriptor, object.member.digest, object.member.offset);
      return object.upload->upload_parts(reader);
    });
  }

  absl::StatusOr<std::vector<std::string>> publish_results() override {
    HANDOFF_RETURN_IF_ERROR(clear_paths());
    std::vector<ObjectInfo> entries(objects_.size());
    HANDOFF_RETURN_IF_ERROR(run_until_error(objects_.size(), kSmallRequestConcurrency, [&](size_t index) {
      HANDOFF_ASSIGN_OR_RETURN(entries[index], complete_object(objects_[index]));
      entries[index].name = objects_[index].path;
      return absl::OkStatus();
    }));
    HANDOFF_RETURN_IF_ERROR(run_until_error(context_.order.results_size(), kConcurrentFileCount, [&](size_t index) {
      return check_result_is_listed(context_.order.results(index), entries);
    }));
    std::vector<std::string> versions;
    for (const pb::ExportResults::Result& result : context_.order.results())
      versions.push_back(result.content().is_absent() ? "" : compute_version(entries, result.path()));
    return versions;
  }

  absl::Status abort_orphaned_uploads() override {
    std::vector<std::string> paths;
    paths.reserve(objects_.size());
    for (const Object& object : objects_) paths.push_back(object.path);
    // The receipt also ends the search at the paths that only an aborted export has written.
    for (const auto& [path, token] : context_.own_uploads) {
      if (find_object(path) == nullptr && (paths.empty() || paths.back() != path)) paths.push_back(path);
    }
    std::vector<std::vector<ListedUpload>> listings(paths.size());
    HANDOFF_RETURN_IF_ERROR(run_until_error(paths.size(), kSmallRequestConcurrency, [&](size_t index) {
      HANDOFF_ASSIGN_OR_RETURN(listings[index], list_uploads(client_, get_url(paths[index])));
      return absl::OkStatus();
    }));
    std::vector<ListedUpload> uploads;
    for (const std::vector<ListedUpload>& listing : listings)
      uploads.insert(uploads.end(), listing.begin(), listing.end());
    if (uploads.empty()) return absl::OkStatus();
    // They may be those of a successor that is about to write its intent. A slower one fails, and is ordered again.
    sleep_unless_stopped(CancellationScope::get_token(), context_.lease_us);
    HANDOFF_RETURN_IF_ERROR(context_.check_fence().status());
    return abort_uploads(client_, uploads);
  }

 private:
  struct Object {
    std::string path;  // Relative to the results URL.
    int descriptor = -1;
    ArchiveMember member;
    std::optional<S3Upload> upload;
    bool has_occupant = false;  // In the listing before its completion.
  };

  struct Backup {
    ObjectInfo occupant;
    std::string url;        // Empty if no copy remains to be made.
    std::string taken_url;  // That of the last copy which was aborted.
    bool has_equal_bytes = false;
  };

  std::string get_url(std::string_view path) const { return join_url(context_.results_url, path); }

  const Object* find_object(const std::string& path) const {
    const auto object = std::ranges::lower_bound(objects_, path, {}, &Object::path);
    return object != objects_.end() && object->path == path ? &*object : nullptr;
  }

  // Returns the version of the file or directory at `path` in the sorted `entries`, or nothing if they have both.
  static std::string compute_version(std::span<const ObjectInfo> entries, const std::string& path) {
    const std::span<const ObjectInfo> files = select_directory(entries, path + '/');
    const auto file = std::ranges::lower_bound(entries, path, {}, &ObjectInfo::name);
    if (file == entries.end() || file->name != path) return describe_directory_result(files, path.size() + 1).version;
    return files.empty() ? describe_file_result(*file).version : "";
  }

  absl::Status add_objects(size_t result_index) {
    const pb::ExportResults::Result& result = context_.order.results(result_index);
    const int descriptor = context_.descriptors[result_index];
    if (result.content().is_absent()) return absl::OkStatus();
    if (!result.content().is_directory()) {
      objects_.push_back({result.path(), descriptor, {.digest = context_.get_digest(result_index)}});
      return absl::OkStatus();
    }
    HANDOFF_RETURN_IF_ERROR(context_.verify_replica(result_index));
    absl::StatusOr<std::vector<ArchiveMember>> members = index_archive(descriptor);
    if (!members.ok()) return add_url(members.status(), get_url(result.path()));
    for (ArchiveMember& member : *members) {
      std::filesystem::path path = std::filesystem::path(result.path()) / member.name;
      if (member.is_directory) path /= kEmptyDirectoryMarker;
      objects_.push_back({path, descriptor, std::move(member)});
    }
    return absl::OkStatus();
  }

  // Returns the object at `path` and those below it. Their names are relative to the results URL.
  absl::StatusOr<std::vector<ObjectInfo>> list_occupants(const std::string& path) const {
    HANDOFF_ASSIGN_OR_RETURN(std::vector<ObjectInfo> siblings,
                             context_.storage.list_objects(get_url(path), {.is_recursive = false}));
    std::vector<ObjectInfo> occupants;
    for (ObjectInfo& sibling : siblings) {
      sibling.name.insert(0, path, 0, path.rfind('/') + 1);
      if (sibling.name == path) occupants.push_back(sibling);
      if (sibling.name != path + '/') continue;
      HANDOFF_ASSIGN_OR_RETURN(std::vector<ObjectInfo> entries, context_.storage.list_objects(get_url(sibling.name)));
      for (ObjectInfo& entry : entries) {
        entry.name.insert(0, sibling.name);
        if (!entry.is_directory) occupants.push_back(std::move(entry));
      }
    }
    return occupants;
  }

  // For a key that a listing has lacked. Returns kInvalidArgument if it is hidden from listings, so that no export
  // could keep or remove its object, and no resume would find it. Otherwise another writer has interfered.
  absl::Status explain_unlisted_key(const std::string& path) const {
    const std::string url = get_url(path);
    const absl::Status status = context_.storage.stat_object(url).status();
    if (!absl::IsNotFound(status)) HANDOFF_RETURN_IF_ERROR(status);
    HANDOFF_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> occupants, list_occupants(path));
    HANDOFF_RETURN_IF_ERROR(context_.check_fence().status());
    if (status.ok() && std::ranges::count(occupants, path, &ObjectInfo::name) == 0)
      return describe_unlisted_object(url);
    return make_storage_error(absl::StatusCode::kAborted, url, "the upload was aborted or its object was replaced");
  }

  // Replaces only an object that clear_paths has seen.
  absl::StatusOr<ObjectInfo> complete_object(Object& object) const {
    if (object.has_occupant) return object.upload->complete_upload();
    absl::StatusOr<ObjectInfo> info = object.upload->complete_upload({{"if-none-match", "*"}});
    if (!absl::IsAborted(info.status())) return info;
    // SeaweedFS also fails the condition for a directory whose last key was deleted.
    if (absl::IsNotFound(context_.storage.stat_object(get_url(object.path)).status()))
      return object.upload->complete_upload();
    return explain_unlisted_key(object.path);
  }

  absl::Status check_result_is_listed(const pb::ExportResults::Result& result,
                                      std::span<const ObjectInfo> written) const {
    if (result.content().is_absent()) return absl::OkStatus();
    HANDOFF_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> listed, list_occupants(result.path()));
    const auto check_key = [&](const std::string& path) {
      return std::ranges::binary_search(listed, path, {}, &ObjectInfo::name) ? absl::OkStatus()
                                                                             : explain_unlisted_key(path);
    };
    if (!result.content().is_directory()) return check_key(result.path());
    for (const ObjectInfo& file : select_directory(written, result.path() + '/'))
      HANDOFF_RETURN_IF_ERROR(check_key(file.name));
    return absl::OkStatus();
  }

  // Sets backup->url, unless this job has written the occupant, or it has the bytes that replace it.
  absl::Status plan_backup(Backup* backup) const {
    const ObjectInfo& occupant = backup->occupant;
    // In SeaweedFS, an object whose completion has raced with its abort cannot even be read.
    if (!context_.own_uploads.empty() && !context_.repeated_upload_paths.contains(occupant.name)) {
      HANDOFF_ASSIGN_OR_RETURN(const std::string token, read_upload_token(client_, get_url(occupant.name)));
      if (context_.own_uploads.contains({occupant.name, token})) {
        add_repeated_path(occupant.name);
        return absl::OkStatus();
      }
    }
    if (const Object* object = find_object(occupant.name);
        object != nullptr && object->member.digest.size_bytes == occupant.size_bytes) {
      HANDOFF_ASSIGN_OR_RETURN(const FileDigest digest,
                               hash_stored_result(context_.storage, context_.results_url, {occupant.name}));
      if (digest == object->member.digest) {
        backup->has_equal_bytes = true;
        add_repeated_path(occupant.name);
        return absl::OkStatus();
      }
    }
    HANDOFF_ASSIGN_OR_RETURN(
        backup->url, choose_backup_url(context_.storage, context_.results_url, intent_->backup_name(), occupant.name));
    return absl::OkStatus();
  }

  absl::Status copy_backup(Backup* backup) const {
    const absl::Status status = copy_object(client_, get_url(backup->occupant.name), backup->occupant, backup->url);
    // If the reply to its start was lost, the copy has started another upload.
    if (const absl::Status abort_status = abort_listed_uploads(client_, backup->url); is_interruption(abort_status))
      return abort_status;
    // A superseded export may take the same URL meanwhile, and the next one is then free.
    if (absl::IsAborted(status) && backup->taken_url != backup->url) {
      backup->taken_url = backup->url;
      return absl::OkStatus();
    }
    backup->url.clear();
    return status;
  }

  // Only copies, because a completion replaces the object atomically, and a deletion could hit a successor's object.
  // The marker names each copy before it starts, so that whoever aborts this export finds its upload.
  absl::Status back_up_objects(std::vector<Backup> backups) {
    const auto is_done = [](const Backup& backup) { return backup.url.empty(); };
    while (true) {
      HANDOFF_RETURN_IF_ERROR(run_until_error(backups.size(), kConcurrentFileCount, [&](size_t index) {
        backups[index].url.clear();
        return plan_backup(&backups[index]);
      }));
      bool has_repetition = false;
      for (const Backup& backup : backups) {
        if (!backup.has_equal_bytes) continue;
        has_repetition = true;
        plan_->mutable_uploads(find_object(backup.occupant.name) - objects_.data())->set_is_repetition(true);
      }
      std::erase_if(backups, is_done);
      if (backups.empty() && !has_repetition) return absl::OkStatus();
      for (const Backup& backup : backups) {
        for (pb::ExportIntent* uploads : {plan_, intent_})
          uploads->add_uploads()->set_path(backup.url.substr(context_.results_url.size()));
      }
      HANDOFF_RETURN_IF_ERROR(context_.write_marker(*plan_));
      HANDOFF_RETURN_IF_ERROR(run_until_error(backups.size(), kConcurrentFileCount,
                                              [&](size_t index) { return copy_backup(&backups[index]); }));
      std::erase_if(backups, is_done);
    }
  }

  // No abort stops a deletion. A successor waits for more than one lease, so each batch is sent within half a lease
  // after a check of the fence, and its signature expires after a whole one.
  absl::Status remove_surplus_objects(std::span<const std::string> urls) const {
    for (size_t index = 0; index < urls.size(); index += kRemovalBatchCount) {
      const TimeUs checked_at_us = get_time_us();
      HANDOFF_RETURN_IF_ERROR(context_.check_fence().status());
      const RequestDeadline deadline{checked_at_us + context_.lease_us / 2, checked_at_us + context_.lease_us};
      // Resets the connection of a request that has no reply by then.
      const DeadlineScope scope(deadline.send_us - get_time_us());
      const absl::Status status =
          remove_s3_objects(client_, urls.subspan(index, std::min(kRemovalBatchCount, urls.size() - index)), deadline);
      if (absl::IsCancelled(status) || absl::IsDeadlineExceeded(status))
        return make_storage_error(absl::StatusCode::kUnavailable, urls[index], "its removal has exceeded half a lease");
      HANDOFF_RETURN_IF_ERROR(status);
    }
    return absl::OkStatus();
  }

  absl::Status clear_paths() {
    std::vector<std::vector<ObjectInfo>> occupants(context_.order.results_size());
    HANDOFF_RETURN_IF_ERROR(run_until_error(occupants.size(), kConcurrentFileCount, [&](size_t index) {
      HANDOFF_ASSIGN_OR_RETURN(occupants[index], list_occupants(context_.order.results(index).path()));
      return absl::OkStatus();
    }));
    std::vector<Backup> backups;
    std::vector<std::string> surplus_urls;
    for (size_t index = 0; index < occupants.size(); ++index) {
      const std::string& path = context_.order.results(index).path();
      const bool needs_backup = !context_.order.discards_replaced() &&
                                !context_.own_versions.contains({path, compute_version(occupants[index], path)});
      for (const ObjectInfo& occupant : occupants[index]) {
        if (needs_backup) backups.push_back({occupant});
        if (const Object* object = find_object(occupant.name)) {
          objects_[object - objects_.data()].has_occupant = true;
        } else {
          surplus_urls.push_back(get_url(occupant.name));
        }
      }
    }
    const absl::Status status = back_up_objects(std::move(backups));
    // A user or a successor has changed an occupant.
    if (absl::IsNotFound(status) || absl::IsFailedPrecondition(status))
      return replace_code(status, absl::StatusCode::kAborted);
    HANDOFF_RETURN_IF_ERROR(status);
    // If the location was deleted during the uploads, its next submit has found no intent to abort.
    return surplus_urls.empty() ? context_.check_epoch() : remove_surplus_objects(surplus_urls);
  }

  const ExportContext& context_;
  S3Client& client_;
  pb::ExportIntent* plan_ = nullptr;
  pb::ExportIntent* intent_ = nullptr;
  std::vector<Object> objects_;  // Sorted by path, like the first uploads of `plan_`.
};

}  // namespace

std::unique_ptr<StagedExport> make_s3_export(const ExportContext& context) {
  return std::make_unique<S3Export>(context);
}

absl::Status abort_s3_export(Storage& storage, std::string_view results_url, const pb::ExportIntent& intent) {
  return run_until_error(intent.uploads_size(), kSmallRequestConcurrency, [&](size_t index) {
    const pb::ExportIntent::Upload& upload = intent.uploads(index);
    const std::string url = join_url(results_url, upload.path());
    if (!upload.upload_id().empty()) return abort_upload(*storage.get_s3_client(), url, upload.upload_id());
    // Such an upload publishes no result, so an invalid path or a refused listing must not block a successor.
    const absl::Status status = abort_listed_uploads(*storage.get_s3_client(), url);
    return is_interruption(status) ? status : absl::OkStatus();
  });
}

}  // namespace handoff
