// The host's view of the disk space that the state machine has reserved for one attempt.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <stop_token>

#include "base/status.h"

namespace handoff::worker {

// Thread-safe, with at most one call of ensure_bytes at a time.
class DiskReservation {
 public:
  // Passes a DiskRequested event to the state machine.
  using RequestPoster = std::function<void(uint64_t total_bytes, bool is_optional)>;

  DiskReservation(uint64_t size_bytes, RequestPoster post_request)
      : post_request_(std::move(post_request)), size_bytes_(size_bytes) {}

  uint64_t get_size() const;

  // Extends the reservation to at least `total_bytes`, which blocks until the answer. A refusal is ENOSPC.
  absl::Status ensure_bytes(uint64_t total_bytes, bool is_optional = false);

  // Delivers the GrantDisk effect.
  void set_size(uint64_t size_bytes);
  // Refuses the pending request and every later one, and cancels the disk operations that use the token.
  void cancel_requests();
  std::stop_token get_stop_token() const { return stop_source_.get_token(); }

 private:
  const RequestPoster post_request_;
  mutable std::mutex mutex_;
  std::condition_variable answered_;
  uint64_t size_bytes_;
  bool is_pending_ = false;
  std::stop_source stop_source_;
};

}  // namespace handoff::worker
