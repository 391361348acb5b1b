// Tells from the metadata of a file or a tree whether its bytes may have changed.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace handoff {

struct ResultStamp {
  uint64_t stamp = 0;  // Changes whenever the bytes do. 0: unknown, so only a checksum can tell.
  int64_t modified_at_ns = 0;
};

struct FileVersion : ResultStamp {
  uint64_t write_stamp = 0;  // Like `stamp` without the change times, so that a rename keeps it.
};

// Covers the inode, the size, and the modification and change times of `path` and of everything below it. Follows
// `path` itself if it is a symbolic link. Returns nothing unless it is a regular file or a directory.
std::optional<FileVersion> read_file_version(const std::filesystem::path& path);

// Writes the dirty pages of `path` and of the files below it. Only a write to a clean page of a shared mapping changes
// the times, so this must precede a read whose checksum is recorded for a version.
void flush_dirty_pages(const std::filesystem::path& path);

}  // namespace handoff
