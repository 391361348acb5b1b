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

// `large` would use the headroom of workers 1 and 2, so it waits for worker 3, which is emptier and busy.
TEST_F(SchedulerTest, TaskIsNotPassedBetweenWorkersThatLackTheSameSpace) {
  constexpr uint64_t kPaddingBytes = 400'000'000;
  responsive_worker_ids_ = {1, 2, 3};
  connect_worker(1);
  const auto job = compile_json_lines(R"({"name":"make","command":"true","outputs":["x","a","b"],"disk":400000000}
{"name":"large","command":"true","inputs":["make/x"],"outputs":["x"],"disk":600000000}
{"name":"long","command":"true","cpus":2,"outputs":["x"],"disk":1}
{"name":"read","command":"true","inputs":["long/x","make/a","make/b"],"cpus":8})");
  submit_job(job.value().graph);
  advance_time(kSecond);
  connect_worker(3, 2);
  advance_time(kSecond);
  pb::WorkerMessage started;
  *started.mutable_attempt_started()->mutable_id() = assigned_attempts_[3].at(0);
  send_message(3, started);
  send_attempt_succeeded(1, {1, 0, 1}, {0, kPaddingBytes, kPaddingBytes});
  std::vector<pb::InventoryEntry> replicas(2);
  for (const ObjectIndex object : {0, 1}) to_proto(ObjectId{1, object, 1}, replicas[object].mutable_id());
  replicas[1].mutable_content()->set_size_bytes(kPaddingBytes);
  connect_worker(2, 1, replicas);
  send_replica_lost(1, {1, 1, 1});
  advance_time(60 * kSecond);
  EXPECT_LT(scheduler_->get_metrics().moved_task_count, 10);
}

}  // namespace
}  // namespace handoff
