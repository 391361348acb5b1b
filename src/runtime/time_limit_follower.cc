#include "runtime/time_limit_follower.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>

#include <asio/read_until.hpp>

#include "base/log.h"
#include "base/units.h"

namespace handoff::worker {
namespace {

constexpr size_t kMaxLineBytes = 256;

}  // namespace

absl::Status TimeLimitFollower::start() {
  const int descriptor = ::fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0);
  if (descriptor < 0) return make_errno_status(errno, "--follow-time-limit cannot read stdin");
  input_.assign(descriptor);
  read_line();
  return absl::OkStatus();
}

TimeUs TimeLimitFollower::measure_stop(TimeUs now_us, TimeUs interval_us) {
  const TimeUs elapsed_us = now_us - std::exchange(last_call_us_, now_us);
  // The factor leaves room for a timer that fires late on a busy machine.
  return elapsed_us > 2 * interval_us ? elapsed_us : 0;
}

void TimeLimitFollower::read_line() {
  const auto handle_read = [this](std::error_code error, size_t line_bytes) {
    if (error == asio::error::operation_aborted || error == asio::error::eof) return;
    if (error) {
      return log_warning("--follow-time-limit cannot read a line of up to {} bytes, so the time limit stays: {}",
                         kMaxLineBytes, error.message());
    }
    handle_line(buffer_.substr(0, line_bytes - 1));
    buffer_.erase(0, line_bytes);
    read_line();
  };
  asio::async_read_until(input_, asio::dynamic_buffer(buffer_, kMaxLineBytes), '\n', handle_read);
}

void TimeLimitFollower::handle_line(const std::string& line) {
  const std::vector<std::string> words = absl::StrSplit(line, absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
  const bool starts_drain = words.size() == 2 && words[1] == "drain";
  const TimeUs remaining_us = words.size() == 1 || starts_drain ? parse_duration(words[0]).value_or(0) : 0;
  if (remaining_us <= 0) {
    return log_warning(R"(--follow-time-limit ignores the line "{}"; expected a positive DURATION or "DURATION drain")",
                       line);
  }
  handle_event_(TimeLimitChanged{remaining_us, starts_drain});
}

}  // namespace handoff::worker
