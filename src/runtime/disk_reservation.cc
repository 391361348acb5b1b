#include "runtime/disk_reservation.h"

#include <fmt/format.h>

#include <algorithm>

namespace handoff::worker {

uint64_t DiskReservation::get_size() const {
  const std::lock_guard lock(mutex_);
  return size_bytes_;
}

void DiskReservation::send_request(std::unique_lock<std::mutex>& lock, Event request) {
  is_pending_ = true;
  post_request_(std::move(request));
  answered_.wait(lock, [this] { return !is_pending_ || stop_source_.stop_requested(); });
}

absl::Status DiskReservation::ensure_bytes(uint64_t total_bytes, bool is_optional) {
  std::unique_lock lock(mutex_);
  if (total_bytes > size_bytes_) send_request(lock, DiskRequested{sandbox_, total_bytes, is_optional});
  if (total_bytes <= size_bytes_) return absl::OkStatus();
  return make_errno_status(ENOSPC,
                           fmt::format("the sandbox needs {} bytes, which exceeds the disk limit", total_bytes));
}

bool DiskReservation::request_copy(InputCopyRequested request) {
  std::unique_lock lock(mutex_);
  request.sandbox = sandbox_;
  send_request(lock, request);
  return !stop_source_.stop_requested() && is_copy_granted_;
}

void DiskReservation::apply_grant(const GrantDisk& grant) {
  const std::lock_guard lock(mutex_);
  size_bytes_ = std::max(size_bytes_, grant.reserved_bytes);
  is_copy_granted_ = grant.is_copy_granted;
  is_pending_ = false;
  answered_.notify_one();
}

void DiskReservation::cancel_requests() {
  const std::lock_guard lock(mutex_);
  stop_source_.request_stop();
  answered_.notify_one();
}

}  // namespace handoff::worker
