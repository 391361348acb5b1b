
#include <gmock/gmock.h>

#include "scheduler_fixture.h"

namespace handoff {
namespace {

class SessionTest : public SchedulerTest {
 protected:
  void request_drain(uint64_t worker_id, uint64_t kill_after_ms) {
    pb::WorkerMessage message;
    message.mutable_drain_request()->set_kill_after_ms(kill_after_ms);
    send_message(worker_id, message);
  }

  pb::ClientReply list_workers() const {
    pb::ClientRequest request;
    request.mutable_workers();
    return scheduler_->answer_query(request);
  }
};

TEST_F(SessionTest, WorkerThatIsLostDuringItsDrainIsNotReportedAsDrained) {
  for (const uint64_t worker_id : {1, 2, 3}) connect_worker(worker_id);
  request_drain(2, 1000);
  scheduler_->handle_disconnect(2);
  request_drain(3, 1000);
  advance_time(30 * kSecond);
  EXPECT_EQ(list_workers().workers(1).state(), "lost");
  EXPECT_EQ(list_workers().workers(2).state(), "drained");
}

TEST_F(SessionTest, WorkerThatAwaitsItsWelcomeIsNotLostBeforeItsOwnTimeout) {
  options_.lease_us = 2 * kSecond;
  restart_scheduler();
  connect_worker(1);
  send_hello(2);
  advance_time(kWelcomeTimeoutUs);
  scheduler_->handle_disconnect(2);
  advance_time(kSecond);
  EXPECT_EQ(list_workers().workers(1).state(), "disconnected");
  advance_time(2 * kSecond);
  EXPECT_EQ(list_workers().workers(1).state(), "lost");
}

TEST_F(SessionTest, ListsOnlyTheLatestDepartedWorkers) {
  for (uint64_t worker_id = 1; worker_id <= 1200; ++worker_id) connect_worker(worker_id);
  advance_time(30 * kSecond);
  const pb::ClientReply reply = list_workers();
  ASSERT_EQ(reply.workers_size(), 1001);
  EXPECT_EQ(reply.workers(0).state(), "active");
  EXPECT_EQ(reply.workers(1).name(), "201");
}

TEST_F(SessionTest, LargestDrainDelayKillsNoRunningAttempt) {
  connect_worker(1);
  submit_task();
  advance_time(kSecond);
  request_drain(1, UINT64_MAX);
  std::vector<bool> kills_only_if_queued;
  for (const pb::SchedulerMessage& message : advance_time(kSecond)) {
    if (message.has_kill_attempt()) kills_only_if_queued.push_back(message.kill_attempt().only_if_queued());
  }
  EXPECT_EQ(kills_only_if_queued, std::vector{true});
}

TEST_F(SessionTest, WorkerWithLargestCpuCountGetsTask) {
  connect_worker(1, UINT32_MAX);
  submit_task();
  EXPECT_EQ(std::ranges::count_if(advance_time(kSecond), &pb::SchedulerMessage::has_assign), 1);
}

TEST_F(SessionTest, AttemptCounterDoesNotDecreaseAfterRetraction) {
  connect_worker(1);
  submit_task();
  advance_time(kSecond);
  send_attempt_finished(1, {1, 0, 1}, pb::OUTCOME_NOT_STARTED);
  EXPECT_EQ(scheduler_->get_metrics().attempt_count, 1);
}

TEST_F(SchedulerTest, JobWithSilentSubmitterFailsAndNamesAnInputFile) {
  connect_worker(1);
  const std::string job_text = R"({"files":{"reads":"reads"}})"
                               "\n"
                               R"({"name":"align","command":"true","inputs":["files/reads"]})";
  submit_job(compile_json_lines(job_text, {.known_contents = {{"reads", {100, {7, 1}}}}}).value().graph);
  advance_time(50 * kSecond);
  EXPECT_EQ(query_status(1).job_status().state(), "running");
  advance_time(30 * kSecond);
  EXPECT_THAT(query_status(1).job_status().errors(), testing::ElementsAre(testing::HasSubstr("such as files/reads")));
}

TEST_F(SchedulerTest, JobNeedsNoSubmitterOnceHoldersReturnWithTheFileThatItPushes) {
  connect_worker(1);
  const auto job = compile_json_lines(R"({"files":{"reads":"reads"}}
{"name":"align","command":"true","inputs":["files/reads"],"cpus":8})",
                                      {.known_contents = {{"reads", {100, {7, 1}}}}});
  submit_job(job.value().graph);
  pb::ClientRequest request;
  request.set_protocol_version(kProtocolVersion);
  request.mutable_upload()->set_job(1);
  scheduler_->handle_client_request(kClientConnection, request);
  ASSERT_EQ(std::ranges::count_if(advance_time(kSecond), &pb::SchedulerMessage::has_fetch), 1);

