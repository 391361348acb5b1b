#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

#include "base/preload.h"

namespace handoff {

// An array of signed values that returns the largest prefix sum of any prefix. An update takes constant time. A query
// takes logarithmic time for itself and for each block that was updated since the last one.
class PrefixPeakTree {
 public:
  PrefixPeakTree() : PrefixPeakTree(0) {}
  explicit PrefixPeakTree(size_t size)
      : block_count_(std::bit_ceil(size / kBlockSize + 1)),
        values_((size / kBlockSize + 1) * kBlockSize),
        nodes_(2 * block_count_),
        is_dirty_(block_count_) {}

  void add_value(size_t index, int64_t amount) {
    values_[index] += amount;
    max_peak_growth_ = std::min(max_peak_growth_ + std::max<int64_t>(amount, 0), kMaxPeakGrowth);
    if (is_dirty_[index / kBlockSize]) return;
    is_dirty_[index / kBlockSize] = true;
    dirty_blocks_.push_back(index / kBlockSize);
  }

  void preload_index(size_t index) const { preload_value(values_[index]); }

  // Returns the largest sum of the first n values for n from 0 to `end`. Requires end <= size.
  int64_t get_peak(size_t end) { return summarize_prefix(end).peak; }
  // Whether no prefix sum exceeds `limit`, as far as that is known in constant time. It may be false although none
  // does.
  bool is_known_within(int64_t limit) const {
    return max_peak_growth_ < kMaxPeakGrowth && nodes_[1].peak + max_peak_growth_ <= limit;
  }
  // Returns the sum of the first `end` values.
  int64_t get_sum(size_t end) { return summarize_prefix(end).sum; }

 private:
  static constexpr size_t kBlockSize = 16;
  static constexpr int64_t kMaxPeakGrowth = int64_t{1} << 61;

  struct Summary {
    int64_t sum = 0;
    int64_t peak = 0;
  };

  static Summary join_summaries(const Summary& left, const Summary& right) {
    return {left.sum + right.sum, std::max(left.peak, left.sum + right.peak)};
  }

  Summary summarize_values(size_t begin, size_t end) const {
    Summary summary;
    for (size_t index = begin; index < end; ++index)
      summary.peak = std::max(summary.peak, summary.sum += values_[index]);
    return summary;
  }

  Summary summarize_prefix(size_t end) {
    refresh_nodes();
    Summary summary = summarize_values(end - end % kBlockSize, end);
    for (size_t node = block_count_ + end / kBlockSize; node > 1; node /= 2) {
      if (node % 2 == 1) summary = join_summaries(nodes_[node - 1], summary);
    }
    return summary;
  }

  void refresh_nodes() {
    for (const size_t block : dirty_blocks_) {
      is_dirty_[block] = false;
      size_t node = block_count_ + block;
      nodes_[node] = summarize_values(block * kBlockSize, (block + 1) * kBlockSize);
      while ((node /= 2) > 0) nodes_[node] = join_summaries(nodes_[2 * node], nodes_[2 * node + 1]);
    }
    dirty_blocks_.clear();
    max_peak_growth_ = 0;
  }

  size_t block_count_;
  std::vector<int64_t> values_;
  std::vector<Summary> nodes_;  // A complete binary tree over the blocks, with its root at index 1.
  std::vector<bool> is_dirty_;
  std::vector<size_t> dirty_blocks_;
  int64_t max_peak_growth_ = 0;  // The sum of the positive updates that `nodes_` lacks, up to kMaxPeakGrowth.
};

}  // namespace handoff
