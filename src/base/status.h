// Helpers for absl::Status, which carries every I/O error.
#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include <cerrno>
#include <string_view>
#include <utility>

namespace handoff {

// Returns "CONTEXT: description of error_number". ENOENT is kNotFound; ENOSPC and EDQUOT are kResourceExhausted.
absl::Status make_errno_status(int error_number, std::string_view context);

// Returns the error number that make_errno_status stored in `status`, or 0.
int get_errno(const absl::Status& status);

// Prefixes the message of an error with "CONTEXT: " and keeps its code and error number.
absl::Status add_context(const absl::Status& status, std::string_view context);

// Keeps the message and the error number of an error.
absl::Status replace_code(const absl::Status& status, absl::StatusCode code);

// Returns the message of `status` as a type that fmt can format.
inline std::string_view get_message(const absl::Status& status) {
  return {status.message().data(), status.message().size()};
}

}  // namespace handoff

#define HANDOFF_RETURN_IF_ERROR(expression)                             \
  do {                                                                  \
    if (absl::Status macro_status = (expression); !macro_status.ok()) { \
      return macro_status;                                              \
    }                                                                   \
  } while (false)

// Example: HANDOFF_ASSIGN_OR_RETURN(std::string text, read_file(path));
#define HANDOFF_ASSIGN_OR_RETURN(target, ...) \
  HANDOFF_ASSIGN_OR_RETURN_WITH(HANDOFF_CONCATENATE(macro_result_, __LINE__), target, __VA_ARGS__)
#define HANDOFF_ASSIGN_OR_RETURN_WITH(result, target, ...) \
  auto result = (__VA_ARGS__);                             \
  if (!result.ok()) return std::move(result).status();     \
  target = *std::move(result)
#define HANDOFF_CONCATENATE(left, right) HANDOFF_CONCATENATE_TOKENS(left, right)
#define HANDOFF_CONCATENATE_TOKENS(left, right) left##right
