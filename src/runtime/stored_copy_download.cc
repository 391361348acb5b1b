#include "runtime/stored_copy_download.h"

#include <absl/cleanup/cleanup.h>

#include "base/archive.h"
#include "storage/source_version.h"
#include "storage/store_marker.h"
#include "storage/url.h"
#include "transfer/incoming_file.h"

namespace handoff::worker {
namespace {

constexpr TimeUs kProgressIntervalUs = 200 * kMillisecond;

absl::Status download_file(Storage& storage, const StartDownload& request, const std::string& path,
                           absl::FunctionRef<void(uint64_t)> on_progress) {
  IncomingFile file(path, request.content);
  TimeUs reported_at_us = 0;
  const auto append_bytes = [&](std::string_view bytes) {
    if (const TimeUs now_us = get_time_us(); now_us - reported_at_us >= kProgressIntervalUs) {
      reported_at_us = now_us;
      on_progress(file.get_size());
    }
    return file.append_bytes(bytes);
  };
  HANDOFF_RETURN_IF_ERROR(storage.download_object(request.source_url, {}, append_bytes).status());
  return file.verify_content();
}

// An exported directory is a tree, and its replica is the archive of that tree.
absl::Status download_tree(Storage& storage, const StartDownload& request, const std::string& path) {
  const std::string tree_path = path + ".copy";  // The disk scan leaves entries with this suffix alone.
  const absl::Cleanup remove_tree = [&] { remove_recursively(tree_path).IgnoreError(); };
  HANDOFF_RETURN_IF_ERROR(make_private_directories(std::filesystem::path(path).parent_path()));
  HANDOFF_RETURN_IF_ERROR(download_result_directory(storage, request.source_url, tree_path));
  ::unlink(path.c_str());
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor archive, open_file(path, O_RDWR | O_CREAT | O_EXCL, kUserFileMode));
  HANDOFF_RETURN_IF_ERROR(pack_directory(tree_path, archive.get()));
  HANDOFF_ASSIGN_OR_RETURN(const FileDigest digest, hash_file(path));
  if (digest == FileDigest{request.content.size_bytes, request.content.checksum}) return absl::OkStatus();
  return absl::DataLossError("the directory does not have the exported checksum");
}

pb::FetchFailed::Cause classify_error(const StartDownload& request, const absl::Status& status) {
  if (absl::IsInternal(status) || get_errno(status) != 0) return pb::FetchFailed::CAUSE_LOCAL_DISK;
  if (absl::IsNotFound(status)) return pb::FetchFailed::CAUSE_NOT_FOUND;
  // A user may have replaced a result with anything, such as a directory with a link to nowhere.
  const bool is_replaced = request.is_source_result && (absl::IsInvalidArgument(status) || absl::IsOutOfRange(status));
  return absl::IsDataLoss(status) || is_replaced ? pb::FetchFailed::CAUSE_CORRUPT : pb::FetchFailed::CAUSE_UNREACHABLE;
}

}  // namespace

absl::Status download_stored_copy(Storage& storage, const StartDownload& request, const std::string& path,
                                  absl::FunctionRef<void(uint64_t)> on_progress) {
  const bool is_tree = request.is_source_result && request.content.is_directory;
  const absl::Status status =
      is_tree ? download_tree(storage, request, path) : download_file(storage, request, path, on_progress);
  if (!status.ok()) ::unlink(path.c_str());
  // A worker without the store's mount cannot tell whether the copy exists.
  if (absl::IsNotFound(status) && !request.is_source_result)
    HANDOFF_RETURN_IF_ERROR(check_store_marker(request.source_url));
  return status;
}

DownloadFailed describe_failed_download(const StartDownload& request, const absl::Status& status) {
  const std::string url = describe_url(request.source_url);
  std::string message(get_message(status));
  if (message.find(url) == std::string::npos) message = url + ": " + message;
  return {request.id, request.token, classify_error(request, status), std::move(message)};
}

}  // namespace handoff::worker
