// Runs its arguments as a command, and writes that command's exit code to the shell's pipe. It then records how the
// command's orphans end, and kills them if the command fails or the shell stops waiting. Without arguments, it exits
// with 0. It runs in any container, and each sandbox gets a copy, so it uses no C library. See
// journal/bug-container-hides-writers.md.
#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <cerrno>
#include <csignal>
#include <cstddef>
#include <ctime>

#include "runtime/container_reaper/orphan_record.h"

namespace handoff::worker {
namespace {

constexpr size_t kMaxOrphanCount = 1024;
constexpr timespec kInspectionInterval = {0, 250'000'000};
constexpr int kMaxTreeDepth = 16;
constexpr int kLastInspectedDescriptor = 31;

// Returns -errno after an error.
long call_kernel(long number, long first, long second, long third, long fourth) {
#if defined(__x86_64__)
  register long r10 asm("r10") = fourth;
  register long r8 asm("r8") = 0;
  asm volatile("syscall"
               : "+a"(number)
               : "D"(first), "S"(second), "d"(third), "r"(r10), "r"(r8)
               : "rcx", "r11", "memory");
  return number;
#elif defined(__aarch64__)
  register long x8 asm("x8") = number;
  register long x0 asm("x0") = first;
  register long x1 asm("x1") = second;
  register long x2 asm("x2") = third;
  register long x3 asm("x3") = fourth;
  register long x4 asm("x4") = 0;
  asm volatile("svc 0" : "+r"(x0) : "r"(x8), "r"(x1), "r"(x2), "r"(x3), "r"(x4) : "memory");
  return x0;
#else
#error "call_kernel and _start exist only for x86-64 and AArch64"
#endif
}

template <typename First = long, typename Second = long, typename Third = long, typename Fourth = long>
long make_call(long number, First first = 0, Second second = 0, Third third = 0, Fourth fourth = 0) {
  return call_kernel(number, (long)first, (long)second, (long)third, (long)fourth);
}

[[noreturn]] void exit_process(int exit_code) {
  while (true) make_call(SYS_exit_group, exit_code);
}

bool starts_with(const char* text, const char* prefix) {
  while (*prefix != '\0' && *prefix == *text++) ++prefix;
  return *prefix == '\0';
}

// A null-terminated string. Text beyond its capacity is dropped.
struct Text {
  Text() { bytes[0] = '\0'; }

  Text& append_text(const char* text) {
    while (*text != '\0' && size < sizeof(bytes) - 1) bytes[size++] = *text++;
    bytes[size] = '\0';
    return *this;
  }
  Text& append_number(long number) {
    if (number >= 10) append_number(number / 10);
    const char digit[] = {static_cast<char>('0' + number % 10), '\0'};
    return append_text(digit);
  }
  // `result` is that of a call that has filled `bytes`.
  void set_size(long result) { bytes[size = result > 0 ? result : 0] = '\0'; }
  bool has_prefix(const char* prefix) const { return starts_with(bytes, prefix); }

