// An export to a file:// URL. Every rename that changes a result has its other end in the export's staging directory,
// so the removal of that directory is the fence. Renaming it would be none, because an NFS client keeps its handle.
//
// For the result with INDEX, the directory has INDEX.new, and then INDEX.old or INDEX.trash for what it replaces.
#include <absl/strings/numbers.h>
#include <sys/stat.h>

#include "base/archive.h"
#include "base/cancellation.h"
#include "base/file_close.h"
#include "base/file_time.h"
#include "storage/file_storage.h"
#include "storage/result_version.h"
#include "storage/staged_export.h"
#include "storage/storage_errors.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

fs::path get_path(std::string_view url) { return parse_url(url).value_or(Url()).path; }

fs::path get_staging_path(std::string_view results_url, const ExportId& id) {
  return get_path(results_url) / fmt::format(".handoff/exporting/{}.{}.{}", id.task_hash, id.epoch, id.sequence);
}

absl::Status rename_entry(const fs::path& source, const fs::path& target) {
  if (::rename(source.c_str(), target.c_str()) == 0) return absl::OkStatus();
  return make_errno_status(errno, fmt::format("cannot rename {} to {}", source.native(), target.native()));
}

// Moves INDEX.old to the backups, and removes any other entry.
absl::Status clear_entry(std::string_view results_url, const pb::ExportIntent& intent, const fs::path& path) {
  if (int index = 0; path.extension() == ".old") {
    if (!absl::SimpleAtoi(path.stem().native(), &index) || index < 0 || index >= intent.uploads_size())
      return make_errno_status(ENOTEMPTY, path.parent_path().native());
    FileStorage files;
    HANDOFF_ASSIGN_OR_RETURN(const std::string backup_url,
                             choose_backup_url(files, results_url, intent.backup_name(), intent.uploads(index).path()));
    const fs::path backup_path = get_path(backup_url);
    HANDOFF_RETURN_IF_ERROR(make_synced_directories(backup_path.parent_path()));
    HANDOFF_RETURN_IF_ERROR(rename_entry(path, backup_path));
    return sync_directory(backup_path.parent_path());
  }
  // The export must not publish a tree that is being removed.
  const fs::path trash_path = path.extension() == ".new" ? fs::path(path).replace_extension("aborted") : path;
  HANDOFF_RETURN_IF_ERROR(rename_entry(path, trash_path));
  return remove_recursively(trash_path);
}

// Returns ENOENT if the directory is gone or another process clears it too, and ENOTEMPTY if its export has added an
// entry.
absl::Status remove_staging_directory(std::string_view results_url, const pb::ExportIntent& intent,
                                      const fs::path& directory) {
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<std::string> names, list_directory(directory));
  for (const std::string& name : names) {
    // NFS keeps an unlinked file under such a name while its machine has it open.
    if (!name.starts_with(".nfs")) HANDOFF_RETURN_IF_ERROR(clear_entry(results_url, intent, directory / name));
  }
  return ::rmdir(directory.c_str()) == 0 ? absl::OkStatus() : make_errno_status(errno, directory.native());
}

class FileExport final : public StagedExport {
 public:
  explicit FileExport(const ExportContext& context) : context_(context) {}

  absl::Status start_uploads(pb::ExportIntent* intent) override {
    for (const pb::ExportResults::Result& result : context_.order.results())
      intent->add_uploads()->set_path(result.path());
    intent_ = *intent;
    const absl::Status status = make_synced_directories(staging_path_);
    return convert_write_error(status, context_.results_url);
  }

  absl::Status write_contents() override {
    for (int index = 0; index < context_.order.results_size(); ++index) {
      if (is_absent(index)) continue;
      const absl::Status status = get_result(index).is_directory ? write_directory(index) : write_file(index);
      HANDOFF_RETURN_IF_ERROR(convert_error(status, get_url(index)));
    }
    return absl::OkStatus();
  }

  absl::StatusOr<std::vector<std::string>> publish_results() override {
    std::vector<std::string> versions;
    for (int index = 0; index < context_.order.results_size(); ++index) {
      HANDOFF_RETURN_IF_ERROR(convert_error(publish_result(index), get_url(index)));
      HANDOFF_ASSIGN_OR_RETURN(const std::optional<ResultVersion> version,
                               is_absent(index) ? ResultVersion() : read_version(index));
      if (!version) return make_storage_error(absl::StatusCode::kAborted, get_url(index), "it was moved meanwhile");
      versions.push_back(version->version);
    }
    // Its success also proves that no successor had started when the versions were read.
    const absl::Status status = remove_staging_directory(context_.results_url, intent_, staging_path_);
    HANDOFF_RETURN_IF_ERROR(convert_error(status, context_.results_url));
    return versions;
  }

 private:
  ResultPath get_result(size_t index) const {
    return {context_.order.results(index).path(), context_.order.results(index).content().is_directory()};
  }
  bool is_absent(size_t index) const { return context_.order.results(index).content().is_absent(); }
  std::string get_url(size_t index) const { return context_.results_url + context_.order.results(index).path(); }
  fs::path get_entry_path(size_t index, std::string_view extension) const {
    return staging_path_ / fmt::format("{}.{}", index, extension);
  }

