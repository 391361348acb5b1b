// Assertions for programmer errors. They stay enabled in release builds.
#pragma once

#include <fmt/format.h>

#include <string_view>

namespace handoff {

// Prints the failed condition to stderr and aborts.
[[noreturn]] void fail_check(const char* file, int line, const char* condition, std::string_view details);

}  // namespace handoff

// The arguments after `condition` are a format string and its values.
#define HANDOFF_CHECK(condition, ...)                                                    \
  do {                                                                                   \
    if (!(condition)) [[unlikely]] {                                                     \
      ::handoff::fail_check(__FILE__, __LINE__, #condition, ::fmt::format(__VA_ARGS__)); \
    }                                                                                    \
  } while (false)