  size_t size = 0;
  char bytes[8192];
};

// Consumes the digits at `text`.
long parse_number(const char*& text) {
  long number = 0;
  for (; *text >= '0' && *text <= '9'; ++text) number = 10 * number + (*text - '0');
  return number;
}

// The following functions take the ids of /proc, which may be that of another PID namespace.
Text& append_process_directory(Text& path, long process) { return path.append_text("/proc/").append_number(process); }

// Replaces the path in `text` with the start of that file, or with "" after an error. Returns whether it has opened it.
bool load_file(Text& text) {
  const long file = make_call(SYS_openat, AT_FDCWD, +text.bytes, O_RDONLY);
  text.set_size(make_call(SYS_read, file, +text.bytes, sizeof(text.bytes) - 1));
  make_call(SYS_close, file);
  return file >= 0;
}

// Returns the id of the process in its own PID namespace, or 0.
long read_local_id(long process) {
  Text text;
  load_file(append_process_directory(text, process).append_text("/status"));
  long id = 0;
  for (const char* next = text.bytes; *next != '\0'; ++next) {
    if (!starts_with(next, "\nNSpid:")) continue;
    for (next += sizeof("\nNSpid:") - 1; *next == '\t';) id = parse_number(++next);
    break;
  }
  return id;
}

// Returns the hexadecimal number after `label` in the text of a status file, or 0.
uint64_t parse_signal_mask(const Text& status, const Text& label) {
  const char* next = status.bytes;
  while (*next != '\0' && !starts_with(next, label.bytes)) ++next;
  if (*next == '\0') return 0;
  uint64_t mask = 0;
  for (next += label.size; *next >= '0'; ++next) mask = 16 * mask + (*next <= '9' ? *next - '0' : *next - 'a' + 10);
  return mask;
}

// A signal that the process handles does not count. Returns true also if the process has no status in /proc.
bool may_have_pending_kill(long process) {
  Text status;
  load_file(append_process_directory(status, process).append_text("/status"));
  const uint64_t pending_mask = parse_signal_mask(status, Text().append_text("\nShdPnd:\t"));
  const uint64_t handled_mask = parse_signal_mask(status, Text().append_text("\nSigCgt:\t"));
  return status.size == 0 || (pending_mask & ~handled_mask & kTerminationSignalMask) != 0;
}

// A process loses its address space before its descriptors.
bool is_exiting(long process) {
  Text path;
  append_process_directory(path, process).append_text("/exe");
  char byte = 0;
  return make_call(SYS_readlinkat, AT_FDCWD, +path.bytes, &byte, 1) == -ENOENT;
}

// Returns the target in `target`, or "" if the descriptor is closed.
void read_descriptor_target(long process, int descriptor, Text& target) {
  Text path;
  append_process_directory(path, process).append_text("/fd/").append_number(descriptor);
  target.set_size(make_call(SYS_readlinkat, AT_FDCWD, +path.bytes, +target.bytes, sizeof(target.bytes) - 1));
}

// Returns the pipe's inode, 0 for another file, and -1 if the descriptor is closed.
long read_pipe_inode(long process, int descriptor) {
  Text target;
  read_descriptor_target(process, descriptor, target);
  const char* digits = target.bytes + sizeof("pipe:[") - 1;
  return target.size == 0 ? -1 : target.has_prefix("pipe:[") ? parse_number(digits) : 0;
}

// Calls function(child) for each child of the process's main thread. Returns whether /proc has listed them.
template <typename Function>
bool visit_children(long process, const Function& function) {
  Text text;
  append_process_directory(text, process).append_text("/task/").append_number(process).append_text("/children");
  if (!load_file(text)) return false;
  for (const char* next = text.bytes; next < text.bytes + text.size; ++next) function(parse_number(next));
  return true;
}

bool is_grep(const Text& name) {
  return name.has_prefix("grep\n") || name.has_prefix("egrep\n") || name.has_prefix("fgrep\n");
}

// Returns false for a subshell, and if the process has no entry in /proc.
bool has_executed_program(long process) {
  constexpr int kFlagsIndex = 6;  // Among the fields after the name.
  constexpr long kForkWithoutExecFlag = 0x40;
  Text text;
  load_file(append_process_directory(text, process).append_text("/stat"));
  const char* next = text.bytes + text.size;
  while (next > text.bytes && *next != ')') --next;
  for (int space_count = 0; *next != '\0' && space_count <= kFlagsIndex;) space_count += *next++ == ' ';
  return *next != '\0' && (parse_number(next) & kForkWithoutExecFlag) == 0;
}

// `depth` is 0 for the orphan itself. `reads_pipe` says whether the orphan has a pipe as its stdin.
void inspect_program(long process, bool reads_pipe, int depth, OrphanRecord& record) {
  // The name is read last, because a subshell may execute grep meanwhile.
  const bool is_program = has_executed_program(process);
  Text name;
  load_file(append_process_directory(name, process).append_text("/comm"));
  record.runs_grep |= reads_pipe && is_grep(name);
  const bool is_log_filter = is_grep(name) || (depth > 0 && (name.has_prefix("sed\n") || name.has_prefix("tee\n")));
  record.runs_other_program |= is_program && name.size > 0 && !is_log_filter;
}

void inspect_tree(long process, const Text& output_directory, bool reads_pipe, int depth, OrphanRecord& record) {
  inspect_program(process, reads_pipe, depth, record);
  for (int descriptor = 1; descriptor <= kLastInspectedDescriptor; ++descriptor) {
    Text target;
    if (descriptor != 2) read_descriptor_target(process, descriptor, target);
    record.writes_output |= target.has_prefix(output_directory.bytes);
  }
  if (depth < kMaxTreeDepth) {
    visit_children(process, [&](long child) { inspect_tree(child, output_directory, reads_pipe, depth + 1, record); });
  }
}

// The live orphans, by their ids in this PID namespace. Without /proc, there are none.
class OrphanTable {
 public:
  // To be called at the command's exit.
  void inspect_pipes() {
    Text name;
    name.set_size(make_call(SYS_readlinkat, AT_FDCWD, +"/proc/self", +name.bytes, sizeof(name.bytes) - 1));
    const char* digits = name.bytes;
    self_ = parse_number(digits);
    has_foreign_ids_ = self_ != make_call(SYS_getpid);
    has_proc_ = visit_children(self_, [](long /*child*/) {});
    visit_children(self_, [&](long child) {
      Entry& entry = find_child(child);
      entry.stdin_pipe = read_pipe_inode(child, 0);
      entry.stdout_pipe = read_pipe_inode(child, 1);
      entry.record.was_exiting = entry.stdout_pipe < 0 && is_exiting(child);
      entry.record.outlived_kill = !may_have_pending_kill(child) && !is_exiting(child);
    });
    const long log_pipes[] = {read_pipe_inode(self_, 1), read_pipe_inode(self_, 2)};
    for (Entry& entry : entries_) {
      if (entry.record.process == 0) continue;
      bool is_read = entry.stdout_pipe == log_pipes[0] || entry.stdout_pipe == log_pipes[1];
      for (const Entry& other : entries_) is_read |= other.stdin_pipe == entry.stdout_pipe;
      entry.record.feeds_unread_pipe = entry.stdout_pipe > 0 && !is_read;
    }
  }

