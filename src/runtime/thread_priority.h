// Lets a sampling thread run on time on a busy machine. See journal/disk-limit.md.
#pragma once

#include "base/clock.h"

namespace handoff::worker {

// Gives the calling thread the lowest real-time priority, if the user may, while it uses at most a quarter of a CPU.
// Otherwise the thread has a short time slice. Only for the thread that has created it.
class ThreadPriority {
 public:
  ThreadPriority();

  // To be called after each piece of work.
  void update_priority();

 private:
  TimeUs window_start_us_ = get_time_us();
  TimeUs window_start_cpu_time_us_ = read_clock_us(CLOCK_THREAD_CPUTIME_ID);
  bool is_mostly_idle_ = true;
};

}  // namespace handoff::worker
