// Counts the work of turns and events, which stands for their duration.
#include <fmt/format.h>

#include "scheduler_fixture.h"

namespace handoff {
namespace {

constexpr uint64_t kWorkerCount = 60;
constexpr int kOutputCount = 2000;
constexpr uint64_t kReplicaCount = kWorkerCount * kOutputCount;
// The budgets of all phases that these jobs reach, and the step that exceeds each.
const uint64_t kMaxTurnWorkCount = 12 * SchedulerOptions().work_budget;

std::string format_output_names() {
  std::vector<std::string> names;
  for (int index = 0; index < kOutputCount; ++index) names.push_back(fmt::format(R"("o{}")", index));
  return fmt::format("{}", fmt::join(names, ","));
}

class WorkBudgetTest : public SchedulerTest {
 protected:
  void SetUp() override {
    SchedulerTest::SetUp();
    for (uint64_t worker_id = 1; worker_id <= kWorkerCount; ++worker_id) {
      connect_worker(worker_id);
      responsive_worker_ids_.insert(worker_id);
    }
  }

  // Commits one producer per worker. The outputs stay stored until their consumers run.
  void store_outputs(uint32_t consumer_cpus) {
    std::string job_text;
    for (uint64_t index = 0; index < kWorkerCount; ++index) {
      job_text += fmt::format(R"({{"name":"make{0}","command":"true","outputs":[{1}]}})"
                              "\n"
                              R"({{"name":"read{0}","command":"true","cpus":{2},"inputs":["make{0}/*"]}})"
                              "\n",
                              index, format_output_names(), consumer_cpus);
    }
    submit_job(compile_json_lines(job_text, {}).value().graph);
    advance_time(kSecond);
    ASSERT_EQ(assigned_attempts_.size(), kWorkerCount);
    commit_attempts(kOutputCount);
  }

  void commit_attempts(int output_count) {
    for (const auto& [worker_id, attempts] : std::exchange(assigned_attempts_, {})) {
      for (const pb::AttemptId& id : attempts) {
        pb::WorkerMessage message;
        pb::AttemptFinished& report = *message.mutable_attempt_finished();
        *report.mutable_id() = id;
        report.mutable_exit()->set_outcome(pb::OUTCOME_SUCCEEDED);
        report.set_run_time_us(10 * kSecond);
        for (int index = 0; index < output_count; ++index) report.add_outputs()->set_size_bytes(1);
        send_message(worker_id, message);
      }
    }
  }

  uint64_t get_work_count() const { return scheduler_->get_metrics().get_work_count(); }

  uint64_t count_replicas() const {
    pb::ClientRequest request;
    request.mutable_workers();
    const pb::ClientReply reply = scheduler_->answer_query(request);
    uint64_t replica_count = 0;
    for (const pb::WorkerStatus& worker : reply.workers()) replica_count += worker.replica_count();
    return replica_count;
  }

  // Runs one turn per tick, and returns the work of the largest.
  uint64_t run_turns(int turn_count) {
    uint64_t max_work_count = 0;
    for (int turn = 0; turn < turn_count; ++turn) {
      const uint64_t start_count = get_work_count();
      advance_time(Scheduler::kTickIntervalUs);
      max_work_count = std::max(max_work_count, get_work_count() - start_count);
    }
    return max_work_count;
  }
};

TEST_F(WorkBudgetTest, AssignsTasksWithManyInputsOverSeveralTurns) {
  store_outputs(1);
  EXPECT_LT(run_turns(20), kMaxTurnWorkCount);
  EXPECT_EQ(assigned_attempts_.size(), kWorkerCount);
}

TEST_F(WorkBudgetTest, SpreadsMassLossOverSeveralTurns) {
  store_outputs(8);
  advance_time(kSecond);
  constexpr uint64_t kLostCount = kWorkerCount / 2;
  for (uint64_t worker_id = 1; worker_id <= kLostCount; ++worker_id) responsive_worker_ids_.erase(worker_id);
  advance_time(12 * kSecond - Scheduler::kTickIntervalUs);
  ASSERT_EQ(scheduler_->get_metrics().lost_worker_count, 0);
  EXPECT_LT(run_turns(20), kMaxTurnWorkCount);
  EXPECT_EQ(scheduler_->get_metrics().lost_worker_count, kLostCount);
  EXPECT_EQ(query_status(1).job_status().task_counts().finished(), kWorkerCount - kLostCount);
}

TEST_F(WorkBudgetTest, ReleasesHoldsOfLargeComponentOverSeveralTurns) {
  // The readers hold the outputs of `make`, which are hot. `unfit` keeps the job live. The fixture's workers never
  // finish a download, so the tasks fit only one.
  connect_worker(kWorkerCount + 1, 2);
  responsive_worker_ids_.insert(kWorkerCount + 1);
  constexpr uint32_t kReaderCount = 300;
  std::string job_text =
      fmt::format(R"({{"name":"make","command":"true","cpus":2,"outputs":[{}]}})", format_output_names());
  for (uint32_t index = 0; index < kReaderCount; ++index) {
    job_text += "\n" + fmt::format(R"({{"name":"read{}","command":"true","cpus":2,"inputs":["make/*"]}})", index);
  }
  job_text +=
      "\n"
      R"({"name":"unfit","command":"true","cpus":8})";
  submit_job(compile_json_lines(job_text, {}).value().graph);
  advance_time(kSecond);
  commit_attempts(kOutputCount);
  const auto count_finished_tasks = [&] { return query_status(1).job_status().task_counts().finished(); };
  for (int turn = 0; turn < 1000 && count_finished_tasks() <= kReaderCount; ++turn) {
    advance_time(Scheduler::kTickIntervalUs);
    commit_attempts(0);
  }
  ASSERT_EQ(count_finished_tasks(), kReaderCount + 1);
  for (bool has_deferred_work = true; has_deferred_work;) {
    const uint64_t start_count = get_work_count();
    has_deferred_work = scheduler_->take_effects().has_deferred_work;
    ASSERT_LT(get_work_count() - start_count, kMaxTurnWorkCount);
  }
  EXPECT_EQ(count_replicas(), 0);
}

TEST_F(WorkBudgetTest, AddsLargeJobOverSeveralTurns) {
  const uint32_t task_count = get_scan_row_count(SchedulerOptions());
  submit_job(compile_plain_array(fmt::format("1-{}", task_count), {"true"})->graph);
  int turn_count = 0;
  for (; assigned_attempts_.size() < kWorkerCount && turn_count < 100; ++turn_count)
    advance_time(Scheduler::kTickIntervalUs);
  EXPECT_GT(turn_count, 1);
  EXPECT_EQ(assigned_attempts_.size(), kWorkerCount);
}

TEST_F(WorkBudgetTest, LargeFleetDeclaresSilentWorkerLostWithinOneHeartbeatInterval) {
  constexpr uint64_t kSilentWorkerId = 7;
  for (uint64_t worker_id = kWorkerCount + 1; worker_id < 1000; ++worker_id) {
    connect_worker(worker_id);
    responsive_worker_ids_.insert(worker_id);
  }
  const TimeUs lease_us = SchedulerOptions().lease_us;
  ASSERT_GT(get_worker_scan_interval(SchedulerOptions(), responsive_worker_ids_.size()), 0);
  advance_time(2 * lease_us);
  responsive_worker_ids_.erase(kSilentWorkerId);
  advance_time(get_loss_timeout(lease_us));
  EXPECT_EQ(scheduler_->get_metrics().lost_worker_count, 0);
  advance_time(lease_us / 10);
  EXPECT_EQ(scheduler_->get_metrics().lost_worker_count, 1);
}

TEST_F(WorkBudgetTest, EndOfJobExaminesNoReplicaUnlessWorkerHoldsTwoJobs) {
  store_outputs(8);
  submit_task();
  const uint64_t start_count = get_work_count();
  cancel_job(2);
  EXPECT_EQ(count_replicas(), kReplicaCount);
  cancel_job(1);
  EXPECT_EQ(count_replicas(), 0);
  EXPECT_LT(get_work_count() - start_count, kOutputCount);
  EXPECT_EQ(scheduler_->check_invariants(), absl::OkStatus());
}

}  // namespace
}  // namespace handoff
