// Detects a write to a file or directory that `handoff put` has copied.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <tuple>

namespace handoff::worker {

// The state of a source before its copy. It holds no descriptor, which would keep a deleted source on the disk.
class PutSource {
 public:
  // Blocks on the disk. `path` is absolute, or empty for a stream.
  explicit PutSource(std::string path);

  const std::string& get_path() const { return path_; }

  // Returns false if the source is unchanged, or has been deleted or replaced. Blocks on the disk.
  bool has_changed() const;

 private:
  // A new file often gets the inode number of one that was just deleted. So this also has the creation time and the
  // file handle, as far as the file system provides them.
  using Identity = std::tuple<uint64_t, int64_t, uint32_t, std::string>;

  std::optional<Identity> read_identity() const;

  std::string path_;
  std::optional<Identity> identity_;  // Empty if the worker has no file at this path.
  std::optional<uint64_t> stamp_;
};

}  // namespace handoff::worker
