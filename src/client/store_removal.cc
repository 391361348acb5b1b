#include "client/store_removal.h"

#include "storage/storage.h"
#include "storage/url.h"

namespace handoff {

absl::Status remove_store_prefix(const std::string& store_url, const std::string& token) {
  constexpr TimeUs kRetryTimeoutUs = 5 * kSecond;
  HANDOFF_ASSIGN_OR_RETURN(StorageConfig config, load_storage_config(""));
  config.retry_timeout_us = kRetryTimeoutUs;
  const std::string url = join_url(store_url, token);
  return add_context(make_storage(std::move(config))->remove_directory(url), "cannot delete " + url);
}

}  // namespace handoff