  pb::InventoryEntry replica;
  to_proto(ObjectId{1, 0, 1}, replica.mutable_id());
  to_proto(ObjectContent{100, {7, 1}}, replica.mutable_content());
  responsive_worker_ids_ = {1, 2, 3};
  for (const uint64_t worker_id : {2, 3}) connect_worker(worker_id, 1, {replica});
  advance_time(100 * kSecond);
  EXPECT_EQ(query_status(1).job_status().state(), "running");
}

TEST_F(SchedulerTest, TaskThatAlwaysReportsFullDiskFailsAfterTenErrorsAndItsRetries) {
  connect_worker(1);
  submit_task();
  for (int round = 0; round < 20; ++round) {
    advance_time(40 * kSecond);
    for (const pb::AttemptId& id : std::exchange(assigned_attempts_[1], {})) {
      send_attempt_finished(1, from_proto(id), pb::OUTCOME_DISK_FULL);
    }
  }
  EXPECT_EQ(query_status(1).job_status().state(), "failed");
  EXPECT_EQ(query_status(1).job_status().attempt_count(), 13);
}

TEST_F(SchedulerTest, RestartDoesNotShortenTheHandshakeOfANewWorkerProcess) {
  options_.lease_us = 2 * kSecond;
  restart_scheduler();
  connect_worker(1);
  advance_time(20 * kSecond);  // The first process's lease expires.
  connect_worker(2);
  send_hello(3);
  take_messages();
  restart_scheduler();
  connect_worker(1);
  advance_time(kWelcomeTimeoutUs);
  EXPECT_EQ(scheduler_->get_metrics().lost_worker_count, 1);
  advance_time(kWelcomeTimeoutUs);
  EXPECT_EQ(scheduler_->get_metrics().lost_worker_count, 2);
}

TEST_F(SchedulerTest, FailedAttemptHasItsRunTime) {
  connect_worker(1);
  submit_task();
  advance_time(kSecond);
  send_attempt_finished(1, {1, 0, 1}, pb::OUTCOME_TIMEOUT, 3 * kSecond);
  pb::ClientRequest request;
  request.mutable_tasks()->set_job(1);
  EXPECT_EQ(scheduler_->answer_query(request).tasks(0).run_seconds(), 3);
}

TEST_F(SchedulerTest, RepeatedSubmitOfRemovedJobCreatesNoJob) {
  for (JobId id = 1; id <= 1002; ++id) {
    submit_task();
    cancel_job(id);
    take_messages();
  }
  ASSERT_EQ(query_status(1).error(), "there is no job 1");
  for (const std::string_view source : {"memory", "journal", "snapshot"}) {
    SCOPED_TRACE(source);
    if (source == "snapshot") journal_ = {scheduler_->take_snapshot()()};
    if (source != "memory") restart_scheduler();
    scheduler_->handle_submit(kClientConnection, "0", prepare_job(compile_plain_array("1", {"true"})->graph));
    const Effects effects = scheduler_->take_effects();
    EXPECT_EQ(query_status(1003).error(), "there is no job 1003");
    EXPECT_EQ(effects.released_graphs, std::vector<std::string>{"0"});
    ASSERT_EQ(effects.frames.size(), 1);
    pb::ClientReply reply;
    ASSERT_TRUE(reply.ParseFromString(effects.frames[0].payload));
    EXPECT_EQ(reply.removed_job(), 1);
  }
}

TEST_F(SchedulerTest, SnapshotIsUnaffectedByLaterRemovalOfItsJobs) {
  const auto submit_and_cancel = [&](JobId id) {
    submit_task();
    cancel_job(id);
    take_messages();
  };
  submit_and_cancel(1);
  const std::string expected_snapshot = scheduler_->take_snapshot()();
  const auto encode_snapshot = scheduler_->take_snapshot();
  for (JobId id = 2; id <= 1001; ++id) submit_and_cancel(id);
  EXPECT_EQ(query_status(1).error(), "there is no job 1");
  EXPECT_EQ(encode_snapshot(), expected_snapshot);
}

}  // namespace
}  // namespace handoff
