#include "runtime/disturbance_check.h"

#include <fmt/format.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>

#include "base/file_close.h"
#include "base/random.h"

namespace handoff::worker {
namespace {

constexpr TimeUs kFullDiskMemoryUs = 5 * kSecond;
// A signal for all processes may reach a task before the supervisor. A failure waits this long for the latter, and
// longer if such a signal has ended a process. So does a success if the worker has just had a signal. Any other
// success waits for this share of its run time, so that the wait costs little and protects the long tasks.
constexpr int kRunTimePerGrace = 1000;
constexpr TimeUs kFailureGraceUs = 250 * kMillisecond;
constexpr TimeUs kSignalGraceUs = 500 * kMillisecond;
constexpr TimeUs kSignalPollIntervalUs = 10 * kMillisecond;
// The age at which Linux writes a dirty page by default. The files of a shorter attempt rarely reach the disk, and a
// sync of the file system would cost more than the attempt.
constexpr TimeUs kMinAgeForSyncUs = 30 * kSecond;

bool has_server_quota(const std::string& path) {
  // NFS, FUSE, Lustre, GPFS, BeeGFS, CephFS, SMB2 and CIFS.
  constexpr uint32_t kTypes[] = {0x6969,     0x65735546, 0x0bd00bd0, 0x47504653,
                                 0x19830326, 0x00c36400, 0xfe534d42, 0xff534d42};
  struct statfs status;
  return ::statfs(path.c_str(), &status) == 0 && std::ranges::count(kTypes, static_cast<uint32_t>(status.f_type)) > 0;
}

// A quota that a file server enforces shows only in a failed write. See journal/bug-server-quota-truncates-output.md.
bool is_server_quota_exhausted(const Sandbox& sandbox) {
  if (!has_server_quota(sandbox.path)) return false;
  // The server may compress zeros to nothing.
  static const std::string kProbeBytes = generate_random_hex(32 << 10);
  const std::string path = sandbox.path + "/quota-probe";
  absl::StatusOr<FileDescriptor> file = open_file(path, O_WRONLY | O_CREAT | O_EXCL);
  absl::Status status = file.ok() ? write_all(file->get(), kProbeBytes) : file.status();
  if (file.ok()) {
    status.Update(close_file(*std::move(file)));
    ::unlink(path.c_str());
  }
  return get_errno(status) == ENOSPC || get_errno(status) == EDQUOT;
}

}  // namespace

void DisturbanceCheck::check_exit(Sandbox& sandbox, bool has_terminated_process, pb::AttemptExit& exit) const {
  const bool succeeded = exit.outcome() == pb::OUTCOME_SUCCEEDED;
  if (succeeded) {
    free_space_.measure_bytes();
    if (free_space_.was_exhausted_since(sandbox.started_at_us) || is_server_quota_exhausted(sandbox)) {
      exit.set_outcome(pb::OUTCOME_DISK_FULL);
      exit.set_was_file_system_full(true);
      exit.set_message("the command exited with code 0, but the worker's file system was full while it ran");
    }
  } else {
    excuse_by_full_disk(sandbox, exit);
  }

  const TimeUs now_us = get_time_us();
  const TimeUs success_grace_us = std::min(kSignalGraceUs, (now_us - sandbox.started_at_us) / kRunTimePerGrace) /
                                  kSignalPollIntervalUs * kSignalPollIntervalUs;
  const TimeUs deadline_us = has_terminated_process ? now_us + kSignalGraceUs
                             : succeeded ? std::max(now_us + success_grace_us, worker_signaled_at_us_ + kSignalGraceUs)
                                         : now_us + kFailureGraceUs;
  while (!supervisor_.was_signaled_since(sandbox.started_at_us)) {
    if (get_time_us() >= deadline_us || sandbox.process.wait_for_kill(kSignalPollIntervalUs)) return;
  }
  exit.set_outcome(pb::OUTCOME_KILLED);
  exit.set_follows_signal(true);
  exit.set_message("the command ended after all processes of its worker had received a signal to exit");
}

void DisturbanceCheck::excuse_by_full_disk(const Sandbox& sandbox, pb::AttemptExit& exit) const {
  const uint64_t free_bytes = free_space_.measure_bytes();
  if (!free_space_.was_full_since(std::min(sandbox.created_at_us, get_time_us() - kFullDiskMemoryUs))) return;
  exit.set_was_file_system_full(true);
  if (exit.outcome() == pb::OUTCOME_DISK_FULL) return;
  exit.set_outcome(pb::OUTCOME_DISK_FULL);
  exit.set_message(
      fmt::format("the command failed while the worker's file system was full; {} bytes are free now", free_bytes));
}

bool DisturbanceCheck::needs_sync(const Sandbox& sandbox) const {
  return !skip_sync_ && !sandbox.staged.overlay && get_time_us() - sandbox.created_at_us >= kMinAgeForSyncUs;
}

absl::Status DisturbanceCheck::check_writeback(const Sandbox& sandbox) const {
  if (const std::lock_guard lock(sandbox.puts_mutex); !sandbox.put_source_error.ok()) return sandbox.put_source_error;
  HANDOFF_RETURN_IF_ERROR(writeback_.find_error_since(sandbox.created_at_us));
  if (sandbox.staged.overlay) return sandbox.staged.overlay->check_writeback();
  return take_writeback_errors(sandbox.path, [&links = sandbox.links](const struct stat& status) {
    return !links.sizes_by_inode.contains(status.st_ino);
  });
}

absl::Status DisturbanceCheck::probe_file_system(const Sandbox& sandbox) {
  const std::string path = sandbox.path + "/probe";
  if (::mkdir(path.c_str(), S_IRWXU) == 0 || (errno != EIO && errno != EROFS && errno != EUCLEAN))
    return absl::OkStatus();
  return make_errno_status(errno, "the command failed, and so does the worker's file system: mkdir " + path);
}

}  // namespace handoff::worker
