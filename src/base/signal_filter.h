// Tells a user's second termination signal from the duplicates of the first. timeout(1) signals its child and then its
// process group, sudo(8) relays a signal that the process has also received, and systemd adds SIGHUP to SIGTERM.
#pragma once

#include <csignal>
#include <optional>
#include <utility>

#include "base/clock.h"

namespace handoff {

class SignalFilter {
 public:
  // Whether the signal is the first, or a further request. `code` is its si_code.
  bool accept_signal(TimeUs now_us, int signal_number, int code) {
    constexpr TimeUs kDuplicateIntervalUs = kSecond;
    // The terminal sends one SIGINT for each Ctrl-C.
    const bool is_second_keystroke =
        signal_number == SIGINT && code == SI_KERNEL && std::exchange(has_keystroke_, true);
    if (!first_signal_at_us_) {
      first_signal_at_us_ = now_us;
      return true;
    }
    // A terminal that closes causes several SIGHUP.
    return signal_number != SIGHUP && (is_second_keystroke || now_us - *first_signal_at_us_ >= kDuplicateIntervalUs);
  }

 private:
  std::optional<TimeUs> first_signal_at_us_;
  bool has_keystroke_ = false;
};

}  // namespace handoff
