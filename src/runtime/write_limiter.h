// Keeps the sandbox of a running attempt within its disk reservation, by reserving the bytes of each write first.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "runtime/sandbox.h"
#include "runtime/write_filter.h"

namespace handoff::worker {

// Not thread-safe.
class WriteLimiter {
 public:
  explicit WriteLimiter(Sandbox& sandbox)
      : sandbox_(sandbox), path_prefix_(sandbox.path + "/"), max_used_bytes_(sandbox.prepared_bytes) {}

  // Returns whether the call may proceed. Blocks while the state machine waits for space.
  bool admit_write(const WriteCall& call);

 private:
  // The last write of a thread, which may still be in progress.
  struct AdmittedWrite {
    uint64_t growth_bytes = 0;
    std::string path;             // Empty if the target was not looked up.
    uint64_t expected_bytes = 0;  // Of that file, after this write and those admitted before it.
  };

  // Returns the bytes that admitted writes have yet to add, and forgets the writes that have ended.
  uint64_t measure_pending_bytes();

  Sandbox& sandbox_;
  const std::string path_prefix_;
  uint64_t max_used_bytes_;  // The last measurement plus every write since.
  std::map<pid_t, AdmittedWrite> last_writes_;
};

}  // namespace handoff::worker
