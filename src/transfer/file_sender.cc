#include "transfer/file_sender.h"

#include "base/shortage.h"

namespace handoff {
namespace {

// Asking which pages are cached costs as much as reading 256 KiB of them.
constexpr size_t kProbeBytes = 2 * kMaxBlockBytes;
// Below the silence timeout, after which the reader turns to another holder anyway.
constexpr TimeUs kShortageTimeoutUs = 3 * kSecond;

}  // namespace

absl::StatusOr<size_t> FileSender::send_bytes(const std::shared_ptr<const FileLocation>& location, uint64_t end_offset,
                                              size_t max_bytes) {
  if (is_reading()) return 0;
  if (read_.valid()) {
    absl::StatusOr<DiskBlock> block = read_.get();
    queued_read_.reset();
    if (block.ok()) {
      block_ = *std::move(block);
    } else if (read_location_.lock() == location) {
      return block.status();
    }
  }
  const size_t size_bytes = std::min<uint64_t>(max_bytes, end_offset - offset_);
  if (block_) {
    const std::string_view remainder = block_->get_bytes().substr(offset_ - block_->get_offset());
    const size_t sent_bytes = std::min(size_bytes, remainder.size());
    send_bytes(remainder.substr(0, sent_bytes));
    if (sent_bytes == remainder.size()) block_.reset();
    return sent_bytes;
  }
  const uint64_t first_offset = offset_;
  if (const FileDescriptor file = open_without_waiting(location->path); file.is_open()) {
    if (cached_end_offset_ < offset_ + size_bytes) {
      cached_end_offset_ =
          find_cached_end(file.get(), offset_, std::min(end_offset, offset_ + std::max(size_bytes, kProbeBytes)));
    }
    // The disk thread repeats a read that fails here.
    if (cached_end_offset_ >= offset_ + size_bytes)
      queue_chunks(connection_, stream_, file.get(), &offset_, size_bytes).IgnoreError();
  }
  if (offset_ == first_offset) start_read(location, end_offset);
  return offset_ - first_offset;
}

bool FileSender::is_reading() const {
  return read_.valid() && read_.wait_for(std::chrono::seconds(0)) != std::future_status::ready;
}

void FileSender::start_read(const std::shared_ptr<const FileLocation>& location, uint64_t end_offset) {
  const auto promise = std::make_shared<std::promise<absl::StatusOr<DiskBlock>>>();
  read_ = promise->get_future();
  read_location_ = location;
  const auto read_block = [promise, offset = offset_, end_offset, location,
                           bypasses_cache = port_.bypasses_cache.load(), wake = wake_] {
    const ShortageScope shortage(kShortageTimeoutUs);
    DiskBlock block(offset, end_offset);
    absl::Status status = block.read_file(location->path, bypasses_cache);
    status.ok() ? promise->set_value(std::move(block)) : promise->set_value(std::move(status));
    wake();
  };
  queued_read_ = std::make_shared<DiskScheduler::Read>(location.get(), read_block);
  port_.disk_scheduler.add_read(queued_read_);
}

}  // namespace handoff
