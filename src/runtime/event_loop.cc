#include "runtime/event_loop.h"

#include <algorithm>
#include <asio/steady_timer.hpp>
#include <memory>

#include "base/log.h"

namespace handoff::worker {
namespace {

constexpr TimeUs kMinRetryDelayUs = 50 * kMillisecond;
constexpr TimeUs kMaxRetryDelayUs = 2 * kSecond;

}  // namespace

EventLoop::EventLoop(uint32_t cpus, std::function<void(Event)> event_handler)
    : handle_event(std::move(event_handler)),
      task_pool(cpus),
      file_pool(std::min(2 * cpus + 1, 64U)),
      cleanup_pool(std::clamp(cpus, 2U, 8U)),
      download_pool(1),
      background_pool(1),
      sync_pool(1) {}

void EventLoop::post_event(Event event) {
  asio::post(io_context, [this, event = std::move(event)]() mutable { handle_event(std::move(event)); });
}

void EventLoop::retry_until_success(std::function<absl::Status()> operation, TimeUs delay_us) {
  asio::post(cleanup_pool, [this, operation = std::move(operation), delay_us] {
    const absl::Status status = operation();
    if (status.ok()) return;
    if (delay_us == kMinRetryDelayUs) log_warning("{}; retrying", get_message(status));
    const TimeUs next_delay_us = std::clamp(2 * delay_us, kMinRetryDelayUs, kMaxRetryDelayUs);
    const auto timer = std::make_shared<asio::steady_timer>(io_context, std::chrono::microseconds(next_delay_us));
    timer->async_wait(
        [this, operation, next_delay_us, timer](std::error_code) { retry_until_success(operation, next_delay_us); });
  });
}

void EventLoop::stop_pools() {
  const auto pools = {&task_pool, &file_pool, &cleanup_pool, &download_pool, &background_pool, &sync_pool};
  for (asio::thread_pool* pool : pools) pool->stop();
  for (asio::thread_pool* pool : pools) pool->join();
}

}  // namespace handoff::worker
