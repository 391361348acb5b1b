#include "runtime/process_launcher.h"

#include <fmt/format.h>
#include <linux/close_range.h>
#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "base/check.h"
#include "base/file.h"

// The alias of clone(2) that sanitizers do not mistake for a fork.
extern "C" int __clone(int (*function)(void*), void* stack, int flags, void* argument, ...);

namespace handoff::worker {
namespace {

constexpr size_t kChildStackBytes = 64 << 10;
constexpr int kMaxBusyRetryCount = 100;
// A process of another user gets this long to end by itself, as on a broken pipe.
constexpr TimeUs kUnkillableTimeoutUs = 5 * kSecond;
constexpr int kUnkillablePollIntervalMs = 250;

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

// Gives the child a descriptor table of its own, without copying the worker's descriptors above `last_descriptor`.
bool drop_inherited_descriptors(int last_descriptor = STDERR_FILENO) {
  if (::syscall(SYS_close_range, last_descriptor + 1, ~0U, CLOSE_RANGE_UNSHARE) == 0) return true;
  if (::syscall(SYS_unshare, CLONE_FILES) != 0) return false;
  ::closefrom(last_descriptor + 1);
  return true;
}

// Leaves the child with stdin, stdout and stderr as its only descriptors.
bool open_standard_streams(const Command& command) {
  constexpr int kLogFlags = O_WRONLY | O_CREAT | O_APPEND;
  if (const auto& logs = command.log_descriptors) {
    return drop_inherited_descriptors(std::ranges::max(*logs)) &&
           ::syscall(SYS_dup3, (*logs)[0], STDOUT_FILENO, 0) >= 0 &&
           ::syscall(SYS_dup3, (*logs)[1], STDERR_FILENO, 0) >= 0 && drop_inherited_descriptors() &&
           open_as(STDIN_FILENO, "/dev/null", O_RDONLY);
  }
  return drop_inherited_descriptors() && open_as(STDIN_FILENO, "/dev/null", O_RDONLY) &&
         open_as(STDOUT_FILENO, command.stdout_path.c_str(), kLogFlags) &&
         open_as(STDERR_FILENO, command.stderr_path.c_str(), kLogFlags);
}

bool enter_namespaces(const Command& command) {
  for (const int descriptor : command.namespace_descriptors) {
    if (::syscall(SYS_setns, descriptor, 0) != 0) return false;
  }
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

// Leaves the leader a zombie. Returns false if it is to be killed and the worker is not permitted to.
bool wait_for_leader(pid_t leader, const ProcessHandle& handle, siginfo_t& information) {
  const FileDescriptor descriptor(static_cast<int>(::syscall(SYS_pidfd_open, leader, 0)));
  pollfd request{descriptor.get(), POLLIN, 0};
  for (TimeUs waited_us = 0; descriptor.is_open() && ::poll(&request, 1, kUnkillablePollIntervalMs) <= 0;) {
    if (handle.is_killed() && ::kill(leader, SIGKILL) != 0) waited_us += kUnkillablePollIntervalMs * kMillisecond;
    if (waited_us >= kUnkillableTimeoutUs) return false;
  }
  while (::waitid(P_PID, leader, &information, WEXITED | WNOWAIT) != 0 && errno == EINTR) {
  }
  return true;
}

bool is_zombie_child(pid_t process) {
  siginfo_t information{};
  return ::waitid(P_PID, process, &information, WEXITED | WNOHANG | WNOWAIT) == 0 && information.si_pid != 0;
}

bool is_in_mount_namespace(pid_t process, int namespace_descriptor) {
  struct stat actual;
  struct stat expected;
  return ::stat(fmt::format("/proc/{}/ns/mnt", process).c_str(), &actual) == 0 &&
         ::fstat(namespace_descriptor, &expected) == 0 && actual.st_ino == expected.st_ino;
}

TimeUs to_time_us(const timeval& time) { return time.tv_sec * kSecond + time.tv_usec; }

void add_usage(const rusage& usage, ProcessExit& exit) {
  exit.cpu_time_us += to_time_us(usage.ru_utime) + to_time_us(usage.ru_stime);
  exit.max_resident_bytes = std::max(exit.max_resident_bytes, static_cast<uint64_t>(usage.ru_maxrss) << 10);
}

// The first process of a command starts on the worker's memory, and inherits its peak.
void discard_inherited_peak(ProcessExit& exit) {
  constexpr uint64_t kCounterErrorBytes = 4 << 20;
  static std::atomic<uint64_t> threshold_bytes = 0;  // Cached, because the peak only rises.
  if (exit.max_resident_bytes > threshold_bytes) threshold_bytes = read_own_peak_resident_bytes() + kCounterErrorBytes;
  if (exit.max_resident_bytes <= threshold_bytes) exit.max_resident_bytes = 0;
}

}  // namespace

struct ProcessLauncher::ChildContext {
  const ProcessLauncher& launcher;
  const Command& command;
  ProcessHandle& handle;
  std::atomic<pid_t>& slot;
  const rlimit tag_limit;
  const std::span<const FileDescriptor> kill_sockets;
  ProcessExit& exit;
};

void ProcessHandle::kill_processes() {
  is_killed_ = true;
  const std::lock_guard lock(mutex_);
  // run_command kills the processes outside the leader's group once the leader is dead.
  if (const pid_t leader = leader_; leader != 0) ::kill(-leader, SIGKILL);
  changed_.notify_all();
}

bool ProcessHandle::wait_for_kill(TimeUs timeout_us) {
  std::unique_lock lock(mutex_);
  return changed_.wait_for(lock, std::chrono::microseconds(timeout_us), [this] { return is_killed_.load(); });
}

void ProcessHandle::wait_for_start(TimeUs timeout_us) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, std::chrono::microseconds(timeout_us), [this] { return has_started_; });
}

