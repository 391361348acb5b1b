// Detects writes to files that may be renamed or deleted afterwards. Unlike a descriptor, an inotify watch does not
// keep a deleted file on the disk.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "base/file_descriptor.h"

namespace handoff::worker {

// Thread-safe.
class WriteWatcher {
 public:
  // Watches of one inode share this state, which the mutex guards.
  struct Watch {
    bool was_written = false;
  };

  // Watches a file, or the entries of a directory without its subdirectories. Returns null after an error, such as a
  // limit of inotify.
  std::shared_ptr<Watch> add_watch(const std::string& path);

  bool was_written(const Watch& watch);

  // Frees the kernel's watches that no caller holds any more. To be called periodically.
  void remove_unused_watches();

 private:
  void read_events();  // Requires the mutex.

  std::mutex mutex_;
  FileDescriptor inotify_;                       // Created on first use.
  std::map<int, std::weak_ptr<Watch>> watches_;  // By watch descriptor, while the kernel has the watch.
};

}  // namespace handoff::worker
