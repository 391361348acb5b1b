#include "storage/file_storage.h"

#include <absl/container/flat_hash_set.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/cancellation.h"
#include "base/file.h"
#include "base/file_close.h"
#include "base/file_time.h"
#include "base/random.h"
#include "storage/storage_errors.h"
#include "storage/upload_reader.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

constexpr size_t kBlockBytes = 1 << 20;

absl::StatusOr<std::string> parse_path(std::string_view url) {
  HANDOFF_ASSIGN_OR_RETURN(Url parsed, parse_url(url));
  return std::move(parsed.path);
}

// A network file system caches attributes for up to a minute, so two machines would see different versions.
absl::StatusOr<struct statx> read_attributes(int directory, const std::string& path, int flags) {
  struct statx attributes;
  const int result = ::statx(directory, path.c_str(), flags | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &attributes);
  if (result != 0) return make_errno_status(errno, "stat");
  return attributes;
}

int64_t convert_time(const statx_timestamp& time) {
  struct stat status = {};
  status.st_mtim = {time.tv_sec, time.tv_nsec};
  return get_modification_time(status);
}

// The device number differs between the machines that mount a file, so neither version has it.
ObjectInfo describe_file(const struct statx& attributes) {
  ObjectInfo info{.is_directory = S_ISDIR(attributes.stx_mode)};
  if (info.is_directory) return info;
  info.size_bytes = attributes.stx_size;
  info.version = fmt::format("{}@{}.{:09}", info.size_bytes, attributes.stx_mtime.tv_sec, attributes.stx_mtime.tv_nsec);
  info.change_stamp = fmt::format("{}:{}@{}.{:09}", info.version, attributes.stx_ino, attributes.stx_ctime.tv_sec,
                                  attributes.stx_ctime.tv_nsec);
  info.modified_at_ns = convert_time(attributes.stx_mtime);
  info.is_executable = S_ISREG(attributes.stx_mode) && (attributes.stx_mode & S_IXUSR) != 0;
  return info;
}

bool is_missing(const absl::Status& status) { return get_errno(status) == ENOENT || get_errno(status) == ENOTDIR; }

class DirectoryLister {
 public:
  DirectoryLister(std::string root, const ListOptions& options) : root_(std::move(root)), options_(options) {}

  absl::StatusOr<std::vector<ObjectInfo>> list_entries(std::string_view name_prefix) && {
    HANDOFF_RETURN_IF_ERROR(add_children("", name_prefix));
    std::ranges::sort(entries_, {}, &ObjectInfo::name);
    return std::move(entries_);
  }

 private:
  absl::Status add_children(const std::string& directory, std::string_view name_prefix) {
    const absl::StatusOr<std::vector<std::string>> names = list_directory(root_ + directory);
    if (!names.ok()) return is_missing(names.status()) ? absl::OkStatus() : names.status();
    for (const std::string& name : *names) {
      if (name.starts_with(name_prefix) && name != options_.skipped_name)
        HANDOFF_RETURN_IF_ERROR(add_entry(directory + name));
    }
    return absl::OkStatus();
  }

