// The launcher: the process that starts the scheduler and the workers of a local cluster, and ends them together.
#pragma once

#include <string>

#include "base/file_descriptor.h"
#include "cli/commands.h"
#include "net/access_file.h"

namespace handoff {

// Forks the launcher, and returns the socket to it once the workers are active. Stores the scheduler's port in
// `access`. The cluster runs until a process connects to `stop_listener`. If that is not open, the cluster is
// temporary: the launcher creates its directory, and removes it once the returned socket is closed.
absl::StatusOr<FileDescriptor> start_launcher(const LocalClusterOptions& options, Access* access,
                                              const FileDescriptor& stop_listener);

// Stays the same if the directory is renamed. Returns "" if there is no such directory.
std::string get_directory_id(const std::filesystem::path& directory);

// Passes `flags` to recv(2). Returns an empty string at the end of the stream and after an error.
std::string receive_launcher_message(int socket, int flags);

void wait_for_end_of_stream(int descriptor);

}  // namespace handoff
