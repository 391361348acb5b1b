#include "base/log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <cstdlib>

namespace handoff {
namespace {

spdlog::level::level_enum to_spdlog_level(LogLevel level) {
  constexpr spdlog::level::level_enum kLevels[] = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                                   spdlog::level::err};
  return kLevels[static_cast<int>(level)];
}

// The logger is never destroyed, so that threads may log while the process exits.
spdlog::logger& get_logger() {
  static spdlog::logger* const logger = [] {
    auto* created = new spdlog::logger("handoff", std::make_shared<spdlog::sinks::stderr_sink_mt>());
    created->set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l: %v", spdlog::pattern_time_type::utc);
    if (const char* name = std::getenv("HANDOFF_LOG_LEVEL")) {
      if (const auto level = spdlog::level::from_str(name); level != spdlog::level::off) created->set_level(level);
    }
    return created;
  }();
  return *logger;
}

}  // namespace

void set_log_level(LogLevel level) { get_logger().set_level(to_spdlog_level(level)); }

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  if (!get_logger().should_log(to_spdlog_level(level))) return;
  get_logger().log(to_spdlog_level(level), spdlog::string_view_t(fmt::vformat(format, arguments)));
}

}  // namespace handoff
