// Finds the files in a directory's archive, so that they can be uploaded without being unpacked.
#pragma once

#include <string>
#include <vector>

#include "base/checksum.h"

namespace handoff {

struct ArchiveMember {
  std::string name;     // Relative to the directory. Empty for the directory itself.
  uint64_t offset = 0;  // Of the contents in the archive.
  FileDigest digest{0, hash_bytes("")};
  bool is_executable = false;
  bool is_directory = false;
  std::string link_target;
};

// Returns the files, the symbolic links and the empty directories of an archive from pack_directory, which starts at
// offset 0, the descriptor's current one. A link to a file of the archive has that file's contents.
absl::StatusOr<std::vector<ArchiveMember>> index_archive(int descriptor);

}  // namespace handoff
