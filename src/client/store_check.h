// Finds an unusable `store` at the submit. The job itself may first need it days later, when a worker has to exit.
#pragma once

#include <functional>
#include <string>

#include "base/status.h"

namespace handoff {

// Creates the store's marker, and writes and deletes a small object below `store_url`. Fails if that is refused. After
// an outage it only calls `on_notice`. A client without credentials for the bucket checks nothing, because only the
// workers need them.
absl::Status check_store(const std::string& store_url, const std::function<void(const std::string&)>& on_notice);

}  // namespace handoff
