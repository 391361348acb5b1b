// The program that a task's wrapper runs instead of the command. It runs the command of the request file as a child
// subreaper, applies the rule of verdict.h, and reports to the worker. Each wrapped sandbox gets a copy, which must run
// in any image, so it is static and uses no C library. See journal/one-reaper.md.
#include <sys/prctl.h>
#include <sys/wait.h>

#include <climits>
#include <csignal>

#include "runtime/reaper/program/environment.h"
#include "runtime/reaper/program/mount_check.h"
#include "runtime/reaper/program/runtime.h"
#include "runtime/reaper/protocol.h"

namespace handoff::reaper {
namespace {

static_assert(sizeof(Report) <= PIPE_BUF, "a report must be written atomically");

constexpr uint64_t get_signal_bit(int signal_number) { return uint64_t{1} << (signal_number - 1); }

constexpr uint64_t kTerminationSignals = get_signal_bit(SIGTERM) | get_signal_bit(SIGINT) | get_signal_bit(SIGHUP);
// The reaper blocks these, and forwards all but SIGCHLD.
constexpr uint64_t kAwaitedSignals = kTerminationSignals | get_signal_bit(SIGQUIT) | get_signal_bit(SIGUSR1) |
                                     get_signal_bit(SIGUSR2) | get_signal_bit(SIGALRM) | get_signal_bit(SIGCHLD);

struct Request {
  BackgroundPolicy policy;
  const char** strings = nullptr;  // By RequestString.
  std::span<const ExpectedMount> mounts;
  const char** mount_paths = nullptr;
  std::span<const char* const> variables;
  const char** arguments = nullptr;  // Null-terminated. The element before them may be overwritten.
};

// A wrapper may have appended `further_arguments` to what it takes for the command.
Request read_request(const char* path, const char* const* further_arguments) {
  const File file(AT_FDCWD, path, O_RDONLY);
  if (!file.is_open()) exit_with_error(join_text({"open ", path}), file.get_descriptor());
  const long size_bytes = call_kernel(SYS_lseek, file.get_descriptor(), 0, SEEK_END);
  char* const bytes = static_cast<char*>(allocate_bytes(size_bytes + 1));
  const long result = call_kernel(SYS_pread64, file.get_descriptor(), bytes, size_bytes, 0);
  if (result != size_bytes) exit_with_error(join_text({"read ", path}), result < 0 ? result : -EIO);
  const auto& header = *reinterpret_cast<const RequestHeader*>(bytes);
  const std::span mounts(reinterpret_cast<const ExpectedMount*>(bytes + sizeof(header)), header.mount_count);
  const size_t count = kRequestStringCount + mounts.size() + header.variable_count + header.argument_count;
  size_t further_count = 0;
  while (further_arguments[further_count] != nullptr) ++further_count;
  auto** const strings = static_cast<const char**>(allocate_bytes((count + further_count + 1) * sizeof(const char*)));
  const char* next = bytes + sizeof(header) + mounts.size_bytes();
  for (size_t index = 0; index < count; ++index) {
    strings[index] = next;
    next += std::string_view(next).size() + 1;
  }
  for (size_t index = 0; index < further_count; ++index) strings[count + index] = further_arguments[index];
  const char** const mount_paths = strings + kRequestStringCount;
  const char** const variables = mount_paths + mounts.size();
  return {header.policy,
          strings,
          mounts,
          mount_paths,
          {variables, header.variable_count},
          variables + header.variable_count};
}

// The worker passes the program's path as an absolute one only where no container can move the working directory.
const char* find_working_directory(std::string_view program_path) {
  if (program_path.starts_with('/') && program_path.ends_with(kProgramPath))
    return join_text({{program_path.data(), program_path.size() - kProgramPath.size() - 1}});
  Path directory;
  const long result = call_kernel(SYS_getcwd, +directory.bytes, sizeof(directory.bytes));
  if (result < 0) exit_with_error("read its working directory", result);
  return join_text({directory.c_str()});
}

// Replaces the previous report, because a wrapper may run the command several times.
void write_report(const File& fifo, const Report& report) {
  for (Report previous; call_kernel(SYS_read, fifo.get_descriptor(), &previous, sizeof(previous)) > 0;) {
  }
  const long result = call_kernel(SYS_write, fifo.get_descriptor(), &report, sizeof(report));
  if (result < 0) exit_with_error("write its report", result);
}

// A wrapper that executes this program leaves it its children, such as the `tee` of `2> >(tee log)`. That one exits
// only once every descriptor of its pipe is closed. close_range(2) would need Linux 5.9.
void close_inherited_descriptors(const File& fifo) {
  constexpr long kDescriptorCount = 1024;
  for (long descriptor = 0; descriptor < kDescriptorCount; ++descriptor) {
    if (descriptor != fifo.get_descriptor()) call_kernel(SYS_close, descriptor);
  }
}

// Returns 0 for a closed descriptor.
uint64_t read_inode(long descriptor) {
  struct stat status {};
  read_file_status(descriptor, "", status, AT_EMPTY_PATH);
  return status.st_ino;
}

// Behaves like execvp(3), and returns its errno.
int execute_command(const char** arguments, const Environment& environment) {
  const std::string_view program = arguments[0];
  const char* const search_path = environment.find_value("PATH");
  std::string_view directories = program.find('/') != program.npos ? ""
                                 : search_path != nullptr          ? search_path
                                                                   : "/usr/local/bin:/usr/bin:/bin";
  for (int error_number = ENOENT;;) {
    const std::string_view directory(directories.data(), std::min(directories.find(':'), directories.size()));
    Path path;
    path.append_text(directory).append_text(directory.empty() ? "" : "/").append_text(program);
    const long result = call_kernel(SYS_execve, path.c_str(), arguments, environment.get_assignments());
    if (result == -ENOEXEC) {
      arguments[-1] = "/bin/sh";
      arguments[0] = path.c_str();
      call_kernel(SYS_execve, arguments[-1], arguments - 1, environment.get_assignments());
      return ENOEXEC;
    }
    if (result != -ENOENT && result != -ENOTDIR) error_number = static_cast<int>(-result);
    if ((error_number != ENOENT && error_number != EACCES) || directory.size() == directories.size())
      return error_number;
    directories.remove_prefix(directory.size() + 1);
  }
}

// The command and the orphans that this process adopts.
class Children final : public Subreaper {
 public:
  // Returns the command's wait status. Orphans that end earlier are reaped and ignored.
  int run_command(const char** arguments, const Environment& environment, int& exec_error) {
    call_kernel(SYS_prctl, PR_SET_CHILD_SUBREAPER, 1);
    // While SIGCHLD is ignored, the kernel discards exit statuses. In the kernel's sigaction, zeros mean SIG_DFL.
    const long default_action[4] = {};
    long inherited_action[4] = {};
    uint64_t inherited_mask = 0;
    call_kernel(SYS_rt_sigaction, SIGCHLD, +default_action, +inherited_action, sizeof(uint64_t));
    call_kernel(SYS_rt_sigprocmask, SIG_BLOCK, &kAwaitedSignals, &inherited_mask, sizeof(uint64_t));
    int& shared_error = *static_cast<int*>(allocate_bytes(sizeof(int), /*is_shared=*/true));
    const long command = call_kernel(SYS_clone, SIGCHLD);
    if (command < 0) exit_with_error("start the command", command);
    if (command == 0) {
      call_kernel(SYS_rt_sigaction, SIGCHLD, +inherited_action, 0, sizeof(uint64_t));
      call_kernel(SYS_rt_sigprocmask, SIG_SETMASK, &inherited_mask, 0, sizeof(uint64_t));
      shared_error = execute_command(arguments, environment);
      exit_process(127);
    }
    while (true) {
      // Linux returns the oldest zombie child, so an orphan comes first only while the command still runs.
      int wait_status = 0;
      const long process = call_kernel(SYS_wait4, -1, &wait_status, WNOHANG);
      if (process < 0) exit_with_error("wait for the command", process);
      exec_error = shared_error;
      if (process == command) return wait_status;
      // A signal from the command, as from `kill 0`, has already reached it.
      if (const siginfo_t signal = process == 0 ? wait_for_signal(nullptr) : siginfo_t{};
          signal.si_signo != 0 && signal.si_pid != command) {
        call_kernel(SYS_kill, command, signal.si_signo);
      }
    }
  }

