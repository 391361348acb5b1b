#include "storage/upload_reader.h"

#include "base/cancellation.h"
#include "base/file.h"
#include "storage/storage_errors.h"

namespace handoff {

absl::StatusOr<std::string_view> UploadReader::read_block(std::span<char> buffer) {
  const auto describe_loss = [&](std::string_view cause) {
    return make_storage_error(absl::StatusCode::kDataLoss, url_, fmt::format("the local copy is invalid: {}", cause));
  };
  HANDOFF_RETURN_IF_ERROR(CancellationScope::check_token());
  buffer = buffer.first(std::min<uint64_t>(buffer.size(), get_remaining_bytes()));
  const absl::StatusOr<size_t> count = read_all_at(descriptor_, buffer, start_offset_ + read_bytes_);
  if (!count.ok()) return describe_loss(get_message(count.status()));
  if (*count < buffer.size())
    return describe_loss(fmt::format("it is shorter than size_bytes={}", expected_digest_.size_bytes));
  const std::string_view bytes(buffer.data(), buffer.size());
  hasher_.add_bytes(bytes);
  read_bytes_ += bytes.size();
  if (get_remaining_bytes() == 0 && hasher_.get_checksum() != expected_digest_.checksum)
    return describe_loss(fmt::format("it does not have checksum={}", format_checksum(expected_digest_.checksum)));
  return bytes;
}

absl::Status UploadReader::read_remaining_blocks(absl::FunctionRef<absl::Status(std::string_view)> sink) {
  constexpr uint64_t kBlockBytes = 1 << 20;
  std::vector<char> buffer(std::min(kBlockBytes, get_remaining_bytes()));
  do {
    HANDOFF_ASSIGN_OR_RETURN(const std::string_view bytes, read_block(buffer));
    HANDOFF_RETURN_IF_ERROR(sink(bytes));
  } while (get_remaining_bytes() > 0);
  return absl::OkStatus();
}

}  // namespace handoff
