#include "transfer/incoming_file.h"

#include <fmt/format.h>

namespace handoff {

absl::Status IncomingFile::create_file() {
  // An existing file is unlinked instead of truncated, because it may have other hard links.
  constexpr int kFlags = O_RDWR | O_CREAT | O_EXCL;
  absl::StatusOr<FileDescriptor> file = open_file(path_, kFlags, kUserFileMode);
  if (!file.ok()) {
    HANDOFF_RETURN_IF_ERROR(get_errno(file.status()) == ENOENT ? make_directories(path_.parent_path())
                                                               : absl::OkStatus());
    ::unlink(path_.c_str());
    file = open_file(path_, kFlags, kUserFileMode);
  }
  HANDOFF_ASSIGN_OR_RETURN(file_, std::move(file));
  return absl::OkStatus();
}

absl::Status IncomingFile::write_bytes(std::string_view bytes) {
  if (!file_.is_open()) HANDOFF_RETURN_IF_ERROR(create_file());
  const absl::Status status = write_all_at(file_.get(), bytes, size_bytes_);
  return add_context(status, path_.native());
}

absl::Status IncomingFile::append_bytes(std::string_view bytes) {
  if (bytes.size() > content_.size_bytes - size_bytes_) {
    return absl::DataLossError(fmt::format("received more than size_bytes={}", content_.size_bytes));
  }
  if (const absl::Status status = write_bytes(bytes); !status.ok()) return absl::InternalError(status.message());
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

void IncomingFile::reopen_read_only() {
  if (absl::StatusOr<FileDescriptor> file = open_file(path_, O_RDONLY); file.ok()) file_ = *std::move(file);
}

pb::DataMessage IncomingFile::make_request(const ObjectId& id) const {
  pb::DataMessage message;
  pb::ReadReplica* const request = message.mutable_read_replica();
  request->set_job(id.job);
  request->set_object(id.object);
  to_proto(content_, request->mutable_content());
  request->set_offset(size_bytes_);
  return message;
}

}  // namespace handoff
