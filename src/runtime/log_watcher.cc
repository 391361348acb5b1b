#include "runtime/log_watcher.h"

#include <fcntl.h>
#include <sys/inotify.h>

#include <utility>

namespace handoff::worker {

std::unique_ptr<LogWatcher::Watch> LogWatcher::watch_logs(Command& command) {
  std::unique_ptr<Watch> watch;
  {
    const std::lock_guard lock(mutex_);
    if (!inotify_.is_open()) inotify_.reset(::inotify_init1(IN_CLOEXEC | IN_NONBLOCK));
    if (!inotify_.is_open()) return nullptr;
    watch = std::make_unique<Watch>(inotify_.get());
  }
  const char* const paths[] = {command.stdout_path.c_str(), command.stderr_path.c_str()};
  for (size_t index = 0; index < std::size(paths); ++index) {
    watch->files_[index].reset(::open(paths[index], O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
    if (!watch->files_[index].is_open()) return nullptr;
    const int descriptor = ::inotify_add_watch(watch->inotify_descriptor_, paths[index], IN_CLOSE_WRITE | IN_ONESHOT);
    if (descriptor < 0) return nullptr;
    watch->watch_descriptors_.push_back(descriptor);
  }
  command.log_descriptors = {watch->files_[0].get(), watch->files_[1].get()};
  return watch;
}

uint32_t LogWatcher::Watch::remove_watches() {
  uint32_t reopened_mask = 0;
  // The kernel removes a watch with IN_ONESHOT at its event, so the queued events are only discarded.
  for (size_t index = 0; index < watch_descriptors_.size(); ++index) {
    if (::inotify_rm_watch(inotify_descriptor_, watch_descriptors_[index]) != 0) reopened_mask |= 1U << index;
  }
  watch_descriptors_.clear();
  for (char events[1024]; ::read(inotify_descriptor_, events, sizeof(events)) > 0;) {
  }
  return reopened_mask;
}

}  // namespace handoff::worker
