// A machine's cores or its disk, under processor sharing.
#pragma once

#include <cstdint>
#include <map>

#include "simulation/event_queue.h"

namespace handoff::simulation {

// With n requests in progress, each advances at min(1, capacity / n) of its full speed.
class SharedResource {
 public:
  // `on_change` is called whenever the number of requests has changed.
  SharedResource(
      EventQueue& events, uint32_t capacity, Action on_change = [] {})
      : events_(events), capacity_(capacity), on_change_(std::move(on_change)) {}

  // Calls `on_end` once the request has had `service_us` at full speed.
  void add_request(double service_us, Action on_end);
  // The integral of the used capacity over time.
  double get_busy_us();
  int64_t get_request_count() const { return std::ssize(requests_); }

 private:
  double get_speed() const;
  void update_progress();
  void schedule_next_end();

  EventQueue& events_;
  const uint32_t capacity_;
  const Action on_change_;
  std::multimap<double, Action> requests_;  // By the value of service_clock_us_ at which they end.
  double service_clock_us_ = 0;
  double busy_us_ = 0;
  TimeUs update_time_ = 0;
  uint64_t timer_generation_ = 0;
};

}  // namespace handoff::simulation
