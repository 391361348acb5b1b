#include <gmock/gmock.h>

#include "scheduler_fixture.h"

namespace handoff {
namespace {

using HoldTest = SchedulerTest;

// The other worker never finishes the second copy, so the upload is uncommitted when its only consumer fails.
TEST_F(HoldTest, UploadWithOneCopyIsKeptAfterItsConsumerFails) {
  responsive_worker_ids_ = {1, 2};
  connect_worker(1);
  const auto job = compile_json_lines(R"({"files":{"reads":"reads"},"hold_on_failure":"1h"}
{"name":"index","command":"false","outputs":["x"],"retries":0}
{"name":"align","command":"true","inputs":["files/reads","index/x"]})",
                                      {.known_contents = {{"reads", {100, {7, 1}}}}});
  submit_job(job.value().graph);
  pb::ClientRequest request;
  request.set_protocol_version(kProtocolVersion);
  request.mutable_upload()->set_job(1);
  scheduler_->handle_client_request(kClientConnection, request);
  const std::vector<pb::SchedulerMessage> messages = advance_time(kSecond);
  const auto fetch = std::ranges::find_if(messages, &pb::SchedulerMessage::has_fetch);
  ASSERT_NE(fetch, messages.end());
  connect_worker(2);
  pb::WorkerMessage message;
  *message.mutable_fetch_finished()->mutable_id() = fetch->fetch().id();
  message.mutable_fetch_finished()->set_fetch_id(fetch->fetch().fetch_id());
  send_message(1, message);
  advance_time(kSecond);

  send_attempt_finished(1, from_proto(assigned_attempts_[1].at(0)), pb::OUTCOME_FAILED);
  advance_time(kSecond);
  EXPECT_EQ(query_status(1).job_status().state(), "held");
  EXPECT_EQ(query_status(1).job_status().bytes_stored(), 100);
}

TEST_F(HoldTest, TaskThatIsCancelledDuringItsRetryDelayIsNotListedAsFailed) {
  connect_worker(1, 2);
  const auto job = compile_json_lines(R"({"hold_on_failure":"1h","max_failed_tasks":1}
{"name":"delayed","command":"false","retries":1,"retry_delay":"1h"}
{"name":"exhausted","command":"false","retries":0})");
  submit_job(job.value().graph);
  advance_time(kSecond);
  for (const TaskIndex task : {0, 1}) send_attempt_finished(1, {1, task, 1}, pb::OUTCOME_FAILED);
  advance_time(kSecond);
  const pb::JobStatus status = query_status(1).job_status();
  EXPECT_EQ(status.state(), "held");
  EXPECT_EQ(status.task_counts().cancelled(), 1);
  EXPECT_THAT(scheduler_->list_failures(1),
              testing::ElementsAre(testing::Property(&pb::TaskFailure::task_name, "exhausted")));
}

}  // namespace
}  // namespace handoff
