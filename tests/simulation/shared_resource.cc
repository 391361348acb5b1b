#include "simulation/shared_resource.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace handoff::simulation {

void SharedResource::add_request(double service_us, Action on_end) {
  update_progress();
  requests_.emplace(service_clock_us_ + service_us, std::move(on_end));
  schedule_next_end();
}

double SharedResource::get_busy_us() {
  update_progress();
  return busy_us_;
}

double SharedResource::get_speed() const {
  return requests_.size() <= capacity_ ? 1 : static_cast<double>(capacity_) / requests_.size();
}

void SharedResource::update_progress() {
  const double service_us = (events_.get_time() - std::exchange(update_time_, events_.get_time())) * get_speed();
  service_clock_us_ += service_us;
  busy_us_ += service_us * requests_.size();
}

void SharedResource::schedule_next_end() {
  on_change_();
  if (requests_.empty()) return;
  const double delay_us = std::max(0.0, requests_.begin()->first - service_clock_us_) / get_speed();
  events_.schedule_action(std::llround(delay_us), [this, generation = ++timer_generation_] {
    if (generation != timer_generation_) return;
    update_progress();
    const Action on_end = std::move(requests_.extract(requests_.begin()).mapped());
    schedule_next_end();
    on_end();
  });
}

}  // namespace handoff::simulation
