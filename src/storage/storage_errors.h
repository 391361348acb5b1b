// The errors that all backends share. storage.h lists their codes.
#pragma once

#include <fmt/format.h>

#include "base/status.h"
#include "storage/url.h"

namespace handoff {

inline absl::Status make_storage_error(absl::StatusCode code, std::string_view url, std::string_view cause) {
  return {code, fmt::format("{}: {}", describe_url(url), cause)};
}

inline absl::Status describe_changed_version(std::string_view url, std::string_view expected_version) {
  return make_storage_error(absl::StatusCode::kFailedPrecondition, url,
                            fmt::format("it has changed and no longer has version={}", expected_version));
}

inline absl::Status describe_long_listing(std::string_view url, size_t max_count) {
  return make_storage_error(absl::StatusCode::kOutOfRange, url, fmt::format("it has more than {} entries", max_count));
}

}  // namespace handoff