  absl::Status add_entry(const std::string& name) {
    HANDOFF_RETURN_IF_ERROR(CancellationScope::check_token());
    const std::string path = root_ + name;
    const auto attributes = read_attributes(AT_FDCWD, path, options_.follows_links ? 0 : AT_SYMLINK_NOFOLLOW);
    if (options_.requires_readable_files && !(attributes.ok() && S_ISDIR(attributes->stx_mode)))
      HANDOFF_RETURN_IF_ERROR(check_readable_file(path));
    if (!attributes.ok())
      return is_missing(attributes.status()) ? absl::OkStatus() : add_context(attributes.status(), name);
    ObjectInfo info = describe_file(*attributes);
    info.name = info.is_directory ? name + '/' : name;
    if (options_.on_stat) options_.on_stat(info);
    if (info.is_directory && options_.is_recursive) {
      const std::tuple inode(attributes->stx_dev_major, attributes->stx_dev_minor, uint64_t{attributes->stx_ino});
      if (!ancestors_.insert(inode).second) {
        return make_storage_error(absl::StatusCode::kInvalidArgument, convert_to_url(path),
                                  "symbolic links make it a subdirectory of itself");
      }
      const size_t earlier_count = entries_.size();
      HANDOFF_RETURN_IF_ERROR(add_children(info.name, ""));
      ancestors_.erase(inode);
      if (entries_.size() > earlier_count) return absl::OkStatus();
    } else if (std::error_code error; S_ISLNK(attributes->stx_mode)) {
      info.link_target = fs::read_symlink(path, error);
      if (error) return make_errno_status(error.value(), name);
    } else if (!info.is_directory && !S_ISREG(attributes->stx_mode)) {
      return absl::OkStatus();
    }
    if (entries_.size() == options_.max_count) return describe_long_listing(convert_to_url(root_), options_.max_count);
    entries_.push_back(std::move(info));
    return absl::OkStatus();
  }

  const std::string root_;  // Ends with a slash.
  const ListOptions& options_;
  std::vector<ObjectInfo> entries_;
  absl::flat_hash_set<std::tuple<uint32_t, uint32_t, uint64_t>> ancestors_;
};

// The name of `path` may be too long for a suffix.
std::string get_temporary_prefix(const fs::path& path) {
  return fmt::format(".partial-{:016x}-", hash_bytes(path.filename().native()).low);
}

enum class PublishMode { kCreate, kReplace, kReplacePrivately };

// remove_upload removes an empty directory, and may do so between the two steps.
absl::StatusOr<FileDescriptor> create_with_directories(const fs::path& path, bool is_private) {
  constexpr int kMaxAttemptCount = 10;
  for (int attempt_count = 1;; ++attempt_count) {
    HANDOFF_RETURN_IF_ERROR(
        make_synced_directories(path.parent_path(), is_private ? kPrivateDirectoryMode : kUserDirectoryMode));
    absl::StatusOr<FileDescriptor> file =
        open_file(path, O_WRONLY | O_CREAT | O_EXCL, is_private ? kPrivateFileMode : kUserFileMode);
    if (get_errno(file.status()) != ENOENT || attempt_count == kMaxAttemptCount) return file;
  }
}

// Calls `write_contents` for a temporary file beside `url`, and then renames or links it.
absl::Status publish_file(std::string_view url, PublishMode mode, absl::FunctionRef<absl::Status(int)> write_contents) {
  const bool replaces = mode != PublishMode::kCreate;
  HANDOFF_ASSIGN_OR_RETURN(const fs::path path, parse_path(url));
  const fs::path temporary_path = path.parent_path() / (get_temporary_prefix(path) + generate_random_hex(8));
  const absl::Status status = [&] {
    HANDOFF_ASSIGN_OR_RETURN(FileDescriptor file,
                             create_with_directories(temporary_path, mode == PublishMode::kReplacePrivately));
    HANDOFF_RETURN_IF_ERROR(write_contents(file.get()));
    HANDOFF_RETURN_IF_ERROR(sync_and_close_file(std::move(file)));
    if ((replaces ? ::rename : ::link)(temporary_path.c_str(), path.c_str()) != 0) {
      if (errno == EEXIST && !replaces) return make_storage_error(absl::StatusCode::kAlreadyExists, url, "it exists");
      return make_errno_status(errno, replaces ? "rename" : "link");
    }
    return sync_directory(path.parent_path());
  }();
  if (!status.ok() || !replaces) ::unlink(temporary_path.c_str());
  return convert_write_error(status, url);
}

}  // namespace

