// Lets the worker reach files at the paths that a process with other mounts, such as one in a container, has for them.
#pragma once

#include <sys/types.h>

#include <string>
#include <tuple>

#include "base/file.h"

namespace handoff::worker {

// A mount namespace and a root directory in it. The mounts last as long as this object. The const methods are
// thread-safe.
struct FileView {
  using Id = std::tuple<ino_t, dev_t, ino_t>;

  // Fails unless the worker may trace `process`, as it may those of its own user.
  static absl::StatusOr<FileView> open_for_process(pid_t process);

  // Two open views with equal ids show the same files.
  Id read_id() const;

  // Follows the symbolic links of an absolute path as a process in the view would, and returns a path with which this
  // process reaches the same file. `path` may also be below an earlier result.
  absl::StatusOr<std::string> resolve_path(const std::string& path) const;

  FileDescriptor mount_namespace;
  FileDescriptor root_directory;
};

}  // namespace handoff::worker
