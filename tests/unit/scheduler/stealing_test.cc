#include "scheduler_fixture.h"

namespace handoff {
namespace {

// The parameter is the task that waits on worker 1 while the other one runs.
class StealingTest : public SchedulerTest, public testing::WithParamInterface<TaskIndex> {};

TEST_P(StealingTest, IdleWorkerGetsQueuedAttemptWhicheverStartedFirst) {
  connect_worker(1);
  submit_job(compile_plain_array("1-3", {"true"})->graph);
  advance_time(kSecond);
  // After a short task, the worker is assigned more attempts than it has slots.
  send_attempt_finished(1, {1, 0, 1}, pb::OUTCOME_SUCCEEDED, kMillisecond);
  advance_time(kSecond);
  ASSERT_EQ(assigned_attempts_[1].size(), 3);

  connect_worker(2);
  responsive_worker_ids_.insert(2);
  const AttemptId queued_id = {1, GetParam(), 1};
  for (const pb::SchedulerMessage& message : advance_time(2 * kSecond)) {
    if (message.has_kill_attempt() && from_proto(message.kill_attempt().id()) == queued_id) {
      send_attempt_finished(1, queued_id, pb::OUTCOME_NOT_STARTED);
    }
  }
  advance_time(kSecond);
  ASSERT_EQ(assigned_attempts_[2].size(), 1);
  EXPECT_EQ(from_proto(assigned_attempts_[2][0]), queued_id);
}

INSTANTIATE_TEST_SUITE_P(QueuedTask, StealingTest, testing::Values(1, 2));

}  // namespace
}  // namespace handoff
