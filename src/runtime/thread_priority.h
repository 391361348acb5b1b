// Lets a sampling thread run on time on a busy machine. See journal/disk-limit.md.
#pragma once

#include "base/clock.h"

namespace handoff::worker {

// Gives the calling thread the lowest real-time priority, if the user may, while it uses at most a quarter of a CPU.
// Otherwise the thread has a short time slice. Only for the thread that has created it, which must start no
// thread or process, since those would inherit the priority.
class ThreadPriority {
 public:
  ThreadPriority();
  ~ThreadPriority() { drop_priority(); }

  // To be called after each piece of work.
  void update_priority();
  // To be called before a long piece of work. A later update restores the priority.
  void drop_priority();

 private:
  TimeUs updated_at_us_ = get_time_us();
  TimeUs cpu_time_us_ = read_clock_us(CLOCK_THREAD_CPUTIME_ID);
  TimeUs excess_cpu_time_us_ = 0;  // Beyond a quarter of the elapsed time.
  bool is_mostly_idle_ = true;
};

}  // namespace handoff::worker
