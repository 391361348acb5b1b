// A directory as one GNU tar file.
#pragma once

#include <filesystem>

#include "base/checksum.h"
#include "base/file.h"

namespace handoff {

// Returns a path for the target of a symbolic link.
using LinkResolver = std::function<absl::StatusOr<std::string>(const std::string& link_path)>;

// Writes the contents of `directory` to the descriptor. The bytes depend only on names, file contents, the owner's
// executable bit and symbolic links. A relative link that stays within `directory` is stored as a link, and any other
// is replaced by its target, which `resolve_link` finds if it is set. A missing target, a cycle and a file type such as
// a socket are kInvalidArgument. An archive file gets the modification time of the newest entry, and has holes if an
// entry has.
absl::Status pack_directory(const std::filesystem::path& directory, int archive_descriptor,
                            const DiskClaim& claim_disk = {}, const LinkResolver& resolve_link = {});

struct UnpackedEntry {
  std::string relative_path;
  mode_t mode = 0;
  std::string link_target;
  FileDigest digest;  // Of a regular file.
};

struct UnpackedArchive {
  FileDigest digest;
  std::vector<UnpackedEntry> entries;  // A directory precedes its entries.
};

// Creates `directory`, which must not exist, from the archive at the descriptor's current offset.
// Every entry gets `modified_at_ns`, unless that is 0. An entry that would be created outside `directory` or through a
// symbolic link is kInvalidArgument. After an error, the caller removes the partial tree.
// `syncs_files` syncs each regular file through the descriptor that wrote it. Directories are never synced.
absl::StatusOr<UnpackedArchive> unpack_directory(int archive_descriptor, const std::filesystem::path& directory,
                                                 int64_t modified_at_ns = 0, bool syncs_files = false);

}  // namespace handoff
