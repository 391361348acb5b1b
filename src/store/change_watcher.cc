#include "store/change_watcher.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/file.h"

namespace handoff::worker {
namespace {

// A write through a mapping raises no event before the file is closed, and the kernel grants a read lease only after it
// has raised that event.
bool has_no_writer(const std::string& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  return ::fcntl(file.get(), F_SETLEASE, F_RDLCK) == 0 && ::fcntl(file.get(), F_SETLEASE, F_UNLCK) == 0;
}

// Returns the lower of the limits of the machine and of this process's user namespace.
size_t read_watch_limit() {
  constexpr size_t kLowestDefaultLimit = 8192;
  size_t limit = SIZE_MAX;
  for (const char* path : {"/proc/sys/fs/inotify/max_user_watches", "/proc/sys/user/max_inotify_watches"}) {
    if (size_t value = 0; absl::SimpleAtoi(read_file(path).value_or(""), &value)) limit = std::min(limit, value);
  }
  return limit == SIZE_MAX ? kLowestDefaultLimit : limit;
}

}  // namespace

ChangeWatcher::ChangeWatcher(uint32_t extra_mask)
    : mask_(IN_MODIFY | IN_CLOSE_WRITE | IN_ONESHOT | extra_mask), max_watch_count_(read_watch_limit() / 4) {}

std::unique_ptr<ChangeWatcher::Watch> ChangeWatcher::add_watch(const std::string& path) {
  // A writer that arrives after this call either ends before the watch begins, or raises an event.
  if (!has_no_writer(path)) return nullptr;
  const std::lock_guard lock(mutex_);
  const int id = watch_counts_.size() < max_watch_count_ ? add_kernel_watch(path) : -1;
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
