#include "transfer/incoming_file.h"

#include <fmt/format.h>

#include "base/sparse_writer.h"
#include "transfer/disk_block.h"
#include "transfer/wire.h"

namespace handoff {

absl::Status IncomingFile::create_file() {
  // An existing file is unlinked instead of truncated, because it may have other hard links.
  constexpr int kFlags = O_WRONLY | O_CREAT | O_EXCL;
  absl::StatusOr<FileDescriptor> file = open_file(path_, kFlags, kUserFileMode);
  if (!file.ok()) {
    HANDOFF_RETURN_IF_ERROR(get_errno(file.status()) == ENOENT ? make_private_directories(path_.parent_path())
                                                               : absl::OkStatus());
    ::unlink(path_.c_str());
    file = open_file(path_, kFlags, kUserFileMode);
  }
  HANDOFF_ASSIGN_OR_RETURN(file_, std::move(file));
  return absl::OkStatus();
}

absl::Status IncomingFile::write_bytes(std::string_view bytes, bool bypasses_cache) {
  if (!file_.is_open()) HANDOFF_RETURN_IF_ERROR(create_file());
  absl::Status status;
  size_t direct_bytes = 0;
  if (bypasses_cache && size_bytes_ % kDirectAlignmentBytes == 0 && ::fcntl(file_.get(), F_SETFL, O_DIRECT) == 0) {
    direct_bytes = bytes.size() - bytes.size() % kDirectAlignmentBytes;
    status = append_with_holes(file_.get(), bytes.substr(0, direct_bytes), size_bytes_);
    ::fcntl(file_.get(), F_SETFL, 0);
  }
  // Larger writes take large blocks of free memory instead of recently freed pages. See journal/page-cache.md.
  for (size_t start = direct_bytes; start < bytes.size() && status.ok(); start += kMaxChunkBytes) {
    status = append_with_holes(file_.get(), bytes.substr(start, kMaxChunkBytes), size_bytes_ + start);
  }
  return add_context(status, path_.native());
}

absl::Status IncomingFile::append_bytes(std::string_view bytes, bool bypasses_cache) {
  if (bytes.size() > content_.size_bytes - size_bytes_) {
    return absl::DataLossError(fmt::format("received more than size_bytes={}", content_.size_bytes));
  }
  if (const absl::Status status = write_bytes(bytes, bypasses_cache); !status.ok())
    return absl::InternalError(status.message());
  hasher_.add_bytes(bytes);
  size_bytes_ += bytes.size();
  return absl::OkStatus();
}

absl::Status IncomingFile::verify_content() {
  const Checksum checksum = hasher_.get_checksum();
  if (size_bytes_ != content_.size_bytes || checksum != content_.checksum) {
    return absl::DataLossError(fmt::format("received {} bytes with checksum {}, expected {} bytes with checksum {}",
                                           size_bytes_, format_checksum(checksum), content_.size_bytes,
                                           format_checksum(content_.checksum)));
  }
  return append_bytes({});  // Creates the file of an empty object.
}

pb::DataMessage IncomingFile::make_request(const ObjectId& id) const {
  return make_read_request(id, content_, size_bytes_);
}

}  // namespace handoff