  void inspect_processes() {
    Text directory;
    directory.set_size(make_call(SYS_getcwd, +directory.bytes, sizeof(directory.bytes)) - 1);
    directory.append_text("/out/");
    visit_children(self_, [&](long child) {
      // At the command's exit, a `>(...)` may not have had its pipe as stdin yet.
      const long stdin_pipe = read_pipe_inode(child, 0);
      inspect_tree(child, directory, stdin_pipe > 0, 0, find_child(child).record);
      for (Entry& entry : entries_) entry.record.feeds_unread_pipe &= entry.stdout_pipe != stdin_pipe;
    });
  }

  // A zombie still has the name of its last program.
  void inspect_zombie(long process) {
    Entry& entry = find_entry(process);
    inspect_program(has_foreign_ids_ ? entry.proc_id : process, /*reads_pipe=*/false, 0, entry.record);
  }

  // Kills the orphans, and then those that they leave. Returns the id of one, or 0 if it could kill none.
  long kill_processes() const {
    long killed_process = 0;
    for (bool has_killed = true; has_killed;) {
      has_killed = false;
      visit_children(self_, [&](long child) {
        const long process = has_foreign_ids_ ? read_local_id(child) : child;
        if (process <= 0 || make_call(SYS_kill, process, SIGKILL) != 0) return;
        make_call(SYS_wait4, process);
        killed_process = process;
        has_killed = true;
      });
    }
    return killed_process;
  }

