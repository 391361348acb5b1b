// Timestamped log lines on stderr. Thread-safe.
#pragma once

#include <fmt/format.h>

#include <string_view>

namespace handoff {

enum class LogLevel { kDebug, kInfo, kWarning, kError };

// The initial level is kInfo, or the value of HANDOFF_LOG_LEVEL: debug, info, warning or error.
void set_log_level(LogLevel level);

// While an instance exists, a thread of its own writes the log, so that a full pipe or a hung disk blocks no caller.
// Lines are dropped, and counted in the log, while 1 MiB is queued. At most one instance may exist at a time.
class AsyncLogScope {
 public:
  AsyncLogScope();
  AsyncLogScope(const AsyncLogScope&) = delete;
  // Waits up to 1 s until the queued lines are written.
  ~AsyncLogScope();
};

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments);

template <typename... Values>
void log_debug(fmt::format_string<const Values&...> format, const Values&... values) {
  write_log(LogLevel::kDebug, format, fmt::make_format_args(values...));
}

template <typename... Values>
void log_info(fmt::format_string<const Values&...> format, const Values&... values) {
  write_log(LogLevel::kInfo, format, fmt::make_format_args(values...));
}

template <typename... Values>
void log_warning(fmt::format_string<const Values&...> format, const Values&... values) {
  write_log(LogLevel::kWarning, format, fmt::make_format_args(values...));
}

template <typename... Values>
void log_error(fmt::format_string<const Values&...> format, const Values&... values) {
  write_log(LogLevel::kError, format, fmt::make_format_args(values...));
}

}  // namespace handoff