  static bool has_orphans() {
    siginfo_t information;
    return call_kernel(SYS_waitid, P_ALL, 0, &information, WEXITED | WNOHANG | WNOWAIT) == 0;
  }

  std::optional<size_t> list_orphans(std::span<int> processes) override {
    const long own_id = read_own_proc_id();
    size_t count = 0;
    visit_children(own_id, [&](long child) {
      if (count++ < processes.size()) processes[count - 1] = static_cast<int>(child);
    });
    return own_id != 0 ? std::optional(count) : std::nullopt;
  }

  Event wait_for_event() override {
    int wait_status = 0;
    const long process = call_kernel(SYS_wait4, -1, &wait_status, WNOHANG);
    if (process < 0) return {Event::Kind::kFinished};
    if (process > 0) return {Event::Kind::kExited, static_cast<int>(process), wait_status};
    constexpr timespec kTimeout = {0, kPollIntervalUs * 1000};
    if (const int signal_number = wait_for_signal(&kTimeout).si_signo; signal_number != 0)
      signal_orphans(signal_number);
    return {Event::Kind::kWaited};
  }

  // Kills the orphans, and then those that they leave. The worker kills those that this process cannot.
  static void kill_orphans() {
    while (has_orphans() && signal_orphans(SIGKILL)) {
    }
  }

