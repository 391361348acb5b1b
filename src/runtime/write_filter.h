// Suspends the system calls with which a task can enlarge a file, until the worker has seen them. It uses the user
// notification of seccomp(2); see journal/disk-limit.md.
#pragma once

#include <sys/types.h>

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>

namespace handoff::worker {

// A suspended system call. The queries read /proc and the memory of the caller.
struct WriteCall {
  // The size argument of write(2) and pwrite(2). No I/O.
  std::optional<uint64_t> get_plain_size() const;
  // The path of the written descriptor, or an empty string.
  std::string read_target_path() const;
  // An upper bound of the bytes that the call adds to its target, which has `allocated_bytes` of its `size_bytes`.
  uint64_t compute_growth(uint64_t size_bytes, uint64_t allocated_bytes) const;

  pid_t thread = 0;
  int number = 0;
  std::array<uint64_t, 6> arguments{};
};

// Returns false to fail the call with ENOSPC. May block.
using WriteHandler = std::function<bool(const WriteCall& call)>;

// False before Linux 5.19, and where a container forbids the filter.
bool is_write_filter_supported();

// Filters the calling thread and its future descendants, and returns the listener, or -1 with errno set. Without
// CAP_SYS_ADMIN it also sets PR_SET_NO_NEW_PRIVS. It makes only raw system calls.
int install_write_filter();

// Passes each suspended call to `handle_write`, until `process`, a child of the caller, has exited. Returns 0 or an
// errno.
int serve_write_filter(int listener, pid_t process, const WriteHandler& handle_write);

}  // namespace handoff::worker
