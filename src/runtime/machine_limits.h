// The CPUs and the memory that this process may use, within the limits of its cgroups (version 1 or 2).
#pragma once

#include <cstdint>

namespace handoff::worker {

// The CPUs of the affinity mask, or the CPU quota rounded up if that is less.
uint32_t read_cpu_limit();

uint64_t read_memory_limit();

// Returns the time since the boot for which the mean CPU of the affinity mask was not idle, or 0 if that is unknown or
// a CPU quota applies. A wait for the disk counts as idle.
uint64_t read_busy_time_us();

// The number of processes in this one's memory cgroup that the kernel has killed for lack of memory. Without such a
// cgroup, it covers the machine.
uint64_t read_oom_kill_count();

}  // namespace handoff::worker
