#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"

namespace handoff {

enum class ChildLifetime {
  kBoundToParent,  // SIGKILL when the calling thread ends.
  kDetached,       // In a session of its own.
};

struct ChildOptions {
  std::filesystem::path log_path;  // stdout and stderr are appended to it.
  ChildLifetime lifetime = ChildLifetime::kBoundToParent;
  std::filesystem::path working_directory;              // Empty: that of this process.
  std::optional<std::vector<std::string>> environment;  // NAME=VALUE. Absent: that of this process.
};

// Starts `program`, which inherits no descriptor. The child exits with code 127 if it cannot execute it.
absl::StatusOr<pid_t> spawn_program(std::string program, std::vector<std::string> arguments,
                                    const ChildOptions& options);

}  // namespace handoff
