#pragma once

#include <algorithm>
#include <condition_variable>
#include <deque>
#include <iterator>
#include <mutex>
#include <stop_token>
#include <vector>

namespace handoff {

// An unbounded FIFO queue between threads.
template <typename Item>
class WorkQueue {
 public:
  void push_items(std::vector<Item> items) {
    const std::lock_guard lock(mutex_);
    std::ranges::move(items, std::back_inserter(items_));
    changed_.notify_all();
  }

  // Waits for an item, then takes one `consumer_count`th of the queue, rounded up, and at most `max_count` items.
  // Returns nothing once `stop` is requested.
  std::vector<Item> pop_items(const std::stop_token& stop, size_t max_count, size_t consumer_count = 1) {
    std::unique_lock lock(mutex_);
    if (!changed_.wait(lock, stop, [&] { return !items_.empty(); }) || stop.stop_requested()) return {};
    const auto end = items_.begin() + std::min(max_count, (items_.size() + consumer_count - 1) / consumer_count);
    std::vector<Item> items(std::make_move_iterator(items_.begin()), std::make_move_iterator(end));
    items_.erase(items_.begin(), end);
    return items;
  }

 private:
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<Item> items_;
};

}  // namespace handoff
