#pragma once

#include <cerrno>
#include <stop_token>
#include <utility>

#include "base/status.h"

namespace handoff {

// While one exists and its token has a stop request, the functions of checksum.h and archive.h that read a whole file
// fail on its thread with kCancelled, after at most one more block.
class CancellationScope {
 public:
  explicit CancellationScope(std::stop_token token) : outer_token_(std::exchange(token_, std::move(token))) {}
  ~CancellationScope() { token_ = std::move(outer_token_); }
  CancellationScope(const CancellationScope&) = delete;
  CancellationScope& operator=(const CancellationScope&) = delete;

  // Returns this thread's token, for the scope of another thread.
  static std::stop_token get_token() { return token_; }
  static absl::Status check_token() {
    return token_.stop_requested() ? make_errno_status(ECANCELED, "read") : absl::OkStatus();
  }

 private:
  static inline thread_local std::stop_token token_;
  std::stop_token outer_token_;
};

}  // namespace handoff
