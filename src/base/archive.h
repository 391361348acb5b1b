// A directory as one GNU tar file.
#pragma once

#include <filesystem>

#include "base/status.h"

namespace handoff {

// Writes the contents of `directory` to the descriptor. The bytes depend only on names, file contents, the owner's
// executable bit and the targets of symbolic links. Any other file type, such as a socket, is kInvalidArgument.
absl::Status pack_directory(const std::filesystem::path& directory, int archive_descriptor);

// Creates `directory`, which must not exist, from the archive at the descriptor's current offset. Does not sync.
// An entry that would be created outside `directory` or through a symbolic link is kInvalidArgument. After an error,
// the caller removes the partial tree.
absl::Status unpack_directory(int archive_descriptor, const std::filesystem::path& directory);

}  // namespace handoff
