#include "runtime/write_watcher.h"

#include <sys/inotify.h>
#include <unistd.h>

namespace handoff::worker {
namespace {

constexpr uint32_t kWriteEvents = IN_MODIFY | IN_CREATE | IN_MOVED_TO;

}  // namespace

std::shared_ptr<WriteWatcher::Watch> WriteWatcher::add_watch(const std::string& path) {
  const std::lock_guard lock(mutex_);
  if (!inotify_.is_open()) inotify_.reset(::inotify_init1(IN_CLOEXEC | IN_NONBLOCK));
  read_events();
  // With IN_ONESHOT, a busy writer cannot fill the queue.
  const int descriptor = ::inotify_add_watch(inotify_.get(), path.c_str(), kWriteEvents | IN_ONESHOT);
  if (descriptor < 0) return nullptr;
  std::shared_ptr<Watch> watch = watches_[descriptor].lock();
  if (!watch) watches_[descriptor] = watch = std::make_shared<Watch>();
  return watch;
}

bool WriteWatcher::was_written(const Watch& watch) {
  const std::lock_guard lock(mutex_);
  read_events();
  return watch.was_written;
}

void WriteWatcher::remove_unused_watches() {
  const std::lock_guard lock(mutex_);
  for (auto entry = watches_.begin(); entry != watches_.end();) {
    const bool is_unused = entry->second.expired();
    if (is_unused) ::inotify_rm_watch(inotify_.get(), entry->first);
    entry = is_unused ? watches_.erase(entry) : std::next(entry);
  }
  if (inotify_.is_open()) read_events();
}

void WriteWatcher::read_events() {
  const auto mark_written = [](const std::weak_ptr<Watch>& entry) {
    if (const std::shared_ptr<Watch> watch = entry.lock()) watch->was_written = true;
  };
  alignas(inotify_event) char buffer[4096];
  for (ssize_t size_bytes = 0; (size_bytes = ::read(inotify_.get(), buffer, sizeof(buffer))) > 0;) {
    for (const char* next = buffer; next < buffer + size_bytes;) {
      const auto& event = *reinterpret_cast<const inotify_event*>(next);
      next += sizeof(event) + event.len;
      if ((event.mask & IN_Q_OVERFLOW) != 0) {
        for (const auto& [descriptor, watch] : watches_) mark_written(watch);
      } else if (const auto entry = watches_.extract(event.wd); entry && (event.mask & kWriteEvents) != 0) {
        mark_written(entry.mapped());
      }
    }
  }
}

}  // namespace handoff::worker
