#include "runtime/process_launcher.h"

#include <fmt/format.h>
#include <linux/close_range.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "base/check.h"
#include "base/file.h"
#include "runtime/process_tree.h"

// The alias of clone(2) that sanitizers do not mistake for a fork.
extern "C" int __clone(int (*function)(void*), void* stack, int flags, void* argument, ...);

namespace handoff::worker {
namespace {

constexpr size_t kChildStackBytes = 64 << 10;
constexpr int kMaxBusyRetryCount = 100;

// The child runs on the memory and the thread-local state of its suspended parent. It makes raw system calls, which
// take no lock in libc or in a sanitizer.
void sleep_one_millisecond() {
  const timespec duration{0, 1000 * 1000};
  ::syscall(SYS_nanosleep, &duration, nullptr);
}

bool open_as(int target, const char* path, int flags) {
  ::syscall(SYS_close, target);
  return ::syscall(SYS_openat, AT_FDCWD, path, flags, 0644) == target;
}

// Gives the child a descriptor table of its own, without copying the worker's descriptors.
bool drop_inherited_descriptors() {
  if (::syscall(SYS_close_range, STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE) == 0) return true;
  if (::syscall(SYS_unshare, CLONE_FILES) != 0) return false;
  ::closefrom(STDERR_FILENO + 1);
  return true;
}

// Returns the errno that execvp(3) would report.
int execute_program(const Command& command) {
  int result = ENOENT;
  for (const std::string& path : command.program_paths) {
    for (int retry_count = 0; retry_count < kMaxBusyRetryCount; ++retry_count) {
      ::syscall(SYS_execve, path.c_str(), command.arguments.data(), command.environment.data());
      if (errno != ETXTBSY) break;
      sleep_one_millisecond();
    }
    if (errno == ENOENT || errno == ENOTDIR) continue;
    result = errno;
    if (result != EACCES) break;
  }
  return result;
}

}  // namespace

struct ProcessLauncher::ChildContext {
  const ProcessLauncher& launcher;
  const Command& command;
  ProcessHandle& handle;
  std::atomic<pid_t>& slot;
  const rlimit tag_limit;
  const std::span<const FileDescriptor> kill_sockets;
  ProcessExit exit;
};

void ProcessHandle::kill_processes() {
  is_killed_ = true;
  const std::lock_guard lock(mutex_);
  // run_command kills the processes outside the leader's group once the leader is dead.
  if (const pid_t leader = leader_; leader != 0) ::kill(-leader, SIGKILL);
}

ProcessLauncher::ProcessLauncher(Supervisor& supervisor, rlimit descriptor_limit)
    : supervisor_(supervisor),
      descriptor_limit_(descriptor_limit),
      children_file_(::open(fmt::format("/proc/self/task/{}/children", ::getpid()).c_str(), O_RDONLY | O_CLOEXEC)),
      slot_start_times_(supervisor.get_slots().size()) {
  if (children_file_.is_open()) ::prctl(PR_SET_CHILD_SUBREAPER, 1);
}

__attribute__((no_sanitize("address", "thread"))) int ProcessLauncher::run_child(void* argument) {
  ChildContext& context = *static_cast<ChildContext*>(argument);
  const Command& command = context.command;
  // The child shares the worker's descriptors until it has registered, so the supervisor cannot see the worker's death
  // earlier.
  const auto leader = static_cast<pid_t>(::syscall(SYS_setsid));
  context.slot = leader;
  context.handle.leader_ = leader;
  ::syscall(SYS_prlimit64, 0, kTagResource, &context.tag_limit, nullptr);
  for (const FileDescriptor& socket : context.kill_sockets) ::syscall(SYS_fcntl, socket.get(), F_SETOWN, -leader);
  ::syscall(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
  if (context.handle.is_killed_) ::syscall(SYS_kill, leader, SIGKILL);
  constexpr int kLogFlags = O_WRONLY | O_CREAT | O_APPEND;
  if (!drop_inherited_descriptors() || !open_as(STDIN_FILENO, "/dev/null", O_RDONLY) ||
      !open_as(STDOUT_FILENO, command.stdout_path.c_str(), kLogFlags) ||
      !open_as(STDERR_FILENO, command.stderr_path.c_str(), kLogFlags) ||
      ::syscall(SYS_chdir, command.working_directory.c_str()) != 0) {
    context.exit.setup_error = errno;
    return 1;
  }
  ::syscall(SYS_prlimit64, 0, RLIMIT_NOFILE, &context.launcher.descriptor_limit_, nullptr);
  while (!context.launcher.supervisor_.has_lease()) sleep_one_millisecond();
  const uint64_t no_signals = 0;
  ::syscall(SYS_rt_sigprocmask, SIG_SETMASK, &no_signals, nullptr, sizeof(no_signals));
  context.exit.exec_error = execute_program(command);
  return 127;
}

size_t ProcessLauncher::acquire_slot() {
  const std::lock_guard lock(mutex_);
  const auto slot = std::ranges::find(slot_start_times_, 0);
  HANDOFF_CHECK(slot != slot_start_times_.end(), "all {} slots are in use", slot_start_times_.size());
  *slot = get_time_us();
  return slot - slot_start_times_.begin();
}

ProcessExit ProcessLauncher::run_command(const Command& command, ProcessHandle& handle) {
  const size_t slot_index = acquire_slot();
  ChildContext context{*this,
                       command,
                       handle,
                       supervisor_.get_slots()[slot_index],
                       supervisor_.get_tags().make_limit(slot_index),
                       supervisor_.get_kill_sockets(slot_index),
                       {}};
  thread_local const auto stack = std::make_unique_for_overwrite<std::byte[]>(kChildStackBytes);
  const pid_t leader =
      __clone(run_child, stack.get() + kChildStackBytes, CLONE_VM | CLONE_VFORK | CLONE_FILES | SIGCHLD, &context);
  if (leader < 0) {
    context.exit.setup_error = errno;
  } else {
    siginfo_t information{};
    while (::waitid(P_PID, leader, &information, WEXITED | WNOWAIT) != 0 && errno == EINTR) {
    }
    (information.si_code == CLD_EXITED ? context.exit.exit_code : context.exit.signal_number) = information.si_status;
    // The leader stays a zombie meanwhile, which reserves the id of its session and group.
    ::kill(-leader, SIGKILL);
    OrphanCounts orphans;
    while ((orphans = collect_orphans_of(EndedRun{leader, slot_index})).member_count > 0) {
      std::this_thread::sleep_for(std::chrono::microseconds(200));
    }
    context.exit.may_have_left_processes = orphans.total_count > 0 || !children_file_.is_open();
    const std::lock_guard lock(handle.mutex_);
    handle.leader_ = 0;
    context.slot = 0;
    ::waitpid(leader, nullptr, 0);
  }
  const std::lock_guard lock(mutex_);
  slot_start_times_[slot_index] = 0;
  return context.exit;
}

ProcessLauncher::OrphanCounts ProcessLauncher::collect_orphans_of(std::optional<EndedRun> run) {
  const std::lock_guard lock(mutex_);
  ::lseek(children_file_.get(), 0, SEEK_SET);
  std::string text;
  char buffer[4096];
  for (ssize_t count; (count = ::read(children_file_.get(), buffer, sizeof(buffer))) > 0;) text.append(buffer, count);

  OrphanCounts counts;
  for (pid_t orphan : parse_process_ids(text)) {
    if (orphan == supervisor_.get_process_id()) continue;
    const bool is_member =
        run && (::getsid(orphan) == run->session || supervisor_.get_tags().has_tag(orphan, run->slot_index));
    // The children of a member that is reaped now appear in the next listing.
    ++counts.total_count;
    counts.member_count += is_member;
    if (::waitpid(orphan, nullptr, WNOHANG) != 0) continue;
    const auto may_own_orphan = [started_at_us = read_start_time(orphan)](TimeUs slot_start_us) {
      return slot_start_us != 0 && slot_start_us <= started_at_us.value_or(slot_start_us);
    };
    if (is_member || std::ranges::none_of(slot_start_times_, may_own_orphan)) ::kill(orphan, SIGKILL);
  }
  return counts;
}

}  // namespace handoff::worker
