// The path at which a task with a container or `constant_directory` sees its sandbox. See
// journal/bug-tasks-share-constant-path.md.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "protocol/task_spec.h"

namespace handoff::worker {

inline constexpr std::string_view kConstantPathRoot = "/var/opt/handoff-id";

// Returns kConstantPathRoot with one directory for each digit of a hash of the task's name. The result is the same in
// every attempt and differs between tasks, so that names derived from $PWD do not collide. Results record it, so it
// must not change between releases. kConstantSandboxPath leads to the same directory.
std::string get_constant_path(const pb::TaskSpec& spec);

struct ConstantPathEntry {
  std::string path;
  std::string link_target;  // Empty for a directory.
};

// Returns the entries of a tree at `root`, which stands for kConstantPathRoot, each after its parent. They are the
// directories of `constant_path`, and beside each a symbolic link to it for every other digit. So a path that another
// task has recorded, as that of the reference in a CRAM header, leads into this task's sandbox.
std::vector<ConstantPathEntry> list_constant_path_entries(std::string_view constant_path, std::string root);

}  // namespace handoff::worker
