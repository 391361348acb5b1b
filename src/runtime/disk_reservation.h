// The host's view of the disk space that the state machine has reserved for one attempt.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <stop_token>

#include "base/status.h"
#include "worker/effects.h"
#include "worker/events.h"

namespace handoff::worker {

// Thread-safe, with at most one call of ensure_bytes or request_copy at a time.
class DiskReservation {
 public:
  using RequestPoster = std::function<void(Event)>;

  DiskReservation(SandboxId sandbox, uint64_t size_bytes, RequestPoster post_request)
      : sandbox_(sandbox), post_request_(std::move(post_request)), size_bytes_(size_bytes) {}

  uint64_t get_size() const;

  // Extends the reservation to at least `total_bytes`, which blocks until the answer. A refusal is ENOSPC.
  absl::Status ensure_bytes(uint64_t total_bytes, bool is_optional = false);

  // Blocks until the answer, and returns whether the copy is granted. Sets `request.sandbox`.
  bool request_copy(InputCopyRequested request);

  void apply_grant(const GrantDisk& grant);
  // Refuses the pending request and every later one, and cancels the disk operations that use the token.
  void cancel_requests();
  std::stop_token get_stop_token() const { return stop_source_.get_token(); }

 private:
  void send_request(std::unique_lock<std::mutex>& lock, Event request);

  const SandboxId sandbox_;
  const RequestPoster post_request_;
  mutable std::mutex mutex_;
  std::condition_variable answered_;
  uint64_t size_bytes_;
  bool is_pending_ = false;
  bool is_copy_granted_ = false;
  std::stop_source stop_source_;
};

}  // namespace handoff::worker
