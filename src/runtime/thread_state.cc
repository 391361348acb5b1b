#include "runtime/thread_state.h"

#include <absl/strings/match.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <climits>
#include <sstream>

#include "base/file.h"
#include "runtime/process_tree.h"

namespace handoff::worker {
namespace {

std::string read_thread_file(pid_t process, pid_t thread, const char* name) {
  return read_file(fmt::format("/proc/{}/task/{}/{}", process, thread, name)).value_or("");
}

// Returns the letter of proc(5), or 'X' if the thread is gone.
char read_state_letter(pid_t process, pid_t thread) {
  const std::string text = read_thread_file(process, thread, "stat");
  const size_t name_end = text.rfind(") ");
  return name_end == std::string::npos ? 'X' : text[name_end + 2];
}

ThreadActivity read_activity(pid_t process, pid_t thread) {
  const char letter = read_state_letter(process, thread);
  if (letter == 'R' || letter == 'D') return ThreadActivity::kRunnable;
  if (letter != 'S') return ThreadActivity::kStopped;
  // The kernel function in which it sleeps, or "0" if it has woken meanwhile.
  const std::string function = read_thread_file(process, thread, "wchan");
  if (function == "0") return ThreadActivity::kRunnable;
  if (absl::StrContains(function, "pipe_write")) return ThreadActivity::kWritingPipe;
  if (absl::StrContains(function, "sock_alloc_send")) return ThreadActivity::kWritingSocket;
  for (const char* name : {"wait_woken", "sk_stream_wait_memory", "n_tty_write"}) {
    if (absl::StrContains(function, name)) return ThreadActivity::kAwaitingStream;
  }
  for (const char* name : {"futex", "pipe_read", "ep_poll", "epoll", "do_wait"}) {
    if (absl::StrContains(function, name)) return ThreadActivity::kAwaitingProcess;
  }
  return ThreadActivity::kSleeping;
}

bool is_writable_pipe(const OpenFile& file) {
  // The status of a file on a network file system could block, and a named pipe is the only path that needs it.
  struct statx status;
  return is_open_for_writing(file) &&
         ::statx(AT_FDCWD, file.link_path.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE, &status) == 0 &&
         S_ISFIFO(status.stx_mode);
}

// A program that has set O_NONBLOCK expects short writes.
bool is_blocking_socket_or_terminal(pid_t process, int descriptor, std::string_view target) {
  const auto has_prefix = [&](const char* prefix) { return target.starts_with(prefix); };
  if (std::ranges::none_of(std::array{"socket:", "/dev/pts/", "/dev/ptmx", "/dev/tty"}, has_prefix)) return false;
  const std::string information = read_file(fmt::format("/proc/{}/fdinfo/{}", process, descriptor)).value_or("");
  return (parse_labeled_number(information, "\nflags:", 8) & O_NONBLOCK) == 0;
}

bool is_full_pipe(const OpenFile& file) {
  if (!is_writable_pipe(file)) return false;
  const absl::StatusOr<FileDescriptor> pipe = open_file(file.link_path, O_WRONLY | O_NONBLOCK);
  pollfd request{pipe.ok() ? pipe->get() : -1, POLLOUT, 0};
  return pipe.ok() && ::poll(&request, 1, 0) == 0;
}

// The thread is stopped, and has written `written_bytes` since just before the signal.
bool is_short_write(pid_t process, pid_t thread, ThreadActivity earlier_activity, uint64_t written_bytes) {
  const bool was_blocked = earlier_activity == ThreadActivity::kWritingPipe ||
                           earlier_activity == ThreadActivity::kWritingSocket ||
                           earlier_activity == ThreadActivity::kAwaitingStream;
  int64_t call_number = 0;
  uint64_t descriptor = 0;
  uint64_t address = 0;
  uint64_t requested_bytes = 0;
  // The call at whose end it has stopped. Yama may forbid this read, and writev(2) does not show its size.
  std::istringstream call(read_thread_file(process, thread, "syscall"));
  const bool is_call_known = static_cast<bool>(call >> call_number);
  // The bytes of these calls are not counted.
  if (call_number == SYS_sendto || call_number == SYS_sendmsg) return was_blocked;
  if (written_bytes == 0) return false;  // The kernel restarts a call that has written nothing.
  if (!is_call_known || call_number == SYS_writev) {
    return was_blocked || std::ranges::any_of(list_open_files(process), is_full_pipe);
  }
  if (call_number != SYS_write) return false;
  call >> std::hex >> descriptor >> address >> requested_bytes;
  if (requested_bytes == 0 || written_bytes % requested_bytes == 0) return false;
  const auto number = static_cast<int>(descriptor);
  return is_blocking_socket_or_terminal(process, number, read_descriptor_target(process, number)) ||
         (requested_bytes > PIPE_BUF &&
          is_writable_pipe({.link_path = fmt::format("/proc/{}/fd/{}", process, number)}));
}

}  // namespace

ThreadStates read_thread_states(pid_t process) {
  ThreadStates states;
  for (const pid_t thread : list_threads(process)) {
    states[thread] = {
        read_activity(process, thread), parse_labeled_number(read_thread_file(process, thread, "io"), "\nwchar:"),
        parse_labeled_number(read_thread_file(process, thread, "status"), "\nvoluntary_ctxt_switches:"),
        static_cast<TimeUs>(parse_labeled_number(read_thread_file(process, thread, "schedstat"), "") / 1000)};
  }
  return states;
}

bool is_stopped_by_signal(pid_t process) {
  return std::ranges::any_of(list_threads(process),
                             [&](pid_t thread) { return read_state_letter(process, thread) == 'T'; });
}

TimeUs read_cpu_time(pid_t process) {
  clockid_t clock = 0;
  timespec time{};
  if (::clock_getcpuclockid(process, &clock) == 0) ::clock_gettime(clock, &time);
  return time.tv_sec * kSecond + time.tv_nsec / 1000;
}

bool has_signal_handler(pid_t process, int signal_number) {
  const uint64_t mask = parse_labeled_number(read_thread_file(process, process, "status"), "\nSigCgt:", 16);
  return (mask >> (signal_number - 1) & 1) != 0;
}

bool has_writable_stream(pid_t process) {
  return std::ranges::any_of(list_open_files(process), [&](const OpenFile& file) {
    return is_writable_pipe(file) || is_blocking_socket_or_terminal(process, file.descriptor, file.target);
  });
}

bool has_short_write(pid_t process, const ThreadStates& before, const ThreadStates& after) {
  return std::ranges::any_of(before, [&](const auto& entry) {
    const auto& [thread, earlier] = entry;
    const auto later = after.find(thread);
    return later != after.end() && later->second.written_bytes >= earlier.written_bytes &&
           is_short_write(process, thread, earlier.activity, later->second.written_bytes - earlier.written_bytes);
  });
}

}  // namespace handoff::worker
