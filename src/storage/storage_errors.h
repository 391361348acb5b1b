// The errors that all backends share. storage.h lists their codes.
#pragma once

#include <fmt/format.h>

#include "base/status.h"
#include "storage/url.h"

namespace handoff {

inline absl::Status make_storage_error(absl::StatusCode code, std::string_view url, std::string_view cause) {
  return {code, fmt::format("{}: {}", describe_url(url), cause)};
}

// Prefixes the message of an error with `url`, unless it starts with that already.
inline absl::Status add_url(const absl::Status& status, std::string_view url) {
  if (status.ok() || get_message(status).starts_with(describe_url(url))) return status;
  return make_storage_error(status.code(), url, get_message(status));
}

inline absl::Status describe_changed_version(std::string_view url, std::string_view expected_version) {
  return make_storage_error(absl::StatusCode::kFailedPrecondition, url,
                            fmt::format("it has changed and no longer has version={}", expected_version));
}

inline absl::Status describe_unlisted_object(std::string_view url) {
  return make_storage_error(
      absl::StatusCode::kInvalidArgument, url,
      "it exists, but the server does not list it. That happens if the key has a doubled slash, or lies below "
      "another object or its delete marker; delete all versions of that object, or choose another URL");
}

inline absl::Status describe_long_listing(std::string_view url, size_t max_count) {
  return make_storage_error(absl::StatusCode::kOutOfRange, url, fmt::format("it has more than {} entries", max_count));
}

}  // namespace handoff
