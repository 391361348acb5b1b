// Reruns of the outputs of silent workers.
#include "scheduler_fixture.h"

namespace handoff {
namespace {

// Workers 2 and 3 each hold one output of `make`. Worker 2 is silent, so `make` reruns on worker 1. The lease is 10 s.
class SpeculationTest : public SchedulerTest {
 protected:
  static constexpr AttemptId kRerun = {1, 0, 2};

  void SetUp() override {
    options_.replication = ReplicationPolicy::kNone;
    restart_scheduler();
    responsive_worker_ids_ = {2};
    connect_worker(2);
    const auto job = compile_json_lines(R"({"name":"make","command":"true","outputs":["x","y"],"retries":0}
{"name":"read","command":"true","inputs":["make/x","make/y"],"cpus":8})");
    submit_job(job.value().graph);
    advance_time(20 * kSecond);
    send_attempt_succeeded(2, {1, 0, 1}, {0, 0});
    connect_worker(3, 1, {make_replica(1)});
    send_replica_lost(2, {1, 1, 1});
    connect_worker(1);
    responsive_worker_ids_ = {1, 3};
    advance_time(3 * kSecond);
    responsive_worker_ids_ = {1};
    advance_time(4 * kSecond);
    ASSERT_EQ(query_status(1).job_status().task_counts().finished(), 1);
    advance_time(500 * kMillisecond);
    ASSERT_EQ(assigned_attempts_[1].size(), 1);
    responsive_worker_ids_ = {1, 3};
  }

  static pb::InventoryEntry make_replica(ObjectIndex object) {
    pb::InventoryEntry replica;
    to_proto(ObjectId{1, object, 1}, replica.mutable_id());
    return replica;
  }

  int64_t count_kills_during(TimeUs duration_us) {
    return std::ranges::count_if(advance_time(duration_us), &pb::SchedulerMessage::has_kill_attempt);
  }
};

TEST_F(SpeculationTest, ReturnOfTheHolderCancelsTheRerun) {
  EXPECT_EQ(count_kills_during(kSecond), 0);
  responsive_worker_ids_.insert(2);
  EXPECT_EQ(count_kills_during(kSecond), 1);
}

// Two of three workers are silent at once, which postpones the verdict on worker 3.
TEST_F(SpeculationTest, RerunIsNotCancelledForACopyOnAnotherSilentHolder) {
  responsive_worker_ids_ = {1};
  advance_time(3 * kSecond);
  responsive_worker_ids_.insert(2);
  EXPECT_EQ(count_kills_during(kSecond), 0);
  responsive_worker_ids_.insert(3);
  EXPECT_EQ(count_kills_during(kSecond), 1);
}

TEST_F(SpeculationTest, OtherBytesAreNotDiscardedForACopyOnAnotherSilentHolder) {
  responsive_worker_ids_ = {1};
  advance_time(3 * kSecond);
  responsive_worker_ids_.insert(2);
  advance_time(kSecond);
  send_attempt_succeeded(1, kRerun, {1, 1});
  advance_time(20 * kSecond);
  EXPECT_EQ(query_status(1).job_status().rerun_count(), 1);
}

TEST_F(SpeculationTest, OtherBytesCommitOnlyOnceTheHolderIsLost) {
  send_attempt_succeeded(1, kRerun, {1, 1});
  advance_time(4 * kSecond);
  EXPECT_EQ(query_status(1).job_status().rerun_count(), 0);
  advance_time(kSecond);
  EXPECT_EQ(query_status(1).job_status().rerun_count(), 1);
}

TEST_F(SpeculationTest, FailureUsesNoRetryIfTheHolderReturns) {
  send_attempt_finished(1, kRerun, pb::OUTCOME_FAILED);
  advance_time(kSecond);
  responsive_worker_ids_.insert(2);
  advance_time(kSecond);
  EXPECT_EQ(query_status(1).job_status().task_counts().finished(), 1);
}

TEST_F(SpeculationTest, CancelledRerunStaysCancelledUntilItsHoldersReportAfterARestart) {
  responsive_worker_ids_.insert(2);
  ASSERT_EQ(count_kills_during(kSecond), 1);
  restart_scheduler();
  connect_worker(1);
  advance_time(5 * kSecond);
  EXPECT_EQ(assigned_attempts_[1].size(), 1);
  advance_time(20 * kSecond);  // The holders are lost.
  EXPECT_EQ(assigned_attempts_[1].size(), 2);
}

TEST_F(SpeculationTest, OpenRerunDoesNotStartBeforeItsHoldersHaveReportedAfterARestart) {
  restart_scheduler();
  connect_worker(1);  // It never received the rerun.
  advance_time(5 * kSecond);
  connect_worker(2, 1, {make_replica(0)});
  connect_worker(3, 1, {make_replica(1)});
  advance_time(kSecond);
  EXPECT_EQ(assigned_attempts_[1].size(), 1);
  EXPECT_EQ(query_status(1).job_status().task_counts().finished(), 1);
}

}  // namespace
}  // namespace handoff
