#include "simulation/event_queue.h"

#include "base/check.h"

namespace handoff::simulation {

void EventQueue::schedule_action(TimeUs delay_us, Action action, std::shared_ptr<Process> process) {
  HANDOFF_CHECK(delay_us >= 0, "delay_us={}", delay_us);
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  slots_[slot] = {std::move(action), std::move(process)};
  entries_.push({now_ + delay_us, next_sequence_++, slot});
}

void EventQueue::run_step() {
  HANDOFF_CHECK(!entries_.empty(), "no action is scheduled at time_us={}", now_);
  const Entry entry = entries_.top();
  entries_.pop();
  now_ = entry.time;
  ++step_count_;
  Slot slot = std::move(slots_[entry.slot]);
  free_slots_.push_back(entry.slot);
  if (slot.process) {
    slot.process->run_action(std::move(slot.action));
  } else {
    slot.action();
  }
}

void Process::schedule_periodic_action(TimeUs interval_us, Action action) {
  periodic_actions_.push_back(std::move(action));
  schedule_period(interval_us, periodic_actions_.size() - 1);
}

void Process::schedule_period(TimeUs interval_us, size_t index) {
  // The capture fits the inline buffer of std::function.
  schedule_action(interval_us,
                  [this, interval_us = static_cast<uint32_t>(interval_us), index = static_cast<uint32_t>(index)] {
                    schedule_period(interval_us, index);
                    periodic_actions_[index]();
                  });
}

void Process::run_action(Action action) {
  if (is_running()) {
    action();
  } else if (is_alive_) {
    deferred_actions_.push_back(std::move(action));
  }
}

void Process::pause_for(TimeUs duration_us) {
  ++pause_count_;
  events_.schedule_action(duration_us, [self = shared_from_this()] {
    --self->pause_count_;
    while (self->is_running() && !self->deferred_actions_.empty()) {
      const Action action = std::move(self->deferred_actions_.front());
      self->deferred_actions_.pop_front();
      action();
    }
  });
}

void Process::mark_exited() {
  is_alive_ = false;
  deferred_actions_.clear();
}

}  // namespace handoff::simulation
