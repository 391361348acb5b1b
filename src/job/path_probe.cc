#include "job/path_probe.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "base/file_descriptor.h"

namespace handoff {
namespace {

constexpr size_t kProcessCount = 4;
// The timeout is a count of intervals, so that a suspension of this process uses at most one.
constexpr int kPollIntervalMs = 100;

// Writes the index of each kProcessCount-th path to `descriptor` after its stat. Runs after a fork, so it allocates
// nothing.
[[noreturn]] void report_paths(const std::vector<std::string>& paths, size_t first_index, int descriptor) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  // A blocked process must not keep the parent's output or locks open.
  ::dup2(descriptor, STDIN_FILENO);
  ::closefrom(STDIN_FILENO + 1);
  for (size_t index = first_index; index < paths.size(); index += kProcessCount) {
    struct stat status;
    ::stat(paths[index].c_str(), &status);
    if (TEMP_FAILURE_RETRY(::write(STDIN_FILENO, &index, sizeof(index))) < 0) break;
  }
  ::_exit(0);
}

// Clears the elements of `is_pending` that report_paths writes. Returns false after the timeout.
bool read_reports(int descriptor, std::vector<bool>* is_pending) {
  for (int silent_ms = 0; silent_ms < kPathTimeoutSeconds * 1000;) {
    if (pollfd entry{descriptor, POLLIN}; ::poll(&entry, 1, kPollIntervalMs) <= 0) {
      silent_ms += kPollIntervalMs;
      continue;
    }
    size_t index = 0;
    if (::read(descriptor, &index, sizeof(index)) != sizeof(index)) return true;
    (*is_pending)[index] = false;
    silent_ms = 0;
  }
  return false;
}

}  // namespace

// Threads would not do: one in an uninterruptible call, as on a FUSE mount, keeps its process from exiting.
std::vector<bool> find_unresponsive_paths(const std::vector<std::string>& paths) {
  int descriptors[2];
  if (paths.empty() || ::pipe2(descriptors, O_CLOEXEC) != 0) return std::vector<bool>(paths.size());
  const FileDescriptor read_end(descriptors[0]);
  FileDescriptor write_end(descriptors[1]);
  std::vector<bool> is_pending(paths.size());
  std::vector<pid_t> child_ids;
  for (size_t first_index = 0; first_index < std::min(paths.size(), kProcessCount); ++first_index) {
    const pid_t child_id = ::fork();
    if (child_id == 0) report_paths(paths, first_index, write_end.get());
    if (child_id < 0) break;
    child_ids.push_back(child_id);
    for (size_t index = first_index; index < paths.size(); index += kProcessCount) is_pending[index] = true;
  }
  write_end.reset();
  const bool has_finished = read_reports(read_end.get(), &is_pending);
  for (const pid_t child_id : child_ids) ::waitpid(child_id, nullptr, has_finished ? 0 : WNOHANG);
  return is_pending;
}

}  // namespace handoff
