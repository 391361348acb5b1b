// Files and objects outside the cluster, named by the URLs of url.h.
//
// Every call blocks and is thread-safe. A CancellationScope on the calling thread cancels it, except inside a system
// call on a hung mount. The message of an error names the URL and the cause, and never a credential. Its code is:
//
//   kUnavailable         An outage or throttling that has outlasted StorageConfig::retry_timeout_us.
//   kNotFound            The object does not exist.
//   kFailedPrecondition  The object does not have the expected version.
//   kPermissionDenied    A refusal: a wrong or expired credential, a missing permission or bucket, or a full store.
//   kAlreadyExists       From create_object.
//   kDataLoss            The local file of an upload is unreadable, or does not have the expected digest.
//   kInvalidArgument     The URL is malformed, or its scheme does not support the operation.
//   kCancelled           The scope's token has a stop request.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/checksum.h"
#include "base/status.h"
#include "storage/storage_config.h"

namespace handoff {

class S3Client;

struct ObjectInfo {
  // Only in a listing: the path relative to the listed directory. That of a directory ends with a slash.
  std::string name;
  uint64_t size_bytes = 0;
  // The ETag, or a file's size and modification time. It is the same on every machine that mounts the file.
  std::string version;
  // Like `version`, but for a file it also has the inode and the change time, which no program can preserve.
  std::string change_stamp;
  int64_t modified_at_ns = 0;  // Since 1970; 0: unknown.
  bool is_directory = false;
  // An S3 listing does not report these two, and S3 has them only for the entries of exported directories.
  bool is_executable = false;
  std::string link_target;  // Not empty for a symbolic link that was not followed.
};

struct ListOptions {
  // If set, the result has the objects at any depth, and of the directories only the empty ones.
  bool is_recursive = true;
  bool follows_links = true;  // A dangling link is left out, and a cycle is kInvalidArgument.
  // A file:// listing fails for a dangling link, a special file such as a FIFO, and a file that cannot be read.
  bool requires_readable_files = false;
  size_t max_count = SIZE_MAX;                     // More entries are kOutOfRange.
  std::string_view skipped_name;                   // A file:// listing leaves out what has this name, at any depth.
  std::function<void(const ObjectInfo&)> on_stat;  // Gets each file and directory that a file:// listing examines.
};

struct DownloadOptions {
  std::string expected_version;  // Empty: any version, but all bytes are from the same one.
  // An ETag identifies a version only within one resource, and a redirect may lead to another.
  std::optional<uint64_t> expected_size_bytes;
};

// Gets the bytes of an object in order, on the calling thread. Its error ends the download and is returned unchanged.
using ByteSink = absl::FunctionRef<absl::Status(std::string_view bytes)>;

class Storage {
 public:
  virtual ~Storage() = default;

  // Follows symbolic links. Only a file:// URL can name a directory here.
  virtual absl::StatusOr<ObjectInfo> stat_object(std::string_view url) = 0;

  // Lists the directory that `prefix_url` names up to its last slash, and returns the entries whose names start with
  // the rest of `prefix_url`, sorted by name. A missing directory has none. Requests all pages.
  virtual absl::StatusOr<std::vector<ObjectInfo>> list_objects(std::string_view prefix_url,
                                                               const ListOptions& options = {}) = 0;

  // After an error, the bytes that `sink` has received are invalid.
  virtual absl::StatusOr<ObjectInfo> download_object(std::string_view url, const DownloadOptions& options,
                                                     ByteSink sink) = 0;

  // Atomically creates or replaces `url` with the regular file `descriptor`, whose offset is neither used nor changed.
  // The object appears only if the bytes have `expected_digest`. A success is durable. This writes stored copies, so a
  // file, and its parent directory if that is new, are private to the user.
  virtual absl::Status upload_file(std::string_view url, int descriptor, const FileDigest& expected_digest) = 0;

  // Atomically and durably creates or replaces a small object.
  virtual absl::Status write_object(std::string_view url, std::string_view contents) = 0;

  // Like write_object, but an existing object stays and is kAlreadyExists. `contents` must be unique to the caller,
  // because a request whose reply was lost counts as successful if the object has them.
  virtual absl::Status create_object(std::string_view url, std::string_view contents) = 0;

  // A missing object is not an error.
  virtual absl::Status remove_objects(std::span<const std::string> urls) = 0;

  // Removes whatever an interrupted upload_file to `url` may have left: the object, its incomplete uploads or temporary
  // files, and the file's directory if that is then empty.
  virtual absl::Status remove_upload(std::string_view url) = 0;

  // Removes everything below `directory_url`, with its incomplete uploads. The root of a bucket or of the file system
  // is kInvalidArgument.
  virtual absl::Status remove_directory(std::string_view directory_url) = 0;

  // For the multipart uploads of exports. Null if this object does not support s3:// URLs.
  virtual S3Client* get_s3_client() { return nullptr; }

  // Returns the contents of a small object.
  absl::StatusOr<std::string> read_object(std::string_view url);

  // Writes an object at the offset of `descriptor`, without a sync, and returns its digest.
  absl::StatusOr<FileDigest> download_file(std::string_view url, const DownloadOptions& options, int descriptor);

 protected:
  // Returns the result of a create_object that has found an object: OK if that has `contents`.
  absl::Status check_own_contents(std::string_view url, std::string_view contents);
};

// Returns a Storage for all schemes. It does no I/O before its first call. Share one, because it keeps connections and
// credentials.
std::shared_ptr<Storage> make_storage(StorageConfig config = {});

}  // namespace handoff
