#include "base/signal_filter.h"

#include <gtest/gtest.h>

namespace handoff {
namespace {

TEST(SignalFilterTest, IgnoresDuplicatesForOneSecond) {
  SignalFilter filter;
  EXPECT_TRUE(filter.accept_signal(0, SIGTERM, SI_USER));
  EXPECT_FALSE(filter.accept_signal(kSecond - 1, SIGTERM, SI_USER));
  EXPECT_FALSE(filter.accept_signal(kSecond, SIGHUP, SI_USER));
  EXPECT_TRUE(filter.accept_signal(kSecond, SIGTERM, SI_USER));
}

TEST(SignalFilterTest, AcceptsASecondKeystrokeAtOnce) {
  SignalFilter filter;
  EXPECT_TRUE(filter.accept_signal(0, SIGINT, SI_KERNEL));
  EXPECT_FALSE(filter.accept_signal(1, SIGINT, SI_USER));
  EXPECT_TRUE(filter.accept_signal(2, SIGINT, SI_KERNEL));
}

}  // namespace
}  // namespace handoff
