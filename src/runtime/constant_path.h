// The path at which a task with a container or `constant_directory` sees its sandbox. See
// journal/constant-directory.md.
#pragma once

#include <string>

#include "protocol/task_spec.h"

namespace handoff::worker {

// The result is the same in every attempt and differs between tasks, so that names derived from $PWD do not collide.
// Results record it, so it must not change between releases. kConstantSandboxPath leads to the same directory.
inline std::string get_constant_path(const pb::TaskSpec& spec) {
  return std::string(kConstantSandboxPath) + "-" + format_checksum(hash_bytes(spec.name())).substr(0, 16);
}

}  // namespace handoff::worker
