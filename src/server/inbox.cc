#include "server/inbox.h"

#include <utility>

namespace handoff {

void Inbox::add_input(Input input) {
  input.received_at_us = get_time_us();
  // A graph may exceed the limit by itself. A client has at most one, which the consumer passes on at once.
  input.memory_bytes = sizeof(Input) + (input.kind == Input::Kind::kSubmit ? 0 : input.bytes.size()) +
                       (input.arena ? input.arena->SpaceAllocated() : 0);
  std::unique_lock lock(mutex_);
  memory_released_.wait(lock, [this] { return memory_bytes_ <= max_bytes_ || is_closed_; });
  if (is_closed_) return;
  const bool is_urgent = input.kind != Input::Kind::kHeartbeat && input.kind != Input::Kind::kOpened;
  memory_bytes_ += input.memory_bytes;
  inputs_.push_back(std::move(input));
  if (!is_urgent || std::exchange(has_woken_consumer_, true)) return;
  lock.unlock();
  wake_consumer_();
}

std::vector<Input> Inbox::take_inputs() {
  const std::lock_guard lock(mutex_);
  has_woken_consumer_ = false;
  return std::exchange(inputs_, {});
}

void Inbox::release_memory(size_t memory_bytes) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(memory_bytes_, memory_bytes_ - memory_bytes) > max_bytes_) memory_released_.notify_all();
}

void Inbox::close() {
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
  memory_released_.notify_all();
}

}  // namespace handoff
