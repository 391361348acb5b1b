#pragma once

#include <cstdint>
#include <numeric>
#include <vector>

namespace handoff::policy {

// An array of signed values that returns the sum of any prefix. Updates and queries take logarithmic time. The tree is
// wide, so that only its lowest two levels miss the cache in an array of millions.
class PrefixSumTree {
 public:
  explicit PrefixSumTree(size_t size) {
    for (; size > 0; size /= kChildCount) levels_.emplace_back(size + 1);
  }

  // Requires index < size.
  void add_value(size_t index, int64_t amount) {
    for (std::vector<int64_t>& level : levels_) {
      level[index] += amount;
      index /= kChildCount;
    }
  }

  // Returns the sum of the first `end` values. Requires end <= size.
  int64_t get_sum(size_t end) const {
    int64_t sum = 0;
    for (const std::vector<int64_t>& level : levels_) {
      sum = std::accumulate(level.data() + end - end % kChildCount, level.data() + end, sum);
      end /= kChildCount;
    }
    return sum;
  }

 private:
  static constexpr size_t kChildCount = 16;

  // The first level has the values, and each further one the sums of kChildCount entries of the previous one.
  std::vector<std::vector<int64_t>> levels_;
};

}  // namespace handoff::policy
