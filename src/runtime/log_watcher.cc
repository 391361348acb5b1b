#include "runtime/log_watcher.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/inotify.h>

#include "base/file.h"

namespace handoff::worker {
namespace {

// ENOSPC and EMFILE stand for the limits of inotify here, so the status must not carry them.
absl::Status make_inotify_error(std::string_view limit_name) {
  return absl::UnavailableError(fmt::format("{}; keep_logs may need a higher fs.inotify.{}",
                                            get_message(make_errno_status(errno, "cannot watch the logs")),
                                            limit_name));
}

}  // namespace

absl::StatusOr<std::unique_ptr<LogWatcher::Watch>> LogWatcher::watch_logs(Command& command) {
  std::unique_ptr<Watch> watch;
  {
    const std::lock_guard lock(mutex_);
    if (!inotify_.is_open()) inotify_.reset(::inotify_init1(IN_CLOEXEC | IN_NONBLOCK));
    if (!inotify_.is_open()) return make_inotify_error("max_user_instances");
    watch = std::make_unique<Watch>(inotify_.get());
  }
  const char* const paths[] = {command.stdout_path.c_str(), command.stderr_path.c_str()};
  for (size_t index = 0; index < std::size(paths); ++index) {
    HANDOFF_ASSIGN_OR_RETURN(watch->files_[index], open_file(paths[index], O_WRONLY | O_CREAT | O_APPEND, 0644));
    const int descriptor = ::inotify_add_watch(watch->inotify_descriptor_, paths[index], IN_CLOSE_WRITE | IN_ONESHOT);
    if (descriptor < 0) return make_inotify_error("max_user_watches");
    watch->watch_descriptors_.push_back(descriptor);
  }
  command.log_descriptors = {watch->files_[0].get(), watch->files_[1].get()};
  return watch;
}

std::optional<int> LogWatcher::Watch::remove_watches() {
  std::optional<int> reopened_descriptor;
  // The kernel removes a watch with IN_ONESHOT at its event, so the queued events are only discarded.
  for (size_t index = 0; index < watch_descriptors_.size(); ++index) {
    if (::inotify_rm_watch(inotify_descriptor_, watch_descriptors_[index]) != 0)
      reopened_descriptor = STDOUT_FILENO + index;
  }
  watch_descriptors_.clear();
  for (char events[1024]; ::read(inotify_descriptor_, events, sizeof(events)) > 0;) {
  }
  return reopened_descriptor;
}

std::optional<TaskError> LogWatcher::Watch::find_reopened_log() {
  const std::optional<int> descriptor = remove_watches();
  if (!descriptor) return std::nullopt;
  return TaskError{pb::OUTCOME_LOG_REOPENED,
                   fmt::format("the command opened the kept log {0}.log again for writing, which can erase its earlier "
                               "text. Write `>&{1}` instead of `> /dev/{0}`, and give a program that needs a path "
                               "`>(cat >&{1})`",
                               *descriptor == STDOUT_FILENO ? "stdout" : "stderr", *descriptor)};
}

}  // namespace handoff::worker
