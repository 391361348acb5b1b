#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <functional>
#include <memory>

#include "base/clock.h"

namespace handoff {

// Runs `action` from the io_context, with `interval_us` between the runs, until this object is destroyed.
class PeriodicTimer {
 public:
  PeriodicTimer(asio::io_context& io_context, TimeUs interval_us, std::function<void()> action)
      : state_(std::make_shared<State>(asio::steady_timer(io_context), interval_us, std::move(action))) {
    schedule_action(state_);
  }

 private:
  struct State {
    asio::steady_timer timer;
    TimeUs interval_us;
    std::function<void()> action;
  };

  static void schedule_action(const std::shared_ptr<State>& state) {
    state->timer.expires_after(std::chrono::microseconds(state->interval_us));
    state->timer.async_wait([weak_state = std::weak_ptr(state)](const asio::error_code&) {
      const std::shared_ptr<State> live_state = weak_state.lock();
      if (!live_state) return;
      schedule_action(live_state);
      live_state->action();
    });
  }

  std::shared_ptr<State> state_;
};

}  // namespace handoff
