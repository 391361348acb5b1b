#include "job/path_probe.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <numeric>

#include "base/file_descriptor.h"

namespace handoff {
namespace {

// Each kStride-th of the sorted paths belongs to a pair of processes, which start at opposite ends. The paths of one
// mount are adjacent, so one of the two reaches every other path.
constexpr size_t kStride = 2;
// The timeout is a count of intervals, so that a suspension of this process uses at most one.
constexpr int kPollIntervalMs = 100;

// Writes each of `indexes` to `descriptor` after the stat of its path. Runs after a fork, so it allocates nothing.
[[noreturn]] void report_paths(const std::vector<std::string>& paths, const std::vector<size_t>& indexes,
                               int descriptor) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  // A blocked process must not keep the parent's output or locks open.
  ::dup2(descriptor, STDIN_FILENO);
  ::closefrom(STDIN_FILENO + 1);
  for (const size_t index : indexes) {
    struct stat status;
    ::stat(paths[index].c_str(), &status);
    if (TEMP_FAILURE_RETRY(::write(STDIN_FILENO, &index, sizeof(index))) < 0) break;
  }
  ::_exit(0);
}

// Clears the elements of `is_pending` that report_paths writes, until none is left or the timeout.
void read_reports(int descriptor, std::vector<bool>* is_pending) {
  size_t pending_count = std::ranges::count(*is_pending, true);
  for (int silent_ms = 0; pending_count > 0 && silent_ms < kPathTimeoutSeconds * 1000;) {
    if (pollfd entry{descriptor, POLLIN}; ::poll(&entry, 1, kPollIntervalMs) <= 0) {
      silent_ms += kPollIntervalMs;
      continue;
    }
    size_t index = 0;
    if (::read(descriptor, &index, sizeof(index)) != sizeof(index)) return;
    if ((*is_pending)[index]) --pending_count;
    (*is_pending)[index] = false;
    silent_ms = 0;
  }
}

}  // namespace

// Threads would not do: one in an uninterruptible call, as on a FUSE mount, keeps its process from exiting.
std::vector<bool> find_unresponsive_paths(const std::vector<std::string>& paths) {
  int descriptors[2];
  if (paths.empty() || ::pipe2(descriptors, O_CLOEXEC) != 0) return std::vector<bool>(paths.size());
  FileDescriptor read_end(descriptors[0]);
  FileDescriptor write_end(descriptors[1]);
  std::vector<bool> is_pending(paths.size());
  std::vector<pid_t> child_ids;
  std::vector<size_t> sorted_indexes(paths.size());
  std::iota(sorted_indexes.begin(), sorted_indexes.end(), 0);
  std::ranges::sort(sorted_indexes, [&](size_t left, size_t right) { return paths[left] < paths[right]; });
  for (size_t process = 0; process < std::min(paths.size(), 2 * kStride); ++process) {
    std::vector<size_t> indexes;
    for (size_t rank = process % kStride; rank < paths.size(); rank += kStride) indexes.push_back(sorted_indexes[rank]);
    if (process >= kStride) std::ranges::reverse(indexes);
    const pid_t child_id = ::fork();
    if (child_id == 0) report_paths(paths, indexes, write_end.get());
    if (child_id < 0) break;
    child_ids.push_back(child_id);
    for (const size_t index : indexes) is_pending[index] = true;
  }
  write_end.reset();
  read_reports(read_end.get(), &is_pending);
  read_end.reset();  // Each process exits at its next write.
  const bool has_finished = std::ranges::count(is_pending, true) == 0;
  for (const pid_t child_id : child_ids) ::waitpid(child_id, nullptr, has_finished ? 0 : WNOHANG);
  return is_pending;
}

}  // namespace handoff
