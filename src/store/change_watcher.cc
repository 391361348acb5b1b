#include "store/change_watcher.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <optional>

namespace handoff::worker {
namespace {

// Returns the inode of `path` unless it is open for writing. A write through a mapping raises no event before the file
// is closed, and the kernel grants a read lease only after it has queued that event.
std::optional<ino_t> get_inode_without_writer(const std::string& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  struct stat status;
  if (::fstat(file.get(), &status) != 0 || ::fcntl(file.get(), F_SETLEASE, F_RDLCK) != 0) return std::nullopt;
  ::fcntl(file.get(), F_SETLEASE, F_UNLCK);
  return status.st_ino;
}

}  // namespace

std::unique_ptr<ChangeWatcher::Watch> ChangeWatcher::add_watch(const std::string& path) {
  // A writer that arrives after this call either ends before the watch begins, or raises an event.
  const std::optional<ino_t> inode = get_inode_without_writer(path);
  if (!inode) return nullptr;
  const std::lock_guard lock(mutex_);
  if (!inotify_.is_open()) inotify_.reset(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  // Without IN_MASK_ADD, the kernel clears the mask of an existing watch for a moment.
  const int id = ::inotify_add_watch(inotify_.get(), path.c_str(), mask_ | IN_MASK_ADD);
  if (id < 0) return nullptr;
  read_events();
  Inode& entry = inodes_[id];
  ++entry.watch_count;
  return std::make_unique<Watch>(*this, id, *inode, entry.event_count);
}

void ChangeWatcher::read_events() {
  alignas(inotify_event) char buffer[4096];
  for (ssize_t size_bytes; (size_bytes = ::read(inotify_.get(), buffer, sizeof(buffer))) > 0;) {
    for (ssize_t offset = 0; offset < size_bytes;) {
      const auto* event = reinterpret_cast<const inotify_event*>(buffer + offset);
      offset += sizeof(inotify_event) + event->len;
      if ((event->mask & IN_Q_OVERFLOW) != 0) {
        for (auto& [id, inode] : inodes_) ++inode.event_count;
      } else if (const auto inode = inodes_.find(event->wd); inode != inodes_.end()) {
        ++inode->second.event_count;
      }
    }
  }
}

bool ChangeWatcher::Watch::is_unchanged(const std::string& path) const {
  if (get_inode_without_writer(path) != inode_) return false;
  const std::lock_guard lock(watcher_.mutex_);
  watcher_.read_events();
  return watcher_.inodes_.at(id_).event_count == event_count_;
}

ChangeWatcher::Watch::~Watch() {
  const std::lock_guard lock(watcher_.mutex_);
  if (--watcher_.inodes_.at(id_).watch_count > 0) return;
  watcher_.inodes_.erase(id_);
  ::inotify_rm_watch(watcher_.inotify_.get(), id_);
  // Each removal queues an event, and an overflow of the queue counts as a change of every file.
  watcher_.read_events();
}

}  // namespace handoff::worker
