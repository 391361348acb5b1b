// Searches that are repeated for each of a task's objects.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/ids.h"

namespace handoff {

// Remembers where the last search through each task's inputs or outputs has found a match, and starts the next one
// there. While the matches disappear one by one, in any order, all searches together take linear time. A cursor never
// changes an answer. Each predicate needs its own instance.
class ScanCursors {
 public:
  // Returns whether an element of `objects` matches, and adds the number of those that it has skipped to `work_count`.
  template <typename Objects, typename Predicate>
  bool has_match(TaskIndex task, const Objects& objects, uint64_t& work_count, Predicate is_match) const {
    constexpr size_t kMaxPlainCount = 64;  // Shorter lists are not worth an entry.
    const size_t count = objects.size();
    if (count <= kMaxPlainCount) return std::ranges::any_of(objects, is_match);
    size_t& cursor = cursors_[task];
    for (size_t step = 0; step < count; ++step, ++work_count) {
      if (is_match(objects[cursor])) return true;
      cursor = (cursor + 1) % count;
    }
    return false;
  }

 private:
  mutable absl::flat_hash_map<TaskIndex, size_t> cursors_;
};

}  // namespace handoff