  static absl::Status convert_error(const absl::Status& status, std::string_view url) {
    if (get_errno(status) != ENOENT && get_errno(status) != ESTALE) return convert_write_error(status, url);
    return make_storage_error(absl::StatusCode::kAborted, url, get_message(status));
  }

  absl::Status write_file(size_t index) const {
    HANDOFF_ASSIGN_OR_RETURN(FileDescriptor file,
                             open_file(get_entry_path(index, "new"), O_WRONLY | O_CREAT | O_EXCL, kUserFileMode));
    HANDOFF_RETURN_IF_ERROR(
        copy_verified_file(get_url(index), context_.descriptors[index], context_.get_digest(index), file.get()));
    set_modification_time(file.get(), context_.order.results(index).content().modified_at_ns());
    return sync_and_close_file(std::move(file));
  }

  absl::Status write_directory(size_t index) const {
    const fs::path path = get_entry_path(index, "new");
    ::lseek(context_.descriptors[index], 0, SEEK_SET);
    const absl::StatusOr<UnpackedArchive> archive = unpack_directory(
        context_.descriptors[index], path, context_.order.results(index).content().modified_at_ns(), true);
    if (!archive.ok() || archive->digest != context_.get_digest(index)) {
      HANDOFF_RETURN_IF_ERROR(context_.verify_replica(index));
      return archive.ok() ? make_errno_status(EIO, "two reads of the local copy differ") : archive.status();
    }
    for (const UnpackedEntry& entry : archive->entries) {
      if (S_ISDIR(entry.mode)) HANDOFF_RETURN_IF_ERROR(sync_directory(path / entry.relative_path));
    }
    return sync_directory(path);
  }

  absl::StatusOr<std::optional<ResultVersion>> read_version(size_t index) const {
    HANDOFF_ASSIGN_OR_RETURN(const auto versions, read_stored_versions(context_.storage, context_.results_url,
                                                                       std::array{get_result(index)}));
    return versions.front();
  }

  // What cannot be read is kept.
  bool may_discard_occupant(size_t index, const struct stat& occupant) const {
    if (context_.order.discards_replaced()) return true;
    if (is_absent(index)) return false;
    const std::optional<ResultVersion> version = read_version(index).value_or(std::nullopt);
    if (!version || S_ISLNK(occupant.st_mode)) return false;
    if (context_.own_versions.contains({get_result(index).path, version->version})) return true;
    const FileDigest expected_digest = context_.get_digest(index);
    if (!S_ISDIR(occupant.st_mode) && static_cast<uint64_t>(occupant.st_size) != expected_digest.size_bytes)
      return false;
    const absl::StatusOr<FileDigest> digest =
        hash_stored_result(context_.storage, context_.results_url, get_result(index));
    if (!digest.ok() || *digest != expected_digest) return false;
    add_repeated_path(get_result(index).path);
    return true;
  }

  absl::Status publish_result(size_t index) const {
    const fs::path target = get_path(get_url(index));
    if (!is_absent(index)) HANDOFF_RETURN_IF_ERROR(make_synced_directories(target.parent_path()));
    if (struct stat occupant; ::lstat(target.c_str(), &occupant) == 0) {
      const bool is_discarded = may_discard_occupant(index, occupant);
      HANDOFF_RETURN_IF_ERROR(CancellationScope::check_token());
      if (!is_discarded || S_ISDIR(occupant.st_mode) || get_result(index).is_directory || is_absent(index)) {
        HANDOFF_RETURN_IF_ERROR(rename_entry(target, get_entry_path(index, is_discarded ? "trash" : "old")));
        HANDOFF_RETURN_IF_ERROR(sync_directory(staging_path_));
      }
    } else if (errno != ENOENT) {
      return make_errno_status(errno, "stat");
    } else if (is_absent(index)) {
      return absl::OkStatus();
    }
    if (!is_absent(index)) HANDOFF_RETURN_IF_ERROR(rename_entry(get_entry_path(index, "new"), target));
    return sync_directory(target.parent_path());
  }

  const ExportContext& context_;
  const fs::path staging_path_ = get_staging_path(context_.results_url, context_.id);
  pb::ExportIntent intent_;
};

}  // namespace

std::unique_ptr<StagedExport> make_file_export(const ExportContext& context) {
  return std::make_unique<FileExport>(context);
}

absl::Status abort_file_export(std::string_view results_url, const ExportId& id, const pb::ExportIntent& intent) {
  // Each round removes what the export has added since the last one, and its steps fail once their files are gone.
  constexpr int kMaxRoundCount = 100;
  const fs::path directory = get_staging_path(results_url, id);
  absl::Status status;
  for (int round = 0; round < kMaxRoundCount; ++round) {
    status = remove_staging_directory(results_url, intent, directory);
    const int error = get_errno(status);
    if (error != ENOENT && error != ENOTEMPTY && error != ESTALE) return convert_write_error(status, results_url);
    if (::access(directory.c_str(), F_OK) != 0 && (errno == ENOENT || errno == ESTALE)) return absl::OkStatus();
  }
  return make_storage_error(absl::StatusCode::kUnavailable, results_url,
                            fmt::format("cannot abort an earlier export: {}", get_message(status)));
}

}  // namespace handoff