  OrphanRecord take_record(long process) {
    Entry& entry = find_entry(process);
    const OrphanRecord record = entry.record;
    entry.record.process = 0;
    return record;
  }

 private:
  struct Entry {
    OrphanRecord record;  // Free if its `process` is 0.
    long proc_id = 0;     // Its id in /proc, or 0 if no sample has included it.
    long stdin_pipe = 0;
    long stdout_pipe = 0;
  };

  Entry& find_child(long child) {
    Entry& entry = find_entry(has_foreign_ids_ ? read_local_id(child) : child);
    entry.proc_id = child;
    return entry;
  }

  // Adds the entry if necessary. In a full table it replaces the last one.
  Entry& find_entry(long process) {
    Entry* free_entry = &entries_[kMaxOrphanCount - 1];
    for (Entry& entry : entries_) {
      if (entry.record.process == process) return entry;
      if (entry.record.process == 0) free_entry = &entry;
    }
    *free_entry = {.record = {.process = static_cast<int32_t>(process), .writes_output = !has_proc_}};
    return *free_entry;
  }

  Entry entries_[kMaxOrphanCount];
  long self_ = 0;  // In /proc.
  bool has_foreign_ids_ = false;
  bool has_proc_ = false;
};

long read_time_ns(clockid_t clock) {
  timespec time{};
  make_call(SYS_clock_gettime, clock, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

long read_time_ms() { return read_time_ns(CLOCK_MONOTONIC) / 1'000'000; }

// The worker judges a record. If that cannot be written, as in a read-only directory, the shell fails the command,
// unless the status may be from the command's `kill`.
void report_orphan(const OrphanRecord& record) {
  const long file = make_call(SYS_openat, AT_FDCWD, +kOrphanRecordsPath, O_WRONLY | O_APPEND);
  const bool is_recorded = make_call(SYS_write, file, &record, sizeof(record)) == sizeof(record);
  make_call(SYS_close, file);
  const int status = record.wait_status;
  const int signal_number = WIFSIGNALED(status) ? WTERMSIG(status) : WEXITSTATUS(status) - 128;
  if (is_recorded || record.was_exiting || is_intended_signal(record, signal_number)) return;
  constexpr char kLine[] = "failed\n";
  make_call(SYS_write, kShellPipeDescriptor, +kLine, sizeof(kLine) - 1);
}

bool is_shell_waiting() {
  pollfd request{kShellPipeDescriptor, 0, 0};
  const timespec timeout{};
  make_call(SYS_ppoll, &request, 1, &timeout);
  return (request.revents & POLLERR) == 0;
}

void record_failed_orphans(OrphanTable& orphans, bool keeps_records, long command_exit_ns, long start_ms) {
  const uint64_t child_signal = 1 << (SIGCHLD - 1);
  make_call(SYS_rt_sigprocmask, SIG_BLOCK, &child_signal, nullptr, sizeof(child_signal));
  for (siginfo_t ended; make_call(SYS_waitid, P_ALL, 0, &ended, WEXITED | WNOHANG | WNOWAIT) >= 0;) {
    const long process = ended.si_pid;
    if (process == 0 && !is_shell_waiting()) {
      // The record fails the task even if the wrapper drops the shell's exit code.
      const auto killed_process = static_cast<int32_t>(orphans.kill_processes());
      if (keeps_records && killed_process != 0)
        report_orphan({.process = killed_process, .wait_status = W_EXITCODE(kTimeoutExitCode, 0)});
      return;
    }
    if (process == 0) {
      make_call(SYS_rt_sigtimedwait, &child_signal, nullptr, &kInspectionInterval, sizeof(child_signal));
      orphans.inspect_processes();
      continue;
    }
    orphans.inspect_zombie(process);
    int status = 0;
    make_call(SYS_wait4, process, &status);
    OrphanRecord record = orphans.take_record(process);
    if (status == 0 || !keeps_records) continue;
    record.wait_status = status;
    record.delay_ms = read_time_ms() - start_ms;
    record.command_exit_ns = command_exit_ns;
    report_orphan(record);
  }
}

// Reaps the zombies, which have ended before the command. Returns whether a child remains.
bool reap_zombies() {
  long process = 0;
  do {
    process = make_call(SYS_wait4, -1, nullptr, WNOHANG);
  } while (process > 0);
  return process != -ECHILD;
}

// Writes one byte, the exit code as a shell would report it, to `result_descriptor`.
[[noreturn]] void reap_processes(char** arguments, char** environment, int result_descriptor) {
  make_call(SYS_prctl, PR_SET_CHILD_SUBREAPER, 1);
  // While SIGCHLD is ignored, the kernel discards exit statuses. In the kernel's sigaction, zeros mean SIG_DFL.
  const long default_action[4] = {};
  long inherited_action[4] = {};
  make_call(SYS_rt_sigaction, SIGCHLD, +default_action, +inherited_action, sizeof(uint64_t));
  const bool keeps_records = make_call(SYS_faccessat, AT_FDCWD, +kOrphanRecordsPath, F_OK) != -ENOENT;
  const long command = make_call(SYS_clone, SIGCHLD);
  if (command == 0) {
    make_call(SYS_rt_sigaction, SIGCHLD, +inherited_action, nullptr, sizeof(uint64_t));
    make_call(SYS_execve, arguments[0], arguments + 1, environment);
    exit_process(127);
  }
  int status = 0;
  for (long process = 0; process != command;) {
    process = make_call(SYS_wait4, -1, &status);
    if (command < 0 || process < 0) exit_process(1);
  }
  const long command_exit_ns = read_time_ns(CLOCK_REALTIME);
  const unsigned char exit_code = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  const bool has_orphans = reap_zombies();
  static OrphanTable orphans;
  if (has_orphans) {
    orphans.inspect_pipes();
    orphans.inspect_processes();
  }
  const long start_ms = read_time_ms();
  make_call(SYS_write, result_descriptor, &exit_code, sizeof(exit_code));
  if (exit_code == 0) {
    record_failed_orphans(orphans, keeps_records, command_exit_ns, start_ms);
  } else {
    orphans.kill_processes();
  }
  exit_process(0);
}

}  // namespace

// The arguments are the path of the command's program, and then its argv.
extern "C" [[noreturn]] void run_reaper(long* stack) {
  const long argument_count = stack[0];
  char** const arguments = reinterpret_cast<char**>(stack + 1);
  if (argument_count < 3) exit_process(0);
  int ends[2] = {};
  if (make_call(SYS_pipe2, +ends, O_CLOEXEC) != 0) exit_process(1);
  const long subreaper = make_call(SYS_clone, SIGCHLD);
  if (subreaper == 0) reap_processes(arguments + 1, arguments + argument_count + 1, ends[1]);
  make_call(SYS_close, ends[1]);
  unsigned char exit_code = 1;  // A missing code, as after the command's `kill $PPID`, is a failure.
  make_call(SYS_read, ends[0], &exit_code, sizeof(exit_code));
  Text line;
  line.append_number(exit_code).append_text("\n");
  make_call(SYS_write, kShellPipeDescriptor, +line.bytes, line.size);
  // Only a wait passes the command's resource usage on to the wrapper, which may be `time`.
  make_call(SYS_wait4, subreaper);
  exit_process(0);
}

}  // namespace handoff::worker

#if defined(__x86_64__)
asm(".text\n.globl _start\n_start: mov %rsp, %rdi\ncall run_reaper");
#else
asm(".text\n.globl _start\n_start: mov x0, sp\nbl run_reaper");
#endif
