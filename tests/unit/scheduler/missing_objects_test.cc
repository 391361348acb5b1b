#include <fmt/format.h>
#include <gmock/gmock.h>

#include "scheduler_fixture.h"

namespace handoff {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr uint64_t kHolderId = 2;
const TimeUs kTimeoutUs = SchedulerOptions().missing_input_timeout_us;

// Every test starts at the moment when the only holder of the outputs of a rerun=never task is declared lost.
// Their consumer fits no worker, so it stays pending. The holder is ephemeral, and so has no absence timeout.
class MissingObjectsTest : public UnprotectedSchedulerTest {
 protected:
  void start_job(int output_count) {
    std::vector<std::string> outputs;
    for (int index = 0; index < output_count; ++index) outputs.push_back(fmt::format(R"("o{}")", index));
    const std::string job_text =
        fmt::format(R"({{"name":"make","command":"true","rerun":"never","outputs":[{}]}})", fmt::join(outputs, ",")) +
        "\n" + R"({"name":"read","command":"true","cpus":8,"inputs":["make/*"]})";
    responsive_worker_ids_ = {1, kHolderId};
    ephemeral_worker_ids_ = {kHolderId};
    connect_worker(kHolderId);
    submit_job(compile_json_lines(job_text, {}).value().graph);
    advance_time(kSecond);

    pb::WorkerMessage message;
    to_proto(AttemptId{1, 0, 1}, message.mutable_attempt_finished()->mutable_id());
    message.mutable_attempt_finished()->mutable_exit()->set_outcome(pb::OUTCOME_SUCCEEDED);
    for (int index = 0; index < output_count; ++index) {
      pb::InventoryEntry& replica = replicas_.emplace_back();
      to_proto(ObjectId{1, static_cast<ObjectIndex>(index), 1}, replica.mutable_id());
      replica.mutable_content()->set_size_bytes(1);
      *message.mutable_attempt_finished()->add_outputs() = replica.content();
    }
    send_message(kHolderId, message);
    advance_time(kSecond);
    ASSERT_EQ(query_status(1).job_status().task_counts().finished(), 1);
    connect_worker(1);
    lose_holder();
  }

  void lose_holder() {
    responsive_worker_ids_.erase(kHolderId);
    scheduler_->handle_disconnect(kHolderId);
    const uint64_t loss_count = scheduler_->get_metrics().lost_worker_count;
    const TimeUs deadline = now_ + 3 * options_.lease_us;
    while (scheduler_->get_metrics().lost_worker_count == loss_count) {
      ASSERT_LT(now_, deadline) << "the holder is not declared lost";
      advance_time(Scheduler::kTickIntervalUs);
    }
  }

  void restart_and_reconnect() {
    restart_scheduler();
    connect_worker(1);
  }

  std::string get_state() const { return query_status(1).job_status().state(); }

  void expect_failure_after(TimeUs duration_us) {
    advance_time(duration_us - kSecond);
    EXPECT_EQ(get_state(), "running");
    advance_time(2 * kSecond);
    EXPECT_EQ(get_state(), "failed");
  }

  std::vector<pb::InventoryEntry> replicas_;
};

TEST_F(MissingObjectsTest, ConsumerFailsAfterTheTimeoutAndNamesTheInput) {
  start_job(1);
  EXPECT_THAT(query_status(1).job_status().notes(), Contains(HasSubstr("make/o0 cannot be recomputed")));
  expect_failure_after(kTimeoutUs);
  EXPECT_THAT(query_status(1).job_status().errors(), Contains(HasSubstr("input make/o0 has replica_count=0")));
}

TEST_F(MissingObjectsTest, RestartsContinueTheWait) {
  start_job(1500);
  for (const TimeUs duration_us : {kTimeoutUs / 4, kTimeoutUs / 2}) {
    advance_time(duration_us);
    now_ += 100 * kSecond;
    restart_and_reconnect();
  }
  expect_failure_after(kTimeoutUs / 4);
}

TEST_F(MissingObjectsTest, SchedulerPauseDoesNotCount) {
  start_job(1);
  advance_time(kTimeoutUs / 2);
  now_ += 100 * kSecond;
  expect_failure_after(kTimeoutUs / 2);
}

TEST_F(MissingObjectsTest, SecondLossGetsTheWholeTimeout) {
  start_job(1);
  advance_time(kTimeoutUs / 2);
  connect_worker(kHolderId, 1, replicas_);
  // The replica goes again within the turn, before the journaled wait is rewritten.
  pb::WorkerMessage message;
  *message.mutable_replica_lost()->mutable_id() = replicas_[0].id();
  send_message(kHolderId, message);
  expect_failure_after(kTimeoutUs);
}

}  // namespace
}  // namespace handoff
