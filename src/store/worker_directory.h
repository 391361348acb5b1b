// The lock and the identity file of a worker directory. docs/formats.md describes the layout.
#pragma once

#include <filesystem>

#include "base/file_descriptor.h"
#include "base/status.h"
#include "worker/effects.h"

namespace handoff::worker {

struct WorkerDirectory {
  std::filesystem::path path;  // Absolute.
  FileDescriptor lock;
  Identity identity;
};

// Creates and locks the directory, and reads or creates its identity. With `reset`, first deletes its jobs and its
// identity. Refuses a directory that has entries under jobs/ and no identity, because they are not a worker's.
absl::StatusOr<WorkerDirectory> open_worker_directory(const std::filesystem::path& path, bool reset);

absl::Status save_identity(const std::filesystem::path& directory, const Identity& identity);

}  // namespace handoff::worker