absl::StatusOr<std::unique_ptr<ProcessLauncher>> ProcessLauncher::create(Supervisor& supervisor,
                                                                         rlimit descriptor_limit) {
  HANDOFF_ASSIGN_OR_RETURN(FileDescriptor children_file,
                           open_file(fmt::format("/proc/self/task/{}/children", ::getpid()), O_RDONLY));
  if (::prctl(PR_SET_CHILD_SUBREAPER, 1) != 0) return make_errno_status(errno, "PR_SET_CHILD_SUBREAPER");
  return std::unique_ptr<ProcessLauncher>(new ProcessLauncher(supervisor, descriptor_limit, std::move(children_file)));
}

ProcessLauncher::ProcessLauncher(Supervisor& supervisor, rlimit descriptor_limit, FileDescriptor children_file)
    : supervisor_(supervisor),
      descriptor_limit_(descriptor_limit),
      children_file_(std::move(children_file)),
      runs_(supervisor.get_slots().size()) {}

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
  if (!enter_namespaces(command) || !open_standard_streams(command) ||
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

size_t ProcessLauncher::acquire_slot(const Command& command, ProcessHandle& handle) {
  const std::lock_guard lock(mutex_);
  const auto run = std::ranges::find(runs_, nullptr, &Run::handle);
  HANDOFF_CHECK(run != runs_.end(), "all {} slots are in use", runs_.size());
  *run = {.handle = &handle, .command = &command, .started_at_us = get_time_us()};
  return run - runs_.begin();
}

ProcessExit ProcessLauncher::run_command(const Command& command, ProcessHandle& handle,
                                         const std::function<void()>& wait_for_background) {
  const size_t slot_index = acquire_slot(command, handle);
  ChildContext context{*this,
                       command,
                       handle,
                       supervisor_.get_slots()[slot_index],
                       supervisor_.get_tags().make_limit(slot_index),
                       supervisor_.get_kill_sockets(slot_index),
                       runs_[slot_index].exit};
  thread_local const auto stack = std::make_unique_for_overwrite<std::byte[]>(kChildStackBytes);
  const pid_t leader =
      __clone(run_child, stack.get() + kChildStackBytes, CLONE_VM | CLONE_VFORK | CLONE_FILES | SIGCHLD, &context);
  {
    const std::lock_guard lock(handle.mutex_);
    handle.has_started_ = true;
  }
  handle.changed_.notify_all();
  siginfo_t information{};
  rusage usage{};
  bool has_other_orphans = false;
  if (leader < 0) {
    context.exit.setup_error = errno;
  } else {
    // The leader stays a zombie meanwhile, which reserves the id of its session and group.
    const bool has_leader_exited = wait_for_leader(leader, handle, information);
    Orphans orphans = collect_orphans_of(&handle);
    if (!orphans.members.empty() && information.si_code == CLD_EXITED && information.si_status == 0) {
      wait_for_background();
    }
    if (!orphans.members.empty()) record_orphan_statuses(handle);
    ::kill(-handle.leader_, SIGKILL);
    orphans = kill_orphans(handle, std::move(orphans));
    if (!has_leader_exited) orphans.members.push_back(leader);
    has_other_orphans = orphans.has_unknown_processes || !orphans.members.empty();
    const std::scoped_lock lock(mutex_, handle.mutex_);
    unkillable_processes_.insert(orphans.members.begin(), orphans.members.end());
    if (!orphans.members.empty()) context.exit.unkillable_process = orphans.members.back();
    handle.leader_ = 0;
    context.slot = 0;
    const pid_t zombie = std::exchange(runs_[slot_index].session_holder, 0);
    if (has_leader_exited) ::wait4(zombie != 0 ? zombie : leader, nullptr, WNOHANG, &usage);
  }
  context.exit.has_short_write = supervisor_.take_short_write(slot_index);
  std::unique_lock lock(mutex_);
  ProcessExit exit = std::exchange(runs_[slot_index], {}).exit;
  lock.unlock();
  (information.si_code == CLD_EXITED ? exit.exit_code : exit.signal_number) = information.si_status;
  exit.may_have_left_processes = has_other_orphans;
  add_usage(usage, exit);
  discard_inherited_peak(exit);
  return exit;
}

ProcessLauncher::Orphans ProcessLauncher::kill_orphans(const ProcessHandle& handle, Orphans orphans) {
  for (TimeUs waited_us = 0; !orphans.members.empty() && waited_us < kUnkillableTimeoutUs;) {
    const bool is_unkillable = orphans.unkillable_count == orphans.members.size();
    const TimeUs delay_us = is_unkillable ? kUnkillablePollIntervalMs * kMillisecond : 200;
    std::this_thread::sleep_for(std::chrono::microseconds(delay_us));
    orphans = collect_orphans_of(&handle, /*kills_members=*/true);
    if (is_unkillable && orphans.unkillable_count == orphans.members.size()) waited_us += delay_us;
  }
  return orphans;
}

void ProcessLauncher::reap_leader(ProcessHandle& handle) {
  const std::vector<pid_t> members = collect_orphans_of(&handle).members;
  const std::scoped_lock lock(mutex_, handle.mutex_);
  Run& run = get_run(handle);
  if (run.session_holder != 0 && !run.has_holder_exited) return;
  const pid_t zombie = run.session_holder != 0 ? run.session_holder : handle.leader_.load();
  auto member = std::ranges::find(members, handle.leader_.load(), ::getsid);
  if (member == members.end()) {
    // The tag shows that a process of the run has created the session.
    const size_t slot_index = &run - runs_.data();
    member = std::ranges::find_if(
        members, [&](pid_t process) { return supervisor_.get_tags().find_slot(process) == slot_index; });
    const pid_t session = member != members.end() ? ::getsid(*member) : -1;
    if (session <= 0 || *member == zombie) return;
    for (const FileDescriptor& socket : supervisor_.get_kill_sockets(slot_index))
      ::fcntl(socket.get(), F_SETOWN, -session);
    supervisor_.get_slots()[slot_index] = handle.leader_ = session;
  }
  if (*member == zombie) return;  // Another thread has seen its exit since the scan.
  run.session_holder = *member;
  run.has_holder_exited = false;
  rusage usage{};
  ::wait4(zombie, nullptr, 0, &usage);
  add_usage(usage, run.exit);
}

ProcessSet ProcessLauncher::list_processes(const ProcessHandle& handle) {
  std::vector<pid_t> roots = collect_orphans_of(&handle).members;
  const pid_t leader = handle.leader_;
  if (leader == 0) return {};
  roots.push_back(leader);
  return list_process_trees(std::move(roots));
}

void ProcessLauncher::record_orphan_statuses(const ProcessHandle& handle) {
  const std::lock_guard lock(mutex_);
  get_run(handle).records_orphan_statuses = true;
}

std::map<pid_t, int> ProcessLauncher::take_orphan_statuses(const ProcessHandle& handle) {
  const std::lock_guard lock(mutex_);
  return std::exchange(get_run(handle).orphan_statuses, {});
}

ProcessLauncher::Run* ProcessLauncher::find_owner(pid_t orphan) {
  const auto find_run = [&](const auto& is_owner) -> Run* {
    const auto run = std::ranges::find_if(runs_, [&](const Run& other) { return other.handle && is_owner(other); });
    return run == runs_.end() ? nullptr : &*run;
  };
  const std::optional<size_t> slot_index = supervisor_.get_tags().find_slot(orphan);
  if (slot_index && *slot_index < runs_.size() && runs_[*slot_index].handle != nullptr) return &runs_[*slot_index];
  const pid_t session = ::getsid(orphan);
  if (Run* run = find_run([&](const Run& other) { return other.handle->leader_ == session; })) return run;
  std::vector<std::string> paths = {read_working_directory(orphan) + "/"};
  for (OpenFile& file : list_open_files(orphan)) paths.push_back(std::move(file.target));
  return find_run([&](const Run& other) {
    // Such runs may all have the same working directory.
    if (const std::vector<int>& descriptors = other.command->namespace_descriptors; !descriptors.empty())
      return is_in_mount_namespace(orphan, descriptors.back());
    const std::string prefix = other.command->working_directory + "/";
    return std::ranges::any_of(paths, [&](const std::string& path) { return path.starts_with(prefix); });
  });
}

bool ProcessLauncher::reap_orphan(pid_t orphan, Run* owner) {
  if (owner == nullptr) return ::waitpid(orphan, nullptr, WNOHANG) != 0;
  const bool is_holder = orphan == owner->session_holder;
  siginfo_t information{};
  if (::waitid(P_PID, orphan, &information, WEXITED | WNOHANG | WNOWAIT) != 0) return !is_holder;
  if (information.si_pid == 0) return false;
  const int status = information.si_code == CLD_EXITED ? W_EXITCODE(information.si_status, 0) : information.si_status;
  if (status != 0 && owner->records_orphan_statuses) {
    owner->orphan_statuses[orphan] = status;
  } else if (status != 0 && is_zombie_child(owner->handle->leader_)) {
    return false;
  }
  if (is_holder) return owner->has_holder_exited = true;
  rusage usage{};
  ::wait4(orphan, nullptr, WNOHANG, &usage);
  add_usage(usage, owner->exit);
  return true;
}

ProcessLauncher::Orphans ProcessLauncher::collect_orphans_of(const ProcessHandle* handle, bool kills_members) {
  const std::lock_guard lock(mutex_);
  std::erase_if(unkillable_processes_, [](pid_t process) { return ::waitpid(process, nullptr, WNOHANG) != 0; });
  Orphans orphans;
  // The children of a process that is reaped in one round may be missing from that round's list.
  for (bool has_reaped = true; std::exchange(has_reaped, false) && orphans.members.empty();) {
    ::lseek(children_file_.get(), 0, SEEK_SET);
    std::string text;
    char buffer[4096];
    for (ssize_t count; (count = ::read(children_file_.get(), buffer, sizeof(buffer))) > 0;) text.append(buffer, count);
    for (pid_t orphan : parse_process_ids(text)) {
      if (orphan == supervisor_.get_process_id() || unkillable_processes_.contains(orphan)) continue;
      Run* const owner = find_owner(orphan);
      if (owner != nullptr && orphan == owner->session_holder && owner->has_holder_exited) continue;
      if (reap_orphan(orphan, owner)) {
        has_reaped = has_reaped || owner == nullptr || owner->handle == handle;
      } else if (owner == nullptr) {
        if (supervisor_.get_foreign_processes().contains_process(orphan)) continue;
        orphans.has_unknown_processes = true;
        const auto may_own_orphan = [started_at_us = read_start_time(orphan)](const Run& run) {
          return run.handle != nullptr && run.started_at_us <= started_at_us.value_or(run.started_at_us);
        };
        if (std::ranges::none_of(runs_, may_own_orphan)) ::kill(orphan, SIGKILL);
      } else if (owner->handle == handle) {
        orphans.members.push_back(orphan);
        if (kills_members && ::kill(orphan, SIGKILL) != 0) ++orphans.unkillable_count;
      }
    }
  }
  return orphans;
}

}  // namespace handoff::worker
