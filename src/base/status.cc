#include "base/status.h"

#include <absl/strings/cord.h>
#include <fmt/format.h>

#include <string>
#include <system_error>

namespace handoff {
namespace {

constexpr char kErrnoPayloadKey[] = "handoff/errno";

}  // namespace

absl::Status make_errno_status(int error_number, std::string_view context) {
  absl::Status status(error_number == 0 ? absl::StatusCode::kUnknown : absl::ErrnoToStatusCode(error_number),
                      fmt::format("{}: {}", context, std::generic_category().message(error_number)));
  status.SetPayload(kErrnoPayloadKey, absl::Cord(std::to_string(error_number)));
  return status;
}

int get_errno(const absl::Status& status) {
  const auto payload = status.GetPayload(kErrnoPayloadKey);
  return payload ? std::stoi(std::string(*payload)) : 0;
}

absl::Status add_context(const absl::Status& status, std::string_view context) {
  if (status.ok()) return status;
  absl::Status result(status.code(), fmt::format("{}: {}", context, get_message(status)));
  if (const auto payload = status.GetPayload(kErrnoPayloadKey)) result.SetPayload(kErrnoPayloadKey, *payload);
  return result;
}

absl::Status replace_code(const absl::Status& status, absl::StatusCode code) {
  absl::Status result(code, status.message());
  if (const auto payload = status.GetPayload(kErrnoPayloadKey)) result.SetPayload(kErrnoPayloadKey, *payload);
  return result;
}

}  // namespace handoff
