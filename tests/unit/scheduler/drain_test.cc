#include "scheduler_fixture.h"

namespace handoff {
namespace {

class DrainTest : public SchedulerTest {
 protected:
  // Reports that the first attempt of `task` in job 1 succeeded with one output.
  void report_success(uint64_t worker_id, TaskIndex task) {
    pb::WorkerMessage message;
    to_proto(AttemptId{1, task, 1}, message.mutable_attempt_finished()->mutable_id());
    message.mutable_attempt_finished()->mutable_exit()->set_outcome(pb::OUTCOME_SUCCEEDED);
    message.mutable_attempt_finished()->add_outputs();
    send_message(worker_id, message);
  }

  void request_drain(uint64_t worker_id) {
    pb::WorkerMessage message;
    message.mutable_drain_request();
    send_message(worker_id, message);
  }
};

TEST_F(DrainTest, KeepsReplicaThatALossInTheSameTickMakesNeeded) {
  responsive_worker_ids_ = {2};
  connect_worker(2);
  const auto job = compile_json_lines(R"({"name":"first","command":"true","outputs":["x"]}
{"name":"second","command":"true","inputs":["first/x"],"outputs":["x"]}
{"name":"third","command":"true","inputs":["second/x"],"cpus":8})");
  submit_job(job.value().graph);
  for (const TaskIndex task : {0, 1}) {
    advance_time(kSecond);
    report_success(2, task);
  }
  advance_time(kSecond);
  ASSERT_EQ(query_status(1).job_status().task_counts().finished(), 2);

  // Worker 1 has the only copy of first/x, which is needed again once worker 2 is lost with second/x.
  restart_scheduler();
  responsive_worker_ids_ = {1};
  pb::InventoryEntry replica;
  to_proto(ObjectId{1, 0, 1}, replica.mutable_id());
  connect_worker(1, 1, {replica});
  request_drain(1);
  const std::vector<pb::SchedulerMessage> messages = advance_time(30 * kSecond);
  EXPECT_EQ(scheduler_->get_metrics().lost_worker_count, 1);
  EXPECT_EQ(std::ranges::count_if(messages, &pb::SchedulerMessage::has_shutdown), 0);
}

TEST_F(DrainTest, DoesNotRelyOnDisconnectedHolder) {
  responsive_worker_ids_ = {2};
  connect_worker(2);
  const auto job = compile_json_lines(R"({"name":"first","command":"true","outputs":["x"]}
{"name":"second","command":"true","inputs":["first/x"],"cpus":8})");
  submit_job(job.value().graph);
  advance_time(kSecond);
  report_success(2, 0);
  pb::InventoryEntry replica;
  to_proto(ObjectId{1, 0, 1}, replica.mutable_id());
  connect_worker(1, 1, {replica});

  responsive_worker_ids_ = {1};
  scheduler_->handle_disconnect(2);
  request_drain(1);
  EXPECT_EQ(std::ranges::count_if(advance_time(5 * kSecond), &pb::SchedulerMessage::has_shutdown), 0);
  connect_worker(2, 1, {replica});
  EXPECT_EQ(std::ranges::count_if(advance_time(kSecond), &pb::SchedulerMessage::has_shutdown), 1);
}

}  // namespace
}  // namespace handoff
