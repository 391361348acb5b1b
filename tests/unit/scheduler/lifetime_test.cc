#include <fmt/format.h>

#include "scheduler_fixture.h"

namespace handoff {
namespace {

// The parameter is the id of the worker whose heartbeats report that its time limit has moved close.
class LifetimeTest : public SchedulerTest, public testing::WithParamInterface<uint64_t> {
 protected:
  void run_for(TimeUs duration_us) {
    for (const TimeUs end = now_ + duration_us; now_ < end; advance_time(Scheduler::kTickIntervalUs)) {
      for (const uint64_t worker_id : {1, 2}) {
        pb::WorkerMessage message;
        message.mutable_heartbeat()->set_disk_limit_bytes(kDiskLimitBytes);
        message.mutable_heartbeat()->set_lifetime_us(worker_id == short_lived_id_ ? 10 * kSecond : 0);
        send_message(worker_id, message);
      }
    }
  }

  uint64_t short_lived_id_ = 0;
};

TEST_P(LifetimeTest, LongTaskAvoidsAWorkerWhoseLimitHasMovedCloser) {
  responsive_worker_ids_.clear();
  for (const uint64_t worker_id : {1, 2}) connect_worker(worker_id);
  submit_job(compile_json_lines(R"({"name":"step/1","command":"true","array":"step","max_concurrent":1}
{"name":"step/2","command":"true","array":"step","max_concurrent":1})")
                 .value()
                 .graph);
  run_for(100 * kSecond);
  const uint64_t first_id = assigned_attempts_[1].empty() ? 2 : 1;
  short_lived_id_ = GetParam();
  run_for(kSecond);
  assigned_attempts_.clear();
  pb::WorkerMessage message;
  pb::AttemptFinished& report = *message.mutable_attempt_finished();
  to_proto(AttemptId{1, 0, 1}, report.mutable_id());
  report.mutable_exit()->set_outcome(pb::OUTCOME_SUCCEEDED);
  report.set_run_time_us(100 * kSecond);
  send_message(first_id, message);
  run_for(kSecond);
  EXPECT_TRUE(assigned_attempts_[short_lived_id_].empty());
  EXPECT_EQ(assigned_attempts_[3 - short_lived_id_].size(), 1);
}

INSTANTIATE_TEST_SUITE_P(WorkerIds, LifetimeTest, testing::Values(1, 2));

}  // namespace
}  // namespace handoff
