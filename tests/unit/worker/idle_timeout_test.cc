#include "worker_fixture.h"

namespace handoff::worker {
namespace {

using testing::Contains;
using testing::Not;
using testing::StartsWith;

class IdleTimeoutTest : public WorkerTest {
 protected:
  static constexpr TimeUs kWaitUs = kLeaseUs + 30 * kSecond;  // The lease, the idle timeout and the drain timeout.

  void start_session_with_replica() {
    config_.idle_timeout_us = 20 * kSecond;
    config_.drain_timeout_us = 10 * kSecond;
    directory_.replicas = {make_replica(1)};
    start_session("live_jobs: 1 kept_replicas { job: 1 object: 1 attempt: 1 }");
  }
};

TEST_F(IdleTimeoutTest, WorkerWithoutASchedulerExitsAndKeepsItsReplicas) {
  start_session_with_replica();
  EXPECT_THAT(advance_time(kWaitUs - 1), Not(Contains(StartsWith("Exit"))));
  EXPECT_EQ(worker_->get_next_deadline(), now_us_ + 1);
  EXPECT_EQ(advance_time(1), Lines{"Exit 1"});
}

TEST_F(IdleTimeoutTest, WorkerStaysWhileTheSchedulerRenewsItsLease) {
  start_session_with_replica();
  for (TimeUs elapsed_us = 0; elapsed_us < 2 * kWaitUs; elapsed_us += kSecond) {
    EXPECT_THAT(advance_time(kSecond), Not(Contains(StartsWith("Exit"))));
    send_message(fmt::format("heartbeat_ack {{ sent_at_us: {} }}", now_us_));
  }
}

TEST_F(IdleTimeoutTest, WorkerWithATimeLimitWaitsForTheScheduler) {
  config_.time_limit_us = 100 * kWaitUs;
  start_session_with_replica();
  EXPECT_THAT(advance_time(2 * kWaitUs), Not(Contains(StartsWith("Exit"))));
}

TEST_F(IdleTimeoutTest, WorkerOfAnUnlimitedAllocationReportsNoLifetime) {
  config_.time_limit_us = kSecond * 86400 * 3650;
  start_worker();
  ASSERT_TRUE(last_frame_.messages(0).has_hello());
  EXPECT_EQ(last_frame_.messages(0).hello().lifetime_us(), 0);
}

TEST_F(IdleTimeoutTest, WorkerOfALimitedAllocationReportsItsLifetime) {
  config_.time_limit_us = kSecond * 86400 * 365;
  start_worker();
  EXPECT_GT(last_frame_.messages(0).hello().lifetime_us(), kSecond * 86400 * 364);
}

}  // namespace
}  // namespace handoff::worker
