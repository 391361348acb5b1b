#include "runtime/disk_reservation.h"

#include <fmt/format.h>

#include <algorithm>

namespace handoff::worker {

uint64_t DiskReservation::get_size() const {
  const std::lock_guard lock(mutex_);
  return size_bytes_;
}

absl::Status DiskReservation::ensure_bytes(uint64_t total_bytes, bool is_optional) {
  std::unique_lock lock(mutex_);
  if (total_bytes > size_bytes_) {
    is_pending_ = true;
    post_request_(total_bytes, is_optional);
    answered_.wait(lock, [this] { return !is_pending_ || stop_source_.stop_requested(); });
  }
  if (total_bytes <= size_bytes_) return absl::OkStatus();
  return make_errno_status(ENOSPC,
                           fmt::format("the sandbox needs {} bytes, which exceeds the disk limit", total_bytes));
}

void DiskReservation::set_size(uint64_t size_bytes) {
  const std::lock_guard lock(mutex_);
  size_bytes_ = std::max(size_bytes_, size_bytes);
  is_pending_ = false;
  answered_.notify_one();
}

void DiskReservation::cancel_requests() {
  const std::lock_guard lock(mutex_);
  stop_source_.request_stop();
  answered_.notify_one();
}

}  // namespace handoff::worker
