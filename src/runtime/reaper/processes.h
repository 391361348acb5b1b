// Queries about the processes that a command has left. They take the ids under which /proc lists the processes. In a
// container with the machine's /proc, those differ from the local ids, which system calls take. Without /proc, there
// seem to be no processes.
#pragma once

#include "runtime/reaper/system.h"

namespace handoff::reaper {

// Text such as "process 12 (gzip -9), process 13 (sort)".
using ProcessNames = FixedString<1000>;

using ProcessPath = FixedString<63>;

// Returns /proc/PROCESS/NAME.
ProcessPath format_process_path(long process, std::string_view name);

// Returns the id of the caller in /proc, or 0.
long read_own_proc_id();

// Returns the id of the process in the caller's PID namespace, or 0.
long read_local_id(long process);

// Whether the process has SIGTERM or SIGKILL pending, or has already taken a fatal signal.
bool is_being_killed(long process);

// Whether the process ignores SIGINT, as do all that a shell without job control starts with `&`. Valid for a zombie.
bool is_asynchronous(long process);

// Whether the process has executed no program since its fork, and is runnable or waits for a page.
bool is_runnable_subshell(long process);

// Whether the process is gone or has begun to exit, and so has no descriptors.
bool is_exiting(long process);

// Appends the process, unless it is a subshell that waits for a child, whose name says more.
void append_process_name(long process, ProcessNames& names);

// Calls function(child) for each child of each thread of the process.
template <typename Function>
void visit_children(long process, const Function& function) {
  const File threads(AT_FDCWD, format_process_path(process, "task").c_str(), O_RDONLY);
  threads.visit_entries([&](const char* thread) {
    const File children(threads.get_descriptor(), ProcessPath().append_text(thread).append_text("/children").c_str(),
                        O_RDONLY);
    long child = 0;
    FixedString<1024> text;
    for (children.read_text(text); text.size > 0; children.read_text(text)) {
      for (const char character : text.get_view()) {
        if (character == ' ') function(child);
        child = character == ' ' ? 0 : 10 * child + (character - '0');
      }
    }
  });
}

// Calls `function` for `root` and its descendants. Returns false if it has omitted those that are nested too deeply.
template <typename Function>
bool visit_process_tree(long root, const Function& function, int remaining_depth = 32) {
  if (remaining_depth == 0) return false;
  function(root);
  bool is_complete = true;
  visit_children(root, [&](long child) { is_complete &= visit_process_tree(child, function, remaining_depth - 1); });
  return is_complete;
}

}  // namespace handoff::reaper
