#pragma once

#include <future>

#include "net/access_file.h"

namespace handoff {

// Like reload_access, but also takes another secret. For a process whose secret a scheduler has rejected.
Access reload_rejected_access(const Access& access);

// Calls reload_access on a thread of its own, because the file may be on a network file system that hangs. At most one
// read is outstanding, and destruction does not wait for it. Not thread-safe.
class AccessReloader {
 public:
  // Waits up to 20 ms. Returns `access` if the read takes longer; a later call then gets its result.
  Access reload(const Access& access, bool was_rejected = false);

 private:
  std::future<Access> result_;
};

}  // namespace handoff
