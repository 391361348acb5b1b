#pragma once

#include <cstddef>
#include <deque>
#include <future>
#include <memory>
#include <optional>
#include <utility>

namespace handoff {

inline constexpr size_t kPipelineThreadCount = 8;

// Calls consume(transform(item)) for each item that `take_item` returns before std::nullopt, in order. Only `transform`
// runs on other threads, for at most kPipelineThreadCount consecutive items. Its exceptions are thrown in that order.
template <typename TakeItem, typename Transform, typename Consume>
void run_ordered_pipeline(const TakeItem& take_item, const Transform& transform, const Consume& consume) {
  auto item = take_item();
  std::deque<std::future<decltype(transform(*std::move(item)))>> pending;
  for (; item || !pending.empty(); pending.pop_front()) {
    while (item && pending.size() < kPipelineThreadCount) {
      auto next_item = take_item();
      // A single item starts no thread.
      const auto policy =
          next_item || !pending.empty() ? std::launch::async | std::launch::deferred : std::launch::deferred;
      // If no thread can start, std::async uses its function a second time, so it must not move from it.
      const auto call = [&transform, shared_item = std::make_shared<decltype(item)>(std::move(item))] {
        return transform(std::move(**shared_item));
      };
      pending.push_back(std::async(policy, call));
      item = std::move(next_item);
    }
    consume(pending.front().get());
  }
}

// Likewise, for the indexes below `count`.
template <typename Transform, typename Consume>
void run_ordered_pipeline(size_t count, const Transform& transform, const Consume& consume) {
  size_t index = 0;
  run_ordered_pipeline([&] { return index < count ? std::optional(index++) : std::nullopt; }, transform, consume);
}

}  // namespace handoff
