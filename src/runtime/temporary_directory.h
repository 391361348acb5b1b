// The private TMPDIR of each attempt. See journal/temporary-directory.md.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "base/status.h"
#include "runtime/sandbox.h"

namespace handoff::worker {

// The directory lies in the working directory, so a container that binds $PWD has it.
std::string get_real_temporary_directory(const Sandbox& sandbox);

// Returns the default value of TMPDIR: the short path, unless the task may start a container with a /tmp of its own.
std::string choose_temporary_directory(const Sandbox& sandbox);

// Java ignores TMPDIR. Returns the JAVA_TOOL_OPTIONS that make it use `directory`, unless `user_options` name another.
std::string format_java_options(const std::string& directory, const std::string& user_options);

// The path of a Unix socket has at most 107 bytes. If the real path is long, the short path therefore leads through a
// symbolic link in /tmp. Thread-safe.
class TemporaryDirectories {
 public:
  TemporaryDirectories(const std::filesystem::path& worker_directory, uint64_t incarnation);

  // Also sets `sandbox.short_temporary_directory`.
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
