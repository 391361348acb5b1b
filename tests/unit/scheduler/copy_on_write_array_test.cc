#include "scheduler/core/copy_on_write_array.h"

#include <gtest/gtest.h>

#include <random>

namespace handoff {
namespace {

TEST(CopyOnWriteArrayTest, BehavesLikeVectorUnderRandomWritesAndCopies) {
  constexpr size_t kSize = 1000;
  std::mt19937 random(1);
  std::vector arrays(3, CopyOnWriteArray<int>(kSize));
  std::vector expected(3, std::vector<int>(kSize));
  for (int step = 1; step <= 2000; ++step) {
    const size_t target = random() % arrays.size();
    if (random() % 10 == 0) {
      const size_t source = random() % arrays.size();
      arrays[target] = arrays[source];
      expected[target] = expected[source];
    } else {
      const size_t index = random() % kSize;
      arrays[target].get_mutable(index) = expected[target][index] = step;
    }
    for (size_t array = 0; array < arrays.size(); ++array) {
      for (size_t index = 0; index < kSize; ++index) ASSERT_EQ(arrays[array][index], expected[array][index]) << step;
    }
  }
}

}  // namespace
}  // namespace handoff
