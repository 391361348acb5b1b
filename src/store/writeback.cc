#include "store/writeback.h"

#include <fcntl.h>
#include <fts.h>
#include <unistd.h>

#include <memory>

#include "base/shortage.h"

namespace handoff::worker {
namespace {

// A task may delete its files or make them unreadable. But a lack of descriptors or memory leaves the answer unknown.
absl::Status check_walk_error(int error_number, const std::string& path) {
  return is_shortage(error_number) ? make_errno_status(error_number, "cannot check " + path + " for disk errors")
                                   : absl::OkStatus();
}

}  // namespace

absl::Status make_writeback_status(int error_number, const std::string& name) {
  for (const int ignored_number : {0, ENOSYS, EPERM, EINVAL, ESPIPE, EBADF}) {
    if (error_number == ignored_number) return absl::OkStatus();
  }
  return absl::UnavailableError(make_errno_status(error_number, "the disk has failed to write " + name).message());
}

absl::Status take_writeback_error(int descriptor, const std::string& name) {
  // The call waits for the pages of the range, which has none, and then reports the error of the whole file.
  constexpr off_t kUnusedOffset = off_t{1} << 62;
  if (::sync_file_range(descriptor, kUnusedOffset, 1, SYNC_FILE_RANGE_WAIT_BEFORE) == 0) return absl::OkStatus();
  return make_writeback_status(errno, name);
}

absl::Status take_writeback_errors(const std::string& path,
                                   const std::function<bool(const struct stat&)>& includes_file) {
  std::string root = path;
  char* const roots[] = {root.data(), nullptr};
  const std::unique_ptr<FTS, int (*)(FTS*)> walk(
      ::fts_open(roots, FTS_PHYSICAL | FTS_COMFOLLOW | FTS_NOCHDIR | FTS_XDEV, nullptr), ::fts_close);
  if (!walk) return check_walk_error(errno, path);
  while (const FTSENT* entry = ::fts_read(walk.get())) {
    if (entry->fts_errno != 0) HANDOFF_RETURN_IF_ERROR(check_walk_error(entry->fts_errno, entry->fts_path));
    if (entry->fts_info != FTS_F || (includes_file && !includes_file(*entry->fts_statp))) continue;
    const FileDescriptor file(::open(entry->fts_path, O_RDONLY | O_NONBLOCK | O_CLOEXEC));
    const int error_number = errno;
    HANDOFF_RETURN_IF_ERROR(file.is_open() ? take_writeback_error(file.get(), entry->fts_path)
                                           : check_walk_error(error_number, entry->fts_path));
  }
  return check_walk_error(errno, path);
}

void FileSystemWriteback::sync_file_system(TimeUs time_us) {
  const std::lock_guard lock(sync_mutex_);
  if (started_at_us_ > time_us) return;
  started_at_us_ = get_time_us();
  const int error_number = ::syncfs(directory_.get()) == 0 ? 0 : errno;
  if (make_writeback_status(error_number, "").ok()) return;
  error_number_ = error_number;
  failed_at_us_ = get_time_us();
}

absl::Status FileSystemWriteback::find_error_since(TimeUs time_us) const {
  return failed_at_us_ < time_us ? absl::OkStatus()
                                 : make_writeback_status(error_number_, "a file of the worker's file system");
}

}  // namespace handoff::worker
