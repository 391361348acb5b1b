#include "scheduler_fixture.h"

namespace handoff {
namespace {

// Four attempts start with guessed reservations of at most 1/8 of the disk, and the first commits after writing 1/5.
class GuessedReservationTest : public SchedulerTest {
 protected:
  void SetUp() override {
    SchedulerTest::SetUp();
    connect_worker(1, 4);
    submit_job(compile_plain_array("1-10", {"true"})->graph);
    advance_time(kSecond);
    ASSERT_EQ(assigned_attempts_[1].size(), 4);
    finish_attempt(0, pb::OUTCOME_SUCCEEDED);
  }

  void finish_attempt(size_t index, pb::Outcome outcome) {
    pb::WorkerMessage message;
    *message.mutable_attempt_finished()->mutable_id() = assigned_attempts_[1].at(index);
    message.mutable_attempt_finished()->mutable_exit()->set_outcome(outcome);
    message.mutable_attempt_finished()->set_peak_disk_bytes(kDiskLimitBytes / 5);
    send_message(1, message);
    advance_time(Scheduler::kTickIntervalUs);
  }
};

TEST_F(GuessedReservationTest, NextAttemptWaitsForTheSpaceThatRunningOnesWillWrite) {
  EXPECT_EQ(assigned_attempts_[1].size(), 4);
  for (const size_t index : {1, 2, 3}) finish_attempt(index, pb::OUTCOME_SUCCEEDED);
  EXPECT_GT(assigned_attempts_[1].size(), 4);
}

TEST_F(GuessedReservationTest, KillBelowTheRaisedReservationDoesNotSuspendTheWorker) {
  for (const size_t index : {1, 2, 3}) finish_attempt(index, pb::OUTCOME_DISK_FULL);
  EXPECT_GT(assigned_attempts_[1].size(), 4);
}

}  // namespace
}  // namespace handoff
