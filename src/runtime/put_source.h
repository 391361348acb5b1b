// Detects a write to a file or directory that `handoff put` has copied.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "runtime/write_watcher.h"

namespace handoff::worker {

// The state of a source before its copy.
class PutSource {
 public:
  // Blocks on the disk. The worker reaches the source at `path`, which is empty for a stream. `name` is for messages.
  PutSource(WriteWatcher& watcher, std::string path, std::string name);

  const std::string& get_name() const { return name_; }

  // Whether the source has been written to, even if it was then renamed or deleted. If it could not be watched, its
  // absence counts as a change too. Blocks on the disk.
  bool has_changed() const;

 private:
  // A new file often gets the inode number of one that was just deleted. So this also has the creation time and the
  // file handle, as far as the file system provides them.
  using Identity = std::tuple<uint64_t, int64_t, uint32_t, std::string>;

  std::optional<Identity> read_identity() const;

  void add_watches();

  WriteWatcher* watcher_;
  std::string path_;
  std::string name_;
  std::vector<std::shared_ptr<WriteWatcher::Watch>> watches_;  // Empty if one could not be added.
  std::optional<Identity> identity_;                           // Empty if the worker has no file at this path.
  std::optional<uint64_t> stamp_;  // Also shows writes through a mapping, a symbolic link or another machine.
};

}  // namespace handoff::worker