absl::Status convert_file_error(const absl::Status& status, std::string_view url) {
  absl::StatusCode code = absl::StatusCode::kUnavailable;
  switch (get_errno(status)) {
    case 0:
    case ECANCELED:
      return status;
    case ENOENT:
    case ENOTDIR:
      code = absl::StatusCode::kNotFound;
      break;
    case EACCES:
    case EDQUOT:
    case EEXIST:
    case EFBIG:
    case EINVAL:
    case EISDIR:
    case ELOOP:
    case EMLINK:
    case ENAMETOOLONG:
    case ENOSPC:
    case ENOTEMPTY:
    case ENOTSUP:
    case EPERM:
    case EROFS:
    case EXDEV:
      code = absl::StatusCode::kPermissionDenied;
      break;
    default:
      break;
  }
  // Without the error number, a caller cannot take a full store for a full local disk.
  return make_storage_error(code, url, get_message(status));
}

absl::Status convert_write_error(const absl::Status& status, std::string_view url) {
  const absl::Status converted = convert_file_error(status, url);
  return absl::IsNotFound(converted) ? replace_code(converted, absl::StatusCode::kPermissionDenied) : converted;
}

absl::Status check_readable_file(const std::string& path) {
  const std::string url = convert_to_url(path);
  struct stat status;
  if (::stat(path.c_str(), &status) != 0) {
    const int error = errno;
    const bool is_link = ::lstat(path.c_str(), &status) == 0;
    return convert_file_error(make_errno_status(error, is_link ? "the target of this symbolic link" : "stat"), url);
  }
  if (!S_ISREG(status.st_mode))
    return make_storage_error(absl::StatusCode::kInvalidArgument, url, "it is neither a regular file nor a directory");
  if (::faccessat(AT_FDCWD, path.c_str(), R_OK, AT_EACCESS) == 0) return absl::OkStatus();
  if (errno == EACCES) return make_storage_error(absl::StatusCode::kPermissionDenied, url, "Permission denied");
  return convert_file_error(make_errno_status(errno, "access"), url);
}

absl::Status make_synced_directories(const fs::path& directory, mode_t mode) {
  int result = ::mkdir(directory.c_str(), mode);
  if (result != 0 && errno == ENOENT && directory.has_relative_path()) {
    HANDOFF_RETURN_IF_ERROR(make_synced_directories(directory.parent_path()));
    result = ::mkdir(directory.c_str(), mode);
  }
  if (result == 0) return sync_directory(directory.parent_path());
  return errno == EEXIST ? absl::OkStatus() : make_errno_status(errno, "mkdir " + directory.native());
}

absl::Status copy_verified_file(std::string_view url, int descriptor, const FileDigest& expected_digest,
                                int target_descriptor) {
  return UploadReader(url, descriptor, expected_digest).read_remaining_blocks([&](std::string_view bytes) {
    return write_all(target_descriptor, bytes);
  });
}

absl::StatusOr<ObjectInfo> FileStorage::stat_object(std::string_view url) {
  HANDOFF_ASSIGN_OR_RETURN(const std::string path, parse_path(url));
  const auto attributes = read_attributes(AT_FDCWD, path, 0);
  if (!attributes.ok()) return convert_file_error(attributes.status(), url);
  return describe_file(*attributes);
}

absl::StatusOr<std::vector<ObjectInfo>> FileStorage::list_objects(std::string_view prefix_url,
                                                                  const ListOptions& options) {
  HANDOFF_ASSIGN_OR_RETURN(const std::string path, parse_path(prefix_url));
  const size_t name_index = path.rfind('/') + 1;
  auto entries = DirectoryLister(path.substr(0, name_index), options).list_entries(path.substr(name_index));
  if (!entries.ok()) return convert_file_error(entries.status(), prefix_url);
  return entries;
}