  bool has_termination_signal() const { return has_termination_signal_; }

 private:
  // Returns a signal to forward, or si_signo=0 after SIGCHLD or the timeout.
  siginfo_t wait_for_signal(const timespec* timeout) {
    siginfo_t signal{};
    const long result = call_kernel(SYS_rt_sigtimedwait, &kAwaitedSignals, &signal, timeout, sizeof(uint64_t));
    if (result <= 0 || result == SIGCHLD) return {};
    has_termination_signal_ |= (get_signal_bit(signal.si_signo) & kTerminationSignals) != 0;
    return signal;
  }

  // Returns whether any has got the signal. After SIGKILL, it also reaps them.
  static bool signal_orphans(int signal_number) {
    bool has_signaled = false;
    visit_children(read_own_proc_id(), [&](long child) {
      const long process = read_local_id(child);
      if (process == 0 || call_kernel(SYS_kill, process, signal_number) != 0) return;
      if (signal_number == SIGKILL) call_kernel(SYS_wait4, process);
      has_signaled = true;
    });
    return has_signaled;
  }

  bool has_termination_signal_ = false;
};

}  // namespace

void run_reaper(const char* const* arguments, const char* const* variables) {
  const char* const directory = find_working_directory(arguments[0]);
  // It is opened first, because the command may delete it.
  const char* const report_path = join_text({directory, "/", kReportPath});
  const File fifo(AT_FDCWD, report_path, O_RDWR | O_NONBLOCK);
  if (!fifo.is_open()) exit_with_error(join_text({"open ", report_path}), fifo.get_descriptor());
  Report report;
  write_report(fifo, report);

  const Request request = read_request(join_text({directory, "/", kRequestPath}), arguments + 1);
  if (const char* const path = find_unexpected_mount(request.mounts, request.mount_paths)) {
    report.unexpected_mount_point.append_text(path);
    write_report(fifo, report);
    exit_process(1);
  }
  const Environment environment(variables, request.variables,
                                std::span<const char* const, kRequestStringCount>(request.strings, kRequestStringCount),
                                directory);
  Children children;
  const int64_t start_us = read_monotonic_time_us();
  report.command_wait_status = children.run_command(request.arguments, environment, report.exec_error);
  if (report.command_wait_status == 0 && Children::has_orphans()) {
    const TaskPaths paths = {
        join_text({directory, "/out"}), join_text({directory, "/.handoff/background"}), {read_inode(1), read_inode(2)}};
    close_inherited_descriptors(fifo);
    report.verdict = wait_for_orphans(children, request.policy, read_monotonic_time_us() - start_us, paths);
  }
  Children::kill_orphans();

  report.is_final = true;
  report.verdict.has_termination_signal |= children.has_termination_signal();
  report.mount_view = read_mount_view();
  report.own_exit_code =
      report.verdict.kind == Verdict::Kind::kSucceeded ? get_shell_exit_code(report.command_wait_status) : 1;
  write_report(fifo, report);
  exit_process(report.own_exit_code);
}

}  // namespace handoff::reaper
