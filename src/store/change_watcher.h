// Notices changes of the bytes of files, without a descriptor per file.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/inotify.h>

#include <memory>
#include <mutex>
#include <string>

#include "base/file_descriptor.h"

namespace handoff::worker {

// The kernel removes a watch at its first event, so a file is unchanged while its watch exists.
// Thread-safe. It must outlive its watches.
class ChangeWatcher {
 public:
  class Watch {
   public:
    Watch(ChangeWatcher& watcher, int id) : watcher_(watcher), id_(id) {}
    Watch(const Watch&) = delete;
    ~Watch();

    // True if `path` names the watched inode, and no process can have changed its bytes since the watch began.
    bool is_unchanged(const std::string& path) const;

   private:
    ChangeWatcher& watcher_;
    const int id_;
  };

  // The inotify events in `extra_mask` count as changes too.
  explicit ChangeWatcher(uint32_t extra_mask = 0);

  // Returns null if the file is open for writing, its file system has no leases, or an inotify limit is reached. One
  // watcher takes at most a quarter of the user's watches, because kept logs and puts cannot do without theirs.
  std::unique_ptr<Watch> add_watch(const std::string& path);

 private:
  // These require mutex_. Adding a watch to an inode that has one returns its descriptor.
  int add_kernel_watch(const std::string& path);
  void remove_kernel_watch(int id);

  const uint32_t mask_;
  const size_t max_watch_count_;
  std::mutex mutex_;
  FileDescriptor inotify_;                         // Opened on demand, because a user may have only 128 by default.
  absl::flat_hash_map<int, size_t> watch_counts_;  // By watch descriptor.
};

}  // namespace handoff::worker
