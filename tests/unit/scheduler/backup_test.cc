// Stragglers and their backup attempts.
#include "scheduler/core/backups.h"
#include "scheduler_fixture.h"

namespace handoff {
namespace {

pb::WorkerMessage make_start_message(const AttemptId& id) {
  pb::WorkerMessage message;
  to_proto(id, message.mutable_attempt_started()->mutable_id());
  return message;
}

// Worker 1, which has the index 0, runs the first attempt of the only task.
class BackupTest : public ManualPolicyTest {
 protected:
  static constexpr Key kTask = Key{1} << 32;

  void start_task(const std::string& keys) {
    responsive_worker_ids_ = {1, 2, 3};
    for (const uint64_t worker_id : responsive_worker_ids_) connect_worker(worker_id);
    submit_job(compile_json_lines(R"({"name":"t","command":"true","retries":0,)" + keys + "}").value().graph);
    ASSERT_EQ(commands_->assign_task(kTask, 0), Refusal::kNone);
    EXPECT_EQ(commands_->assign_backup(kTask, 1), Refusal::kInvalid);
    send_message(1, make_start_message({1, 0, 1}));
  }

  void start_two_attempts() {
    start_task(R"("speculate":true)");
    ASSERT_EQ(commands_->assign_backup(kTask, 1), Refusal::kNone);
    send_message(2, make_start_message({1, 0, 2}));
    take_messages();
  }

