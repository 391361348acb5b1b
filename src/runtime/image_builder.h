// Turns the image of a registry or of a file into a directory, which Apptainer runs without FUSE or privileges.
#pragma once

#include <string>

#include "protocol/common.pb.h"
#include "runtime/process_launcher.h"
#include "store/free_space.h"

namespace handoff::worker {

// Creates `path` with `apptainer build`, and returns its size. `scratch_path` is on the same file system, and is
// created and removed. Uses one slot of `launcher`, and ends when the thread's CancellationScope is stopped. An error
// has an error number only if is_exhaustion holds.
absl::StatusOr<uint64_t> build_image_directory(ProcessLauncher& launcher, FreeSpace& free_space,
                                               const pb::VersionedSource& image, const std::string& scratch_path,
                                               const std::string& path);

}  // namespace handoff::worker
