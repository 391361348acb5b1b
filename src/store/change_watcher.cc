#include "store/change_watcher.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <optional>

namespace handoff::worker {
namespace {

// A write through a mapping raises no event before the file is closed, and the kernel grants a read lease only after it
// has raised that event.
bool has_no_writer(const std::string& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  return ::fcntl(file.get(), F_SETLEASE, F_RDLCK) == 0 && ::fcntl(file.get(), F_SETLEASE, F_UNLCK) == 0;
}

}  // namespace

std::unique_ptr<ChangeWatcher::Watch> ChangeWatcher::add_watch(const std::string& path) {
  // A writer that arrives after this call either ends before the watch begins, or raises an event.
  if (!has_no_writer(path)) return nullptr;
  const std::lock_guard lock(mutex_);
  const int id = add_kernel_watch(path);
  if (id < 0) return nullptr;
  ++watch_counts_[id];
  return std::make_unique<Watch>(*this, id);
}

int ChangeWatcher::add_kernel_watch(const std::string& path) {
  if (!inotify_.is_open()) inotify_.reset(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  // Without IN_MASK_ADD, the kernel clears the mask of an existing watch for a moment.
  return ::inotify_add_watch(inotify_.get(), path.c_str(), mask_ | IN_MASK_ADD);
}

void ChangeWatcher::remove_kernel_watch(int id) {
  ::inotify_rm_watch(inotify_.get(), id);
  char events[4096];
  while (::read(inotify_.get(), events, sizeof(events)) > 0) {
  }
}

bool ChangeWatcher::Watch::is_unchanged(const std::string& path) const {
  if (!has_no_writer(path)) return false;
  const std::lock_guard lock(watcher_.mutex_);
  const int id = watcher_.add_kernel_watch(path);
  if (!watcher_.watch_counts_.contains(id)) watcher_.remove_kernel_watch(id);
  return id == id_;
}

ChangeWatcher::Watch::~Watch() {
  const std::lock_guard lock(watcher_.mutex_);
  if (--watcher_.watch_counts_.at(id_) > 0) return;
  watcher_.watch_counts_.erase(id_);
  watcher_.remove_kernel_watch(id_);
}

}  // namespace handoff::worker