absl::StatusOr<ObjectInfo> FileStorage::download_object(std::string_view url, const DownloadOptions& options,
                                                        ByteSink sink) {
  HANDOFF_ASSIGN_OR_RETURN(const std::string path, parse_path(url));
  // With O_NONBLOCK, opening a FIFO does not wait for a writer.
  const absl::StatusOr<FileDescriptor> file = open_file(path, O_RDONLY | O_NONBLOCK);
  if (!file.ok()) return convert_file_error(make_errno_status(get_errno(file.status()), "open"), url);
  auto attributes = read_attributes(file->get(), "", AT_EMPTY_PATH);
  if (!attributes.ok()) return convert_file_error(attributes.status(), url);
  const ObjectInfo info = describe_file(*attributes);
  if (!options.expected_version.empty() && info.version != options.expected_version)
    return describe_changed_version(url, options.expected_version);
  if (!S_ISREG(attributes->stx_mode))
    return make_storage_error(absl::StatusCode::kNotFound, url, "it is not a regular file");
  std::vector<char> buffer(std::min<uint64_t>(kBlockBytes, info.size_bytes + 1));
  uint64_t size_bytes = 0;
  for (bool is_at_end = false; !is_at_end && size_bytes <= info.size_bytes;) {
    HANDOFF_RETURN_IF_ERROR(CancellationScope::check_token());
    const absl::StatusOr<size_t> count = read_all(file->get(), buffer);
    if (!count.ok()) return convert_file_error(count.status(), url);
    HANDOFF_RETURN_IF_ERROR(sink({buffer.data(), *count}));
    size_bytes += *count;
    is_at_end = *count < buffer.size();
  }
  attributes = read_attributes(file->get(), "", AT_EMPTY_PATH);
  if (!attributes.ok()) return convert_file_error(attributes.status(), url);
  if (size_bytes != info.size_bytes || describe_file(*attributes).version != info.version)
    return describe_changed_version(url, info.version);
  return info;
}

absl::Status FileStorage::upload_file(std::string_view url, int descriptor, const FileDigest& expected_digest) {
  return publish_file(url, PublishMode::kReplacePrivately,
                      [&](int target) { return copy_verified_file(url, descriptor, expected_digest, target); });
}

absl::Status FileStorage::write_object(std::string_view url, std::string_view contents) {
  return publish_file(url, PublishMode::kReplace, [&](int target) { return write_all(target, contents); });
}

absl::Status FileStorage::create_object(std::string_view url, std::string_view contents) {
  const absl::Status status =
      publish_file(url, PublishMode::kCreate, [&](int target) { return write_all(target, contents); });
  // NFS reports EEXIST for a link whose first reply was lost.
  return absl::IsAlreadyExists(status) ? check_own_contents(url, contents) : status;
}

absl::Status FileStorage::remove_objects(std::span<const std::string> urls) {
  for (const std::string& url : urls) {
    HANDOFF_RETURN_IF_ERROR(CancellationScope::check_token());
    HANDOFF_ASSIGN_OR_RETURN(const std::string path, parse_path(url));
    if (::unlink(path.c_str()) != 0 && errno != ENOENT && errno != ENOTDIR)
      return convert_file_error(make_errno_status(errno, "unlink"), url);
  }
  return absl::OkStatus();
}

absl::Status FileStorage::remove_upload(std::string_view url) {
  HANDOFF_ASSIGN_OR_RETURN(const fs::path path, parse_path(url));
  const std::string directory_url = convert_to_url(path.parent_path().native());
  HANDOFF_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> entries,
                           list_objects(join_url(directory_url, get_temporary_prefix(path)), {}));
  std::vector<std::string> urls;
  for (const ObjectInfo& entry : entries) urls.push_back(join_url(directory_url, entry.name));
  urls.emplace_back(url);
  HANDOFF_RETURN_IF_ERROR(remove_objects(urls));
  ::rmdir(path.parent_path().c_str());
  return absl::OkStatus();
}

absl::Status FileStorage::remove_directory(std::string_view directory_url) {
  HANDOFF_ASSIGN_OR_RETURN(std::string path, parse_path(directory_url));
  while (path.ends_with('/')) path.pop_back();
  if (!fs::path(path).lexically_normal().has_relative_path())
    return make_storage_error(absl::StatusCode::kInvalidArgument, directory_url, "the root cannot be removed");
  return convert_file_error(remove_recursively(path), directory_url);
}

}  // namespace handoff
