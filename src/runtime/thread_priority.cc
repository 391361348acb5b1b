#include "runtime/thread_priority.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

namespace handoff::worker {
namespace {

constexpr TimeUs kMaxExcessCpuTimeUs = 15 * kMillisecond;
constexpr int kCpuShareDivisor = 4;

// Lets the calling thread preempt a task when it wakes. It needs no privilege, and has no effect before Linux 6.12.
void request_short_time_slice() {
  struct {  // The first version of sched_attr, which glibc 2.36 does not declare.
    uint32_t size = 48, policy = SCHED_OTHER;
    uint64_t flags = 0;
    int32_t nice = ::getpriority(PRIO_PROCESS, 0);
    uint32_t priority = 0;
    uint64_t runtime_ns = 100'000, deadline_ns = 0, period_ns = 0;
  } attributes;
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

void set_priority(bool is_real_time) {
  const sched_param parameters{.sched_priority = 1};
  if (!is_real_time || ::sched_setscheduler(0, SCHED_FIFO, &parameters) != 0) request_short_time_slice();
}

}  // namespace

ThreadPriority::ThreadPriority() { set_priority(is_mostly_idle_); }

void ThreadPriority::drop_priority() {
  excess_cpu_time_us_ = kMaxExcessCpuTimeUs;
  if (std::exchange(is_mostly_idle_, false)) set_priority(false);
}

void ThreadPriority::update_priority() {
  const TimeUs elapsed_us = get_time_us() - updated_at_us_;
  const TimeUs used_us = read_clock_us(CLOCK_THREAD_CPUTIME_ID) - cpu_time_us_;
  updated_at_us_ += elapsed_us;
  cpu_time_us_ += used_us;
  excess_cpu_time_us_ =
      std::clamp<TimeUs>(excess_cpu_time_us_ + used_us - elapsed_us / kCpuShareDivisor, 0, kMaxExcessCpuTimeUs);
  // The priority returns only once the other threads have had their share for the whole burst.
  const bool is_mostly_idle = is_mostly_idle_ ? excess_cpu_time_us_ < kMaxExcessCpuTimeUs : excess_cpu_time_us_ == 0;
  if (std::exchange(is_mostly_idle_, is_mostly_idle) != is_mostly_idle) set_priority(is_mostly_idle);
}

}  // namespace handoff::worker
