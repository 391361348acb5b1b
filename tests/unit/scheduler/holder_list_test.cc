#include "scheduler/core/holder_list.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "scheduler/core/job.h"

namespace handoff {
namespace {

TEST(HolderListTest, EqualsVectorUnderRandomChanges) {
  std::mt19937 random(1);
  HolderList list;
  std::vector<WorkerIndex> expected;
  for (const size_t target_size : {2, 0, 3, 1, 5, 0, 1, 300, 17, 64, 0}) {
    while (expected.size() != target_size) {
      if (expected.size() < target_size) {
        list.push_back(expected.emplace_back(random()));
      } else {
        const auto index = static_cast<ptrdiff_t>(random() % expected.size());
        list.erase(list.begin() + index);
        expected.erase(expected.begin() + index);
      }
      HolderList copy = list;
      const HolderList moved = std::move(copy);
      ASSERT_EQ(std::vector(list.begin(), list.end()), expected);
      ASSERT_EQ(std::vector(moved.begin(), moved.end()), expected);
    }
  }
}

TEST(HolderListTest, LeavesOnlyZeroBytesInObjectWithoutHolders) {
  for (const WorkerIndex holder_count : {1, 2, 9}) {
    Object object;
    for (WorkerIndex worker = 1; worker <= holder_count; ++worker) object.holders.push_back(worker);
    while (!object.holders.empty()) object.holders.erase(object.holders.begin());
    EXPECT_THAT(std::as_bytes(std::span(&object, 1)), testing::Each(std::byte{0}));
  }
}

}  // namespace
}  // namespace handoff
