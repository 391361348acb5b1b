#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "scheduler/core/prefix_peak_tree.h"
#include "scheduler/policy/prefix_sum_tree.h"

namespace handoff {
namespace {

TEST(PrefixSumTreeTest, ReturnsTheSumOfEachPrefix) {
  std::mt19937 random(1);
  for (const size_t size : {0, 1, 15, 16, 17, 255, 256, 257, 4096, 5000}) {
    policy::PrefixSumTree tree(size);
    std::vector<int64_t> values(size);
    for (size_t step = 0; step < 2 * size; ++step) {
      const size_t index = random() % size;
      const int64_t amount = static_cast<int64_t>(random() % 2001) - 1000;
      values[index] += amount;
      tree.add_value(index, amount);
    }
    for (size_t end = 0; end <= size; ++end)
      ASSERT_EQ(tree.get_sum(end), std::reduce(values.data(), values.data() + end))
          << "size=" << size << " end=" << end;
  }
}

TEST(PrefixPeakTreeTest, KnowsALimitOnlyIfThePeakIsWithinIt) {
  std::mt19937 random(1);
  for (const size_t size : {1, 16, 1000}) {
    PrefixPeakTree tree(size);
    for (int round = 0; round < 200; ++round) {
      for (int step = 0; step < 5; ++step)
        tree.add_value(random() % size, static_cast<int64_t>(random() % 2001) - 1000);
      const PrefixPeakTree unrefreshed_tree = tree;
      const int64_t peak = tree.get_peak(size);
      ASSERT_FALSE(unrefreshed_tree.is_known_within(peak - 1));
      ASSERT_TRUE(unrefreshed_tree.is_known_within(peak + 5 * 1000));
      ASSERT_TRUE(tree.is_known_within(peak));
    }
  }
}

}  // namespace
}  // namespace handoff
