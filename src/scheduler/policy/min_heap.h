#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <functional>
#include <span>

namespace handoff::policy {

// A binary heap for queues whose owner skips outdated entries instead of erasing them. It allocates no memory for up
// to two entries, and an update touches fewer cache lines than one of a B-tree.
template <typename Entry>
class MinHeap {
 public:
  bool empty() const { return entries_.empty(); }
  // Requires a non-empty heap, as does pop_first.
  const Entry& get_first() const { return entries_.front(); }
  // Returns up to `count` entries from the first levels of the heap.
  std::span<const Entry> get_early_entries(size_t count) const {
    return {entries_.data(), std::min(count, entries_.size())};
  }

  void push_entry(const Entry& entry) {
    entries_.push_back(entry);
    std::ranges::push_heap(entries_, std::greater());
  }
  Entry pop_first() {
    std::ranges::pop_heap(entries_, std::greater());
    const Entry entry = entries_.back();
    entries_.pop_back();
    return entry;
  }
  void clear() { entries_.clear(); }

  // Erases duplicates and the entries for which `is_outdated` holds, if they far outnumber `max_current_count`. Calling
  // this after each push_entry bounds the size, in constant amortized time.
  template <typename Predicate>
  void prune_entries(size_t max_current_count, Predicate is_outdated) {
    constexpr size_t kMinPrunedCount = 32;
    if (entries_.size() < 3 * max_current_count + kMinPrunedCount) return;
    entries_.erase(std::remove_if(entries_.begin(), entries_.end(), is_outdated), entries_.end());
    std::ranges::sort(entries_);  // A sorted array is a heap.
    entries_.erase(std::unique(entries_.begin(), entries_.end()), entries_.end());
  }

 private:
  absl::InlinedVector<Entry, 2> entries_;
};

}  // namespace handoff::policy
