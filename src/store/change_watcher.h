// Notices changes of the bytes of files, without a descriptor per file.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/inotify.h>

#include <memory>
#include <mutex>
#include <string>

#include "base/file_descriptor.h"

namespace handoff::worker {

// Thread-safe. It must outlive its watches.
class ChangeWatcher {
 public:
  class Watch {
   public:
    Watch(ChangeWatcher& watcher, int id, ino_t inode, uint64_t event_count)
        : watcher_(watcher), id_(id), inode_(inode), event_count_(event_count) {}
    Watch(const Watch&) = delete;
    ~Watch();

    // True if `path` names the watched inode, and no process can have changed its bytes since the watch began.
    bool is_unchanged(const std::string& path) const;

   private:
    ChangeWatcher& watcher_;
    const int id_;
    const ino_t inode_;
    const uint64_t event_count_;
  };

  // The inotify events in `extra_mask` count as changes too.
  explicit ChangeWatcher(uint32_t extra_mask = 0) : mask_(IN_MODIFY | IN_CLOSE_WRITE | extra_mask) {}

  // Returns null if the file is open for writing, its file system has no leases, or an inotify limit is reached.
  std::unique_ptr<Watch> add_watch(const std::string& path);

 private:
  struct Inode {
    size_t watch_count = 0;
    uint64_t event_count = 0;
  };

  // Requires mutex_.
  void read_events();

  const uint32_t mask_;
  std::mutex mutex_;
  FileDescriptor inotify_;                  // Opened on demand, because a user may have only 128 by default.
  absl::flat_hash_map<int, Inode> inodes_;  // By watch descriptor.
};

}  // namespace handoff::worker
