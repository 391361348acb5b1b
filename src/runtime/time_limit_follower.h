// --follow-time-limit: the end of a batch allocation moves when it is suspended, preempted or changed.
#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <functional>
#include <string>

#include "base/status.h"
#include "worker/events.h"

namespace handoff::worker {

// Turns each line `DURATION` or `DURATION drain` of stdin into a TimeLimitChanged. After the end of stdin, the last
// limit holds. Not thread-safe.
class TimeLimitFollower {
 public:
  TimeLimitFollower(asio::io_context& io_context, std::function<void(Event)> handle_event)
      : input_(io_context), handle_event_(std::move(handle_event)) {}

  absl::Status start();
  // Returns for how long the process was stopped since the previous call, or 0. A running process calls it at least
  // every `interval_us`. The worker must not act on its old limit between a resume and the next line.
  TimeUs measure_stop(TimeUs now_us, TimeUs interval_us);

 private:
  void read_line();
  void handle_line(const std::string& line);

  asio::posix::stream_descriptor input_;
  const std::function<void(Event)> handle_event_;
  std::string buffer_;
  TimeUs last_call_us_ = get_time_us();
};

}  // namespace handoff::worker
