// What the threads of a task's process are doing, from /proc. See process_tree.h for the errors.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>

#include "base/clock.h"

namespace handoff::worker {

enum class ThreadActivity : uint8_t {
  kStopped,          // Or exited.
  kRunnable,         // Or in an uninterruptible call.
  kWritingPipe,      // Blocked until a reader makes room.
  kWritingSocket,    // The same on a Unix socket.
  kAwaitingStream,   // Blocked in a read or a write on a TCP socket or a terminal.
  kAwaitingProcess,  // Blocked until another thread or process acts: on a futex, an empty pipe, epoll or a child.
  kSleeping,         // Blocked in any other call.
};

struct ThreadState {
  ThreadActivity activity = ThreadActivity::kStopped;
  uint64_t written_bytes = 0;  // By the system calls that have returned.
  uint64_t read_bytes = 0;     // Likewise.
  uint64_t sleep_count = 0;
  TimeUs cpu_time_us = 0;
};

using ThreadStates = std::map<pid_t, ThreadState>;

ThreadStates read_thread_states(pid_t process);

// Whether any thread is stopped by a signal.
bool is_stopped_by_signal(pid_t process);

// Of all threads. Returns 0 if the process is gone.
TimeUs read_cpu_time(pid_t process);

bool has_signal_handler(pid_t process, int signal_number);

// Whether the process can block in a write to a pipe, a socket or a terminal.
bool has_writable_stream(pid_t process);

// Whether a signal has made a write to such a stream return a short count. `before` precedes the signal, and `after`
// shows the process stopped.
bool has_short_write(pid_t process, const ThreadStates& before, const ThreadStates& after);

// Whether the process is a dd(1) that counts a short read from a device such as /dev/urandom as a whole block.
bool counts_device_reads(pid_t process);

// Like has_short_write, for a read of such a process.
bool has_short_device_read(pid_t process, const ThreadStates& before, const ThreadStates& after);

}  // namespace handoff::worker
