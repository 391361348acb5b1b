// A lack of descriptors or kernel memory says nothing about the file or the process that a call names.
#pragma once

#include "base/clock.h"
#include "base/status.h"

namespace handoff {

inline constexpr TimeUs kDefaultShortageTimeoutUs = 10 * kSecond;

inline bool is_shortage(int error_number) {
  return error_number == EMFILE || error_number == ENFILE || error_number == ENOMEM;
}
inline bool is_shortage(const absl::Status& status) { return is_shortage(get_errno(status)); }
// A shortage, or a lack of disk space.
inline bool is_exhaustion(const absl::Status& status) {
  return is_shortage(status) || get_errno(status) == ENOSPC || get_errno(status) == EDQUOT;
}

// While one exists, open_file and list_directory on its thread repeat a call that fails for a shortage. It is for
// threads that may block. A sync or a close is never repeated.
class ShortageScope {
 public:
  // `timeout_us` limits the sum of the waits.
  explicit ShortageScope(TimeUs timeout_us = kDefaultShortageTimeoutUs);
  ~ShortageScope();
  ShortageScope(const ShortageScope&) = delete;
  ShortageScope& operator=(const ShortageScope&) = delete;

  // An error if a call has failed after the timeout. Whatever the thread has found absent may then exist.
  const absl::Status& get_status() const { return status_; }

  // Returns whether to repeat the call that has failed with `error`, after a delay.
  static bool wait_for_retry(const absl::Status& error);
  // The number of such delays on this thread.
  static uint64_t get_wait_count();

 private:
  ShortageScope* const outer_scope_;
  TimeUs remaining_us_;
  absl::Status status_;
};

// Calls `operation`, which returns an absl::StatusOr, as often as the thread's ShortageScope allows.
template <typename Operation>
auto retry_during_shortage(const Operation& operation) {
  while (true) {
    auto result = operation();
    if (result.ok() || !ShortageScope::wait_for_retry(result.status())) return result;
  }
}

}  // namespace handoff
