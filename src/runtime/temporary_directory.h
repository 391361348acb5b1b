// The private TMPDIR of each attempt, which lies in its sandbox.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "base/status.h"
#include "runtime/sandbox.h"

namespace handoff::worker {

// The path of a Unix socket has at most 107 bytes. If the worker directory has a long path, TMPDIR therefore leads
// through a symbolic link in /tmp. Thread-safe.
class TemporaryDirectories {
 public:
  TemporaryDirectories(const std::filesystem::path& worker_directory, uint64_t incarnation);

  // Also sets `sandbox.temporary_directory`.
  absl::Status create_directory(Sandbox& sandbox) const;
  // Gives it the name under which SandboxPool empties and keeps it, which is cheaper than a new one.
  static void recycle_directory(const Sandbox& sandbox);

  // To be called when the worker has ended.
  void remove_link() const;

 private:
  // Creates the link if it is missing, as it is after a cleanup of /tmp. Returns whether this user owns it.
  bool ensure_link() const;

  const std::string jobs_directory_;
  const std::string link_path_;
};

}  // namespace handoff::worker
