#include "client/store_check.h"

#include <fmt/format.h>

#include "base/random.h"
#include "storage/progress_timeout.h"
#include "storage/source_version.h"
#include "storage/storage_errors.h"
#include "storage/store_marker.h"
#include "storage/url.h"

namespace handoff {
namespace {

constexpr TimeUs kRetryTimeoutUs = 2 * kSecond;

bool has_credentials(const StorageConfig& config, const std::string& bucket_name) {
  const auto entry = config.buckets.find(bucket_name);
  const BucketConfig& bucket = entry == config.buckets.end() ? config.default_bucket : entry->second;
  return !bucket.credentials_command.empty() || !bucket.credentials.access_key_id.empty();
}

}  // namespace

absl::Status check_store(const std::string& store_url, const std::function<void(const std::string&)>& on_notice) {
  if (store_url.empty()) return absl::OkStatus();
  HANDOFF_ASSIGN_OR_RETURN(const Url url, parse_url(store_url));
  HANDOFF_ASSIGN_OR_RETURN(StorageConfig config, load_storage_config(""));
  if (url.scheme == UrlScheme::kS3 && !has_credentials(config, url.authority)) return absl::OkStatus();
  config.retry_timeout_us = kRetryTimeoutUs;
  const std::string probe_url = join_url(store_url, "probe-" + generate_random_hex(8));
  const absl::Status status = run_with_progress_timeout(
      kMountTimeoutUs, [storage = make_storage(std::move(config)), store_url, probe_url](const auto&) {
        HANDOFF_RETURN_IF_ERROR(create_store_marker(store_url));
        HANDOFF_RETURN_IF_ERROR(storage->write_object(probe_url, "probe"));
        // Only a worker needs the permission to list, with which it deletes a job's prefix.
        const absl::StatusOr<std::vector<ObjectInfo>> entries = storage->list_objects(probe_url);
        HANDOFF_RETURN_IF_ERROR(storage->remove_objects({&probe_url, 1}));
        return entries.ok() && entries->empty() ? describe_unlisted_object(probe_url) : absl::OkStatus();
      });
  if (!absl::IsUnavailable(status) && !absl::IsDeadlineExceeded(status))
    return add_context(status, fmt::format("the job cannot use store={}", store_url));
  on_notice(fmt::format("warning: store={} could not be checked: {}", store_url, get_message(status)));
  return absl::OkStatus();
}

}  // namespace handoff
