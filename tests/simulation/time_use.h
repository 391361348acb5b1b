// What the CPUs of the running workers did during a job, from samples.
#pragma once

#include "protocol/ids.h"

namespace handoff::simulation {

struct World;

// All times are CPU seconds. The three kinds of idle time are disjoint.
class TimeUse {
 public:
  // Counts the present state of the workers for the time since the last sample, or since the first submit.
  void add_sample(const World& world);

  double get_alive_seconds() const { return alive_seconds_; }
  // Idle CPUs since the last sample in which at least 90% were busy.
  double get_tail_seconds() const { return tail_.download_seconds + tail_.other_seconds; }
  // Idle CPUs before the tail, on workers that were downloading.
  double get_download_wait_seconds() const { return before_tail_.download_seconds; }
  double get_other_idle_seconds() const { return before_tail_.other_seconds; }

 private:
  struct IdleTime {
    double download_seconds = 0;
    double other_seconds = 0;
  };

  TimeUs sampled_at_ = 0;
  double alive_seconds_ = 0;
  IdleTime before_tail_;
  IdleTime tail_;
};

}  // namespace handoff::simulation
