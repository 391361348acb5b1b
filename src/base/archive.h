// A directory as one GNU tar file.
#pragma once

#include <filesystem>

#include "base/file.h"

namespace handoff {

// Writes the contents of `directory` to the descriptor. The bytes depend only on names, file contents, the owner's
// executable bit and symbolic links. A relative link that stays within `directory` is stored as a link, and any other
// is replaced by its target. A missing target, a cycle and a file type such as a socket are kInvalidArgument.
absl::Status pack_directory(const std::filesystem::path& directory, int archive_descriptor,
                            const DiskClaim& claim_disk = {});

// Creates `directory`, which must not exist, from the archive at the descriptor's current offset. Does not sync.
// An entry that would be created outside `directory` or through a symbolic link is kInvalidArgument. After an error,
// the caller removes the partial tree.
absl::Status unpack_directory(int archive_descriptor, const std::filesystem::path& directory);

}  // namespace handoff
