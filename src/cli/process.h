// Child processes and signals of the client commands.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <string>
#include <thread>
#include <vector>

#include "base/child_process.h"

namespace handoff {

// Starts this program with `arguments`. Its stdout and stderr are appended to `log_path`; it inherits no descriptor.
// Without `passes_credentials`, it gets none of the AWS_* variables.
absl::StatusOr<pid_t> spawn_handoff(std::vector<std::string> arguments, const std::filesystem::path& log_path,
                                    ChildLifetime lifetime, bool passes_credentials = true);

// Closes every descriptor above stderr, except those of `kept_descriptors`, which must not be empty.
void close_other_descriptors(std::vector<int> kept_descriptors);

// While it exists, the first SIGINT or SIGTERM calls `handler` on another thread, and the process exits with the code
// that it returns. Must be created before any other thread.
class InterruptHandler {
 public:
  explicit InterruptHandler(std::function<int(int signal_number)> handler);
  ~InterruptHandler();

 private:
  std::thread thread_;
};

}  // namespace handoff
