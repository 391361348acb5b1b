// How this process reaches each S3 bucket. docs/storage.md describes the file and the variables.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/status.h"

namespace handoff {

struct S3Credentials {
  std::string access_key_id;  // Empty: requests are not signed, which suffices for a public bucket.
  std::string secret_access_key;
  std::string session_token;

  bool operator==(const S3Credentials&) const = default;
};

struct BucketConfig {
  std::string endpoint;  // An http:// or https:// URL. Empty: AWS.
  std::string region;    // Empty: us-east-1, until the server names the bucket's region.
  std::string ca_file;   // Empty: the system's certificates.
  // A program and its arguments, which print AWS's credential_process JSON. Empty: `credentials` are used.
  std::vector<std::string> credentials_command;
  S3Credentials credentials;
};

struct StorageConfig {
  std::map<std::string, BucketConfig, std::less<>> buckets;
  BucketConfig default_bucket;  // For the buckets that are not in `buckets`.
  // A request is repeated with backoff for this long before its outage or throttling is reported as kUnavailable.
  TimeUs retry_timeout_us = 20 * kSecond;
  // A connection that transfers no byte for this long has failed.
  TimeUs idle_timeout_us = 30 * kSecond;
};

// Reads the TOML file at `path`, or at $HANDOFF_STORAGE if `path` is empty. The AWS_* variables supply what the file
// leaves out, or everything if there is no file. Contacts no server and runs no command. Errors name the file, the line
// and the key.
absl::StatusOr<StorageConfig> load_storage_config(const std::string& path);

}  // namespace handoff
