// Which losses of workers count against the tasks that ran on them.
#include "scheduler_fixture.h"

namespace handoff {
namespace {

// One task runs on a worker with two CPUs. The others have one, and stay idle.
class LossEvidenceTest : public SchedulerTest {
 protected:
  void SetUp() override {
    options_.lease_us = kSecond;
    restart_scheduler();
    responsive_worker_ids_.clear();
    for (int count = 0; count < 8; ++count) idle_ids_.push_back(add_worker(1));
    submit_job(compile_json_lines(R"({"name":"long","command":"true","cpus":2})").value().graph);
  }

  uint64_t add_worker(uint32_t cpus) {
    responsive_worker_ids_.insert(++last_id_);
    connect_worker(last_id_, cpus);
    return last_id_;
  }

  void report_exit(uint64_t worker_id) {
    responsive_worker_ids_.erase(worker_id);
    pb::WorkerFrame frame;
    pb::WorkerExited& message = *frame.add_messages()->mutable_worker_exited();
    message.set_worker_id(worker_id);
    message.set_incarnation(1);
    scheduler_->handle_worker_frame(kClientConnection - 1, frame);
  }

  void replace_idle_worker() {
    report_exit(idle_ids_.front());
    idle_ids_.pop_front();
    idle_ids_.push_back(add_worker(1));
  }

  // Returns the new worker on which the task has started.
  uint64_t start_task() {
    const uint64_t worker_id = add_worker(2);
    advance_time(2 * kSecond);
    EXPECT_EQ(assigned_attempts_[worker_id].size(), 1);
    pb::WorkerMessage message;
    *message.mutable_attempt_started()->mutable_id() = assigned_attempts_[worker_id].at(0);
    send_message(worker_id, message);
    return worker_id;
  }

  // Calls `lose_attempt` with the task's worker until the job has failed, or `max_count` times. Returns that count.
  int count_attempts(int max_count, const std::function<void(uint64_t)>& lose_attempt) {
    int count = 0;
    for (; count < max_count && is_running(); ++count) {
      lose_attempt(start_task());
      advance_time(Scheduler::kTickIntervalUs);
    }
    return count;
  }

  // The fleet loses one of its workers every 10 s.
  void run_lossy_fleet(int seconds) {
    for (int second = 0; second < seconds; second += 10) {
      advance_time(5 * kSecond);
      replace_idle_worker();
      advance_time(5 * kSecond);
    }
  }

  bool is_running() const { return query_status(1).job_status().state() == "running"; }

  std::deque<uint64_t> idle_ids_;
  uint64_t last_id_ = 0;
};

TEST_F(LossEvidenceTest, LongTaskSurvivesLossesAtTheUsualRate) {
  count_attempts(12, [&](uint64_t worker_id) {
    run_lossy_fleet(60);
    report_exit(worker_id);
  });
  EXPECT_TRUE(is_running());
}

TEST_F(LossEvidenceTest, LongTaskSurvivesNoticesAtTheUsualRate) {
  count_attempts(20, [&](uint64_t worker_id) {
    run_lossy_fleet(60);
    pb::WorkerMessage message;
    message.mutable_drain_request()->set_was_signaled(true);
    message.mutable_drain_request()->set_kill_after_ms(30'000);
    send_message(worker_id, message);
    report_exit(worker_id);
  });
  EXPECT_TRUE(is_running());
}

TEST_F(LossEvidenceTest, LossAtATimeLimitNeverCounts) {
  count_attempts(20, [&](uint64_t worker_id) {
    pb::WorkerMessage message;
    message.mutable_drain_request()->set_kill_after_ms(30'000);
    send_message(worker_id, message);
    report_exit(worker_id);
  });
  EXPECT_TRUE(is_running());
}

TEST_F(LossEvidenceTest, TaskThatKillsItsWorkersAtOnceFailsAtTheLimitInALossyFleet) {
  run_lossy_fleet(300);
  EXPECT_EQ(count_attempts(20, [&](uint64_t worker_id) { report_exit(worker_id); }), options_.max_worker_losses);
  EXPECT_FALSE(is_running());
}

TEST_F(LossEvidenceTest, TaskThatKillsItsWorkersLateFailsAtTheLimitInAQuietFleet) {
  const int count = count_attempts(20, [&](uint64_t worker_id) {
    advance_time(60 * kSecond);
    report_exit(worker_id);
  });
  EXPECT_EQ(count, options_.max_worker_losses);
}

TEST_F(LossEvidenceTest, TaskThatKillsItsWorkersLateFailsEventuallyInALossyFleet) {
  count_attempts(40, [&](uint64_t worker_id) {
    run_lossy_fleet(20);
    report_exit(worker_id);
  });
  EXPECT_FALSE(is_running());
}

// The parameter says whether the task's worker is the first of each burst.
class BurstTest : public LossEvidenceTest, public testing::WithParamInterface<bool> {};

TEST_P(BurstTest, TaskSurvivesManyBurstsButNotEndlessOnes) {
  const auto lose_burst = [&](uint64_t worker_id) {
    if (GetParam()) report_exit(worker_id);
    replace_idle_worker();
    if (!GetParam()) report_exit(worker_id);
  };
  count_attempts(20, lose_burst);
  EXPECT_TRUE(is_running());
  count_attempts(40, lose_burst);
  EXPECT_FALSE(is_running());
}

INSTANTIATE_TEST_SUITE_P(Order, BurstTest, testing::Bool());

TEST(LossHistoryTest, LearnsRatesPerKindAndKeepsThemInItsRecord) {
  LossHistory history;
  for (const bool is_ephemeral : {false, true}) history.add_time(is_ephemeral, 100, 3600);
  // Ten of 100 ephemeral workers are lost at once.
  for (int index = 0; index < 10; ++index) history.add_loss(/*is_ephemeral=*/true, 2.0 * index / 99);
  pb::ClusterRecord record;
  history.encode(&record);
  LossHistory restored;
  restored.decode(record);
  EXPECT_NEAR(restored.get_loss_rate(/*is_ephemeral=*/true) * 3600, 0.1, 0.001);
  EXPECT_EQ(restored.get_loss_rate(/*is_ephemeral=*/false), 0);
  EXPECT_NEAR(restored.get_burst_share(/*prior_share=*/0.03), 0.09, 0.01);
}

TEST_F(LossEvidenceTest, UsualRateSurvivesARestart) {
  options_.max_worker_losses = 1;
  run_lossy_fleet(300);
  restart_scheduler();
  for (const uint64_t worker_id : idle_ids_) connect_worker(worker_id);
  const uint64_t worker_id = start_task();
  advance_time(60 * kSecond);
  report_exit(worker_id);
  advance_time(kSecond);
  EXPECT_TRUE(is_running());
}

}  // namespace
}  // namespace handoff
