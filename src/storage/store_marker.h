// A worker that lacks the mount of a file:// store would create the store's path on its own disk, and report a copy
// that no other machine can read. Its deletions would succeed without an effect. So only a submit creates the empty
// directory STORE/.handoff-store, and each write and deletion needs it.
#pragma once

#include <string_view>

#include "base/status.h"

namespace handoff {

// Both functions do nothing for an s3:// URL.
absl::Status create_store_marker(std::string_view store_url);
// `copy_url` is STORE/TOKEN/NAME, where NAME may be empty. Returns kPermissionDenied if this machine does not see the
// marker.
absl::Status check_store_marker(std::string_view copy_url);

}  // namespace handoff
