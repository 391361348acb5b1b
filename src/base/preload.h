// Hints that load memory into the CPU's cache before it is read. They change no result.
//
// A cache miss in a large table takes 100 to 300 ns, but ten of them can overlap. So code that is about to visit many
// table entries first preloads all of them. See journal/scheduler-cache-misses.md.
#pragma once

#include <cstddef>
#include <ranges>

namespace handoff {

// Preloads each cache line of `value`.
template <typename Value>
[[gnu::always_inline]] inline void preload_value(const Value& value) {
  constexpr size_t kLineBytes = 64;
  const auto* bytes = reinterpret_cast<const char*>(&value);
  for (size_t offset = 0; offset < sizeof(Value); offset += kLineBytes) __builtin_prefetch(bytes + offset);
  if (sizeof(Value) > alignof(Value)) __builtin_prefetch(bytes + sizeof(Value) - 1);
  asm volatile("");  // Otherwise GCC removes a caller that has no other effect.
}

// Preloads the position at which the search for `key` starts in an absl hash table.
template <typename Table, typename Key>
[[gnu::flatten]] inline void preload_slot(const Table& table, const Key& key) {
  table.prefetch(key);
  asm volatile("");
}

// Calls each of `stages` for all `items` before the next one, which may therefore read what that has preloaded. Only
// the first items are visited, because the cache lines of further ones would evict theirs.
template <std::ranges::range Items, typename... Stages>
void preload_in_stages(const Items& items, const Stages&... stages) {
  constexpr size_t kMaxItemCount = 256;
  const auto run_stage = [&](const auto& stage) {
    for (const auto& item : items | std::views::take(kMaxItemCount)) stage(item);
  };
  (run_stage(stages), ...);
}

}  // namespace handoff
