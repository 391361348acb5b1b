// Promise 4 for a temporary cluster, whose workers stop before they could clean up the job's store.
#pragma once

#include <string>

#include "base/status.h"

namespace handoff {

// Deletes the prefix that the job with `token` has in its store. Requires that no worker of the job runs.
absl::Status remove_store_prefix(const std::string& store_url, const std::string& token);

}  // namespace handoff
