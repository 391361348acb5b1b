// Detects a write to a file or directory that `handoff put` has copied.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "base/checksum.h"
#include "runtime/file_view.h"
#include "runtime/write_watcher.h"

namespace handoff::worker {

// The state of a source before its copy.
class PutSource {
 public:
  // Records the file or directory that has the absolute path `path` in `view`. Blocks on the disk. `watcher` and `view`
  // must outlive the result.
  static absl::StatusOr<PutSource> record_state(WriteWatcher& watcher, const FileView& view, const std::string& path);

  const std::string& get_name() const { return name_; }

  // Whether the source has been written to, even if it was then renamed or deleted. If it could not be watched, its
  // absence counts as a change too. Blocks on the disk.
  bool has_changed() const;

 private:
  // A new file often gets the inode number of one that was just deleted. So this also has the creation time and the
  // file handle, as far as the file system provides them.
  using Identity = std::tuple<uint64_t, int64_t, uint32_t, std::string>;

  // A regular file, or a directory with its entries.
  struct Tree {
    std::vector<std::shared_ptr<WriteWatcher::Watch>> watches;  // Empty if one could not be added.
    std::optional<Identity> identity;
    std::optional<uint64_t> stamp;  // Also shows writes from another machine.
    // By path. A write through a mapping to a page that is dirty already shows in nothing else.
    std::vector<std::pair<std::string, FileDigest>> digests;
  };

  PutSource(WriteWatcher& watcher, std::string name) : watcher_(&watcher), name_(std::move(name)) {}

  static std::optional<Identity> read_identity(const std::string& path);
  static bool has_other_bytes(const Tree& tree);

  // Also adds the targets of the tree's symbolic links that are outside it.
  void add_tree(const FileView& view, const std::string& path);

  WriteWatcher* watcher_;
  std::string name_;
  std::map<std::string, Tree> trees_;  // By a path from FileView::resolve_path.
};

}  // namespace handoff::worker
