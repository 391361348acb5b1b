// Lists of indexes in compressed sparse row format.
#pragma once

#include <cstdint>
#include <numeric>
#include <ranges>
#include <span>
#include <utility>
#include <vector>

namespace handoff {

inline constexpr uint32_t kNoIndex = UINT32_MAX;

struct IndexLists {
  std::vector<uint32_t> offsets = {0};  // Into values, with a final entry.
  std::vector<uint32_t> values;

  uint32_t size() const { return offsets.size() - 1; }
  std::span<const uint32_t> operator[](uint32_t list) const {
    return {values.data() + offsets[list], values.data() + offsets[list + 1]};
  }

  // Makes the values that were appended since the last call a new list.
  void finish_list() { offsets.push_back(values.size()); }

  // Returns, for each value below `value_count`, the lists that contain it, in the order of `list_order`.
  template <typename Range>
  IndexLists transpose(uint32_t value_count, const Range& list_order) const {
    IndexLists result{std::vector<uint32_t>(value_count + 2), std::vector<uint32_t>(values.size())};
    for (uint32_t value : values) ++result.offsets[value + 2];
    std::partial_sum(result.offsets.begin(), result.offsets.end(), result.offsets.begin());
    for (uint32_t list : list_order) {
      for (uint32_t value : (*this)[list]) result.values[result.offsets[value + 1]++] = list;
    }
    result.offsets.pop_back();
    return result;
  }
  IndexLists transpose(uint32_t value_count) const { return transpose(value_count, std::views::iota(0u, size())); }
};

// Returns, for each key below `key_count`, the ascending indexes at which `keys` has it.
inline IndexLists group_by_key(std::span<const uint32_t> keys, uint32_t key_count) {
  IndexLists lists{std::vector<uint32_t>(keys.size() + 1), {keys.begin(), keys.end()}};
  std::iota(lists.offsets.begin(), lists.offsets.end(), 0);
  return lists.transpose(key_count);
}

// Replaces `labels`, which are below `label_count`, with dense labels in order of first appearance. Returns their
// count.
inline uint32_t compact_labels(std::span<uint32_t> labels, uint32_t label_count) {
  std::vector<uint32_t> dense_labels(label_count, kNoIndex);
  uint32_t dense_count = 0;
  for (uint32_t& label : labels) {
    if (dense_labels[label] == kNoIndex) dense_labels[label] = dense_count++;
    label = dense_labels[label];
  }
  return dense_count;
}

}  // namespace handoff
