// The tests of descriptor shortages rely on cmake/vptr_check.cc.
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <memory>

namespace handoff {
namespace {

struct Shape {
  virtual ~Shape() = default;
  virtual int count_corners() const = 0;
};

struct Square : Shape {
  int count_corners() const override { return 4; }
};

TEST(DescriptorShortageTest, SanitizerAcceptsTheFirstVirtualCallOfAType) {
  rlimit limit;
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit exhausted_limit{1, limit.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &exhausted_limit), 0);
  const std::unique_ptr<Shape> shape = std::make_unique<Square>();
  const int corner_count = shape->count_corners();
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_EQ(corner_count, 4);
}

}  // namespace
}  // namespace handoff
