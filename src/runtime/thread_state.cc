#include "runtime/thread_state.h"

#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <climits>
#include <optional>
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

// The arguments are named as for read(2) and write(2).
struct SystemCall {
  int64_t number = -1;
  uint64_t descriptor = 0;
  uint64_t address = 0;
  uint64_t size_bytes = 0;
};

// Returns the call at whose end the thread has stopped, or nothing if Yama forbids this read.
std::optional<SystemCall> read_system_call(pid_t process, pid_t thread) {
  std::istringstream text(read_thread_file(process, thread, "syscall"));
  SystemCall call;
  if (!(text >> call.number)) return std::nullopt;
  text >> std::hex >> call.descriptor >> call.address >> call.size_bytes;
  return call;
}

// The thread is stopped, and has written `written_bytes` since just before the signal.
bool is_short_write(pid_t process, pid_t thread, ThreadActivity earlier_activity, uint64_t written_bytes) {
  const bool was_blocked = earlier_activity == ThreadActivity::kWritingPipe ||
                           earlier_activity == ThreadActivity::kWritingSocket ||
                           earlier_activity == ThreadActivity::kAwaitingStream;
  const std::optional<SystemCall> call = read_system_call(process, thread);
  // The bytes of these calls are not counted.
  if (call && (call->number == SYS_sendto || call->number == SYS_sendmsg)) return was_blocked;
  if (written_bytes == 0) return false;       // The kernel restarts a call that has written nothing.
  if (!call || call->number == SYS_writev) {  // writev(2) does not show its size.
    return was_blocked || std::ranges::any_of(list_open_files(process), is_full_pipe);
  }
  if (call->number != SYS_write || call->size_bytes == 0 || written_bytes % call->size_bytes == 0) return false;
  const auto descriptor = static_cast<int>(call->descriptor);
  return is_blocking_socket_or_terminal(process, descriptor, read_descriptor_target(process, descriptor)) ||
         (call->size_bytes > PIPE_BUF &&
          is_writable_pipe({.link_path = fmt::format("/proc/{}/fd/{}", process, descriptor)}));
}

}  // namespace

ThreadStates read_thread_states(pid_t process) {
  ThreadStates states;
  for (const pid_t thread : list_threads(process)) {
    const ThreadActivity activity = read_activity(process, thread);
    const std::string counters = read_thread_file(process, thread, "io");
    states[thread] = {
        activity, parse_labeled_number(counters, "\nwchar:"), parse_labeled_number(counters, "rchar:"),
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

bool counts_device_reads(pid_t process) {
  if (read_program_name(process) != "dd") return false;
  const std::string input = read_descriptor_target(process, STDIN_FILENO);
  const std::string arguments = absl::StrJoin(read_arguments(process), " ");
  return (input == "/dev/urandom" || input == "/dev/random" || input == "/dev/zero") &&
         absl::StrContains(arguments, " count=") && !absl::StrContains(arguments, "fullblock");
}

bool has_short_device_read(pid_t process, const ThreadStates& before, const ThreadStates& after) {
  if (!before.contains(process) || !after.contains(process) || !counts_device_reads(process)) return false;
  const uint64_t read_bytes = after.at(process).read_bytes - before.at(process).read_bytes;
  const SystemCall call = read_system_call(process, process).value_or(SystemCall{.number = SYS_read});
  return call.number == SYS_read && read_bytes > 0 && (call.size_bytes == 0 || read_bytes % call.size_bytes != 0);
}

}  // namespace handoff::worker
