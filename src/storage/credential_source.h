#pragma once

#include <absl/time/time.h>

#include <condition_variable>
#include <mutex>

#include "storage/storage_config.h"

namespace handoff {

// Supplies the credentials of one bucket: the configured ones, or those that its command prints. It looks nowhere else,
// in particular at no metadata service. Thread-safe.
class CredentialSource {
 public:
  // `config` must outlive this object.
  explicit CredentialSource(const BucketConfig& config) : config_(config) {}

  // Runs the command at the first call and before the credentials expire. Only one thread does so at a time. A failure
  // is kPermissionDenied, unless the earlier credentials are still valid.
  absl::StatusOr<S3Credentials> get_credentials();

  // Makes the next call run the command, if the server has rejected the current credentials. Returns false if there is
  // no command.
  bool invalidate_credentials(const S3Credentials& rejected_credentials);

 private:
  const BucketConfig& config_;
  std::mutex mutex_;
  std::condition_variable_any has_refreshed_;
  bool is_refreshing_ = false;
  absl::StatusOr<S3Credentials> credentials_;
  absl::Time expiration_time_ = absl::InfinitePast();
  absl::Time refresh_time_ = absl::InfinitePast();
};

}  // namespace handoff
