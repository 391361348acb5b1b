#include "worker_fixture.h"

namespace handoff::worker {
namespace {

class MovingTimeLimitTest : public WorkerTest {
 protected:
  void SetUp() override {
    config_.time_limit_us = 100 * kSecond;
    config_.drain_timeout_us = 10 * kSecond;
    directory_.replicas = {make_replica(1)};
    start_session("live_jobs: 1 kept_replicas { job: 1 object: 1 attempt: 1 }");
  }

  // Returns the seconds until the line `expected` appears, or -1 after 1,000 s. The scheduler renews the lease.
  int count_seconds_until(const std::string& expected) {
    for (int seconds = 1; seconds <= 1000; ++seconds) {
      if (std::ranges::count(advance_time(kSecond), expected) > 0) return seconds;
      send_message(fmt::format("heartbeat_ack {{ sent_at_us: {} }}", now_us_));
    }
    return -1;
  }
};

TEST_F(MovingTimeLimitTest, LaterLimitPostponesTheDrainAndReachesTheScheduler) {
  post_event(TimeLimitChanged{300 * kSecond});
  const int seconds = count_seconds_until("heartbeat");
  EXPECT_EQ(last_frame_.messages(0).heartbeat().lifetime_us(), (295 - seconds) * kSecond);
  EXPECT_EQ(count_seconds_until("drain_request"), 290 - seconds);
  EXPECT_EQ(count_seconds_until("Exit 1"), 10);
}

TEST_F(MovingTimeLimitTest, EarlierLimitAdvancesTheDrain) {
  post_event(TimeLimitChanged{30 * kSecond});
  EXPECT_EQ(count_seconds_until("drain_request"), 20);
  EXPECT_EQ(count_seconds_until("Exit 1"), 10);
}

TEST_F(MovingTimeLimitTest, ExpiredLimitLeavesOneDrain) {
  post_event(TimeLimitChanged{1});
  advance_time(4 * kSecond);
  post_event(TimeLimitChanged{1});
  EXPECT_EQ(count_seconds_until("Exit 1"), 6);
}

TEST_F(MovingTimeLimitTest, NoticeDrainsForTheWholeRemainingTime) {
  EXPECT_EQ(post_event(TimeLimitChanged{60 * kSecond, /*starts_drain=*/true}), Lines{"drain_request"});
  EXPECT_EQ(last_frame_.messages(0).drain_request().kill_after_ms(), 30'000);
  EXPECT_EQ(count_seconds_until("Exit 1"), 60);
}

TEST_F(MovingTimeLimitTest, SignalShortensALongDrainAndNoLineExtendsIt) {
  post_event(TimeLimitChanged{60 * kSecond, /*starts_drain=*/true});
  post_event(DrainRequested{});
  post_event(TimeLimitChanged{60 * kSecond});
  EXPECT_EQ(count_seconds_until("Exit 1"), 10);
}

TEST_F(MovingTimeLimitTest, LaterLimitExtendsARunningDrain) {
  EXPECT_EQ(count_seconds_until("drain_request"), 90);
  post_event(TimeLimitChanged{50 * kSecond});
  EXPECT_EQ(count_seconds_until("Exit 1"), 50);
}

TEST_F(MovingTimeLimitTest, StopCountsNeitherBeforeNorDuringTheDrain) {
  const auto stop_process = [this] {
    now_us_ += 500 * kSecond;
    EXPECT_THAT(post_event(ProcessResumed{500 * kSecond}), testing::Not(testing::Contains("Exit 1")));
  };
  stop_process();
  EXPECT_THAT(advance_time(95 * kSecond), testing::Not(testing::Contains("Exit 1")));
  stop_process();
  EXPECT_EQ(count_seconds_until("Exit 1"), 5);
}

}  // namespace
}  // namespace handoff::worker