  std::string get_job_state() {
    advance_time(100 * kMillisecond);
    return query_status(1).job_status().state();
  }
};

TEST_F(BackupTest, RefusesTaskWithoutSpeculate) {
  start_task(R"("speculate":false)");
  EXPECT_EQ(commands_->assign_backup(kTask, 1), Refusal::kInvalid);
}

TEST_F(BackupTest, CountsTowardsMaxConcurrent) {
  start_task(R"("speculate":true,"array":"a","max_concurrent":1)");
  EXPECT_EQ(commands_->assign_backup(kTask, 1), Refusal::kThrottled);
}

TEST_F(BackupTest, RefusesThirdAttemptAndSharedWorker) {
  start_task(R"("speculate":true)");
  EXPECT_EQ(commands_->assign_backup(kTask, 0), Refusal::kInvalid);
  EXPECT_EQ(commands_->assign_backup(kTask, 1), Refusal::kNone);
  EXPECT_EQ(commands_->assign_backup(kTask, 2), Refusal::kInvalid);
}

TEST_F(BackupTest, FirstSuccessDropsTheOtherAttempt) {
  start_two_attempts();
  send_attempt_succeeded(2, {1, 0, 2}, {});
  send_attempt_succeeded(1, {1, 0, 1}, {});
  const TaskRow& row = commands_->get_view().find_job(1)->get_row(0);
  EXPECT_EQ(std::tuple(row.committed_attempt, row.worker, row.rerun_count), std::tuple(2, 1, 0));
  const pb::AttemptAck ack = take_messages().at(0).attempt_ack();
  EXPECT_EQ(std::pair(ack.id().attempt(), ack.is_committed()), std::pair(1U, false));
}

TEST_F(BackupTest, FailureOfTheFirstAttemptUsesNoRetry) {
  start_two_attempts();
  send_attempt_finished(1, {1, 0, 1}, pb::OUTCOME_TIMEOUT);
  EXPECT_EQ(get_job_state(), "running");
  send_attempt_succeeded(2, {1, 0, 2}, {});
  EXPECT_EQ(get_job_state(), "finished");
}

TEST_F(BackupTest, FailureOfTheLastAttemptCounts) {
  start_two_attempts();
  send_attempt_finished(2, {1, 0, 2}, pb::OUTCOME_FAILED);
  EXPECT_EQ(get_job_state(), "running");
  send_attempt_finished(1, {1, 0, 1}, pb::OUTCOME_FAILED);
  EXPECT_EQ(get_job_state(), "failed");
}

TEST_F(BackupTest, BackupOutlastsTheWorkerOfTheFirstAttempt) {
  start_two_attempts();
  responsive_worker_ids_.erase(1);
  advance_time(2 * options_.lease_us);
  const TaskRow& row = commands_->get_view().find_job(1)->get_row(0);
  EXPECT_EQ(std::tuple(row.get_attempt(), row.worker, row.loss_count), std::tuple(2, 1, 0));
  EXPECT_EQ(commands_->assign_backup(kTask, 2), Refusal::kNone);
}

TEST_F(BackupTest, TaskThatAlwaysFailsGetsFewBackupsAlsoAcrossRestart) {
  start_task(R"("speculate":true)");
  for (uint32_t attempt = 1; attempt <= kMaxBackupCount; ++attempt) {
    const WorkerIndex worker = attempt % 2;
    ASSERT_EQ(commands_->assign_backup(kTask, worker), Refusal::kNone);
    send_message(1 + worker, make_start_message({1, 0, attempt + 1}));
    send_attempt_finished(2 - worker, {1, 0, attempt}, pb::OUTCOME_FAILED);
  }
  EXPECT_FALSE(commands_->can_have_backup(kTask));
  take_messages();
  restart_scheduler();
  EXPECT_EQ(commands_->get_view().find_job(1)->get_row(0).backup_count, kMaxBackupCount);
}

TEST_F(BackupTest, ChangedInputEndsBothAttempts) {
  constexpr Key kReader = kTask + 1;
  responsive_worker_ids_ = {1, 2, 3};
  for (const uint64_t worker_id : responsive_worker_ids_) connect_worker(worker_id);
  submit_job(compile_json_lines(R"({"name":"make","command":"true","outputs":["x","y"]}
{"name":"read","command":"true","inputs":["make/x"],"speculate":true}
{"name":"other","command":"true","inputs":["make/y"]})")
                 .value()
                 .graph);
  ASSERT_EQ(commands_->assign_task(kTask, 0), Refusal::kNone);
  send_attempt_succeeded(1, {1, 0, 1}, {0, 0});
  pb::InventoryEntry replica;
  to_proto(ObjectId{1, 0, 1}, replica.mutable_id());
  connect_worker(4, 1, {replica});
  ASSERT_EQ(commands_->assign_task(kReader, 0), Refusal::kNone);
  send_message(1, make_start_message({1, 1, 1}));
  ASSERT_EQ(commands_->assign_backup(kReader, 3), Refusal::kNone);

  send_replica_lost(1, {1, 1, 1});
  take_messages();
  ASSERT_EQ(commands_->assign_task(kTask, 1), Refusal::kNone);
  send_attempt_succeeded(2, {1, 0, 2}, {5, 5});
  send_attempt_succeeded(4, {1, 1, 2}, {});
  send_attempt_succeeded(1, {1, 1, 1}, {});
  const TaskRow& row = commands_->get_view().find_job(1)->get_row(1);
  EXPECT_EQ(std::pair(row.state, row.committed_attempt), std::pair(TaskState::kPending, 0U));
}

// Two workers run two tasks. That on worker 2 ends after 10 s, and that on worker 1 goes on.
class StragglerStatusTest : public SchedulerTest {
 protected:
  void run_tasks(const std::string& job_line, const std::string& second_array = "a") {
    responsive_worker_ids_ = {1, 2};
    for (const uint64_t worker_id : responsive_worker_ids_) connect_worker(worker_id);
    submit_job(compile_json_lines(job_line + R"(
{"name":"t0","command":"true","array":"a"}
{"name":"t1","command":"true","array":")" +
                                  second_array + "\"}")
                   .value()
                   .graph);
    while (assigned_attempts_[1].empty() || assigned_attempts_[2].empty()) advance_time(100 * kMillisecond);
    send_message(1, make_start_message(from_proto(assigned_attempts_[1][0])));
    advance_time(10 * kSecond);
    send_attempt_finished(2, from_proto(assigned_attempts_[2][0]), pb::OUTCOME_SUCCEEDED, 10 * kSecond);
    advance_time(9 * kSecond);
    EXPECT_EQ(query_status(1).job_status().straggler_count(), 0);
    advance_time(50 * kSecond);
  }
};

TEST_F(StragglerStatusTest, NamesStragglerWithoutSpeculate) {
  run_tasks(R"({"speculate":false})");
  const pb::JobStatus status = query_status(1).job_status();
  ASSERT_EQ(status.stragglers_size(), 1);
  EXPECT_EQ(status.stragglers(0).worker(), "1");
  EXPECT_NEAR(status.stragglers(0).run_seconds(), 69, 0.1);
  EXPECT_NEAR(status.stragglers(0).expected_seconds(), 10, 1);
  EXPECT_EQ(status.attempt_count(), 2);
}

TEST_F(StragglerStatusTest, BackupStartsOnTheIdleWorker) {
  run_tasks(R"({"speculate":true})");
  const pb::JobStatus status = query_status(1).job_status();
  ASSERT_EQ(status.stragglers_size(), 1);
  EXPECT_EQ(status.stragglers(0).backup_worker(), "2");
  EXPECT_EQ(status.backup_count(), 1);
}

TEST_F(StragglerStatusTest, OnlyTaskOfStepGetsBackup) {
  run_tasks(R"({"speculate":true})", "b");
  EXPECT_EQ(query_status(1).job_status().backup_count(), 1);
}

}  // namespace
}  // namespace handoff
