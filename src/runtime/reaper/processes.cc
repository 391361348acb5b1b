#include "runtime/reaper/processes.h"

#include <csignal>

namespace handoff::reaper {
namespace {

// The flags of /proc/PID/stat.
constexpr uint64_t kExitingFlag = 0x4;           // PF_EXITING.
constexpr uint64_t kForkWithoutExecFlag = 0x40;  // PF_FORKNOEXEC.
constexpr uint64_t kSignaledFlag = 0x400;        // PF_SIGNALED.

// /proc/PID/status lists all groups of the user before the fields that matter here.
using StatusText = FixedString<16 << 10>;

template <size_t kCapacity>
void read_process_file(long process, std::string_view name, FixedString<kCapacity>& text) {
  File(AT_FDCWD, format_process_path(process, name).c_str(), O_RDONLY).read_text(text);
}

// Consumes the digits at `text`.
uint64_t parse_number(const char*& text, int base = 10) {
  uint64_t number = 0;
  for (size_t digit = 0; (digit = std::string_view("0123456789abcdef", base).find(*text)) != std::string_view::npos;) {
    number = base * number + digit;
    ++text;
  }
  return number;
}

// Returns the text after `label`, or "".
const char* find_field(const StatusText& status, std::string_view label) {
  const size_t offset = status.get_view().find(label);
  return offset == std::string_view::npos ? "" : status.bytes + offset + label.size();
}

// Returns kExitingFlag if the process is gone.
uint64_t read_flags(long process) {
  constexpr int kFlagsIndex = 6;  // Among the fields after the name, which is in parentheses and may contain anything.
  FixedString<512> text;
  read_process_file(process, "stat", text);
  if (text.size == 0) return kExitingFlag;
  const char* next = text.bytes + (text.get_view().rfind(')') + 1);
  for (int space_count = 0; *next != '\0' && space_count <= kFlagsIndex;) space_count += *next++ == ' ' ? 1 : 0;
  return parse_number(next);
}

}  // namespace

ProcessPath format_process_path(long process, std::string_view name) {
  return ProcessPath().append_text("/proc/").append_number(process).append_text("/").append_text(name);
}

long read_own_proc_id() {
  ProcessPath target;
  target.set_size(call_kernel(SYS_readlinkat, AT_FDCWD, +"/proc/self", +target.bytes, sizeof(target.bytes) - 1));
  const char* digits = target.bytes;
  return static_cast<long>(parse_number(digits));
}

long read_local_id(long process) {
  // The field lists the ids from the namespace of /proc inwards, so the caller's own list ends at its namespace.
  StatusText status;
  read_process_file(read_own_proc_id(), "status", status);
  int depth = 0;
  for (const char* next = find_field(status, "\nNSpid:"); *next == '\t'; parse_number(++next)) ++depth;
  read_process_file(process, "status", status);
  for (const char* next = find_field(status, "\nNSpid:"); *next == '\t';) {
    const auto id = static_cast<long>(parse_number(++next));
    if (--depth == 0) return id;
  }
  return 0;
}

bool is_being_killed(long process) {
  constexpr uint64_t kSignalMask = 1 << (SIGTERM - 1) | 1 << (SIGKILL - 1);
  StatusText status;
  read_process_file(process, "status", status);
  const char* thread_mask = find_field(status, "\nSigPnd:\t");
  const char* process_mask = find_field(status, "\nShdPnd:\t");
  // The flag is read last, because the kernel sets it when the signal stops being pending.
  return ((parse_number(thread_mask, 16) | parse_number(process_mask, 16)) & kSignalMask) != 0 ||
         (read_flags(process) & kSignaledFlag) != 0;
}

bool is_asynchronous(long process) {
  StatusText status;
  read_process_file(process, "status", status);
  const char* ignored_mask = find_field(status, "\nSigIgn:\t");
  return (parse_number(ignored_mask, 16) & 1 << (SIGINT - 1)) != 0;
}

bool is_runnable_subshell(long process) {
  StatusText status;
  read_process_file(process, "status", status);
  const char state = *find_field(status, "\nState:\t");
  return (state == 'R' || state == 'D') && (read_flags(process) & kForkWithoutExecFlag) != 0;
}

bool is_exiting(long process) { return (read_flags(process) & kExitingFlag) != 0; }

void append_process_name(long process, ProcessNames& names) {
  if (names.is_full()) return;
  bool has_child = false;
  if ((read_flags(process) & kForkWithoutExecFlag) != 0) visit_children(process, [&](long) { has_child = true; });
  if (has_child) return;
  FixedString<200> name;
  read_process_file(process, "cmdline", name);
  if (name.size == 0) read_process_file(process, "comm", name);  // A zombie has no arguments.
  if (name.size == 0) return;
  std::replace_if(
      name.bytes, name.bytes + name.size, [](unsigned char byte) { return byte < ' '; }, ' ');
  name.set_size(static_cast<long>(name.get_view().find_last_not_of(' ') + 1));
  names.append_text(names.size > 0 ? ", process " : "process ").append_number(read_local_id(process));
  names.append_text(" (").append_text(name.get_view()).append_text(")");
}

}  // namespace handoff::reaper
