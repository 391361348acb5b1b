#include <gmock/gmock.h>

#include "scheduler_fixture.h"

namespace handoff {
namespace {

// Every test starts with the job's input file saved on worker 1. Its consumer fits no worker, so it stays pending.
class UploadsTest : public SchedulerTest {
 protected:
  void SetUp() override {
    SchedulerTest::SetUp();
    connect_worker(1);
    const auto job = compile_json_lines(R"({"files":{"reads":"reads"}}
{"name":"align","command":"true","inputs":["files/reads"],"cpus":8})",
                                        {.known_contents = {{"reads", {100, {7, 1}}}}});
    submit_job(job.value().graph);
    request_uploads(kClientConnection);
    const std::vector<pb::SchedulerMessage> messages = advance_time(kSecond);
    const auto fetch = std::ranges::find_if(messages, &pb::SchedulerMessage::has_fetch);
    ASSERT_NE(fetch, messages.end());
    pb::WorkerMessage message;
    *message.mutable_fetch_finished()->mutable_id() = file_id_ = fetch->fetch().id();
    message.mutable_fetch_finished()->set_fetch_id(fetch->fetch().fetch_id());
    send_message(1, message);
  }

  void request_uploads(ConnectionId connection) {
    pb::ClientRequest request;
    request.set_protocol_version(kProtocolVersion);
    request.mutable_upload()->set_job(1);
    scheduler_->handle_client_request(connection, request);
  }

  void lose_replica() {
    send_replica_lost(1, from_proto(file_id_));
    advance_time(kSecond);
  }

  pb::ObjectId file_id_;
};

TEST_F(UploadsTest, RequestsThatArriveAfterTheSubmitterHasLeftReopenNoUpload) {
  request_uploads(kClientConnection + 1);  // Its reply has remaining_upload_count=0.
  lose_replica();
  request_uploads(kClientConnection);
  request_uploads(kClientConnection + 2);
  advance_time(options_.missing_input_timeout_us);
  EXPECT_THAT(query_status(1).job_status().errors(),
              testing::ElementsAre(testing::HasSubstr("input files/reads has replica_count=0")));
}

TEST_F(UploadsTest, SubmitterThatMissedItsLastReplyPushesALostFileAgain) {
  request_uploads(kClientConnection);
  lose_replica();
  int64_t fetch_count = 0;
  for (int request_count = 0; request_count < 3; ++request_count) {
    request_uploads(kClientConnection + 1);
    fetch_count += std::ranges::count_if(take_messages(), &pb::SchedulerMessage::has_fetch);
  }
  EXPECT_EQ(fetch_count, 1);
}

// Worker 1 has exited with the file in mid-drain, and worker 2 awaits the push of the attached client.
class ReopenedUploadTest : public UploadsTest {
 protected:
  void SetUp() override {
    UploadsTest::SetUp();
    advance_time(kSecond);
    pb::WorkerMessage message;
    message.mutable_drain_request()->set_was_signaled(true);
    send_message(1, message);
    exit_worker(1);
    responsive_worker_ids_ = {2};
    connect_worker(2);
    for (int request_count = 0; request_count < 4; ++request_count) {
      advance_time(kSecond);
      send_attached_request({});
    }
    ASSERT_EQ(get_status().unsaved_file_count(), 1);
  }

  void send_attached_request(pb::UploadRequest upload) {
    upload.set_job(1);
    upload.set_stays_attached(true);
    pb::ClientRequest request;
    request.set_protocol_version(kProtocolVersion);
    *request.mutable_upload() = upload;
    scheduler_->handle_client_request(kClientConnection, request);
  }

  void report_changed_file() {
    pb::UploadRequest upload;
    upload.add_unavailable()->set_object(file_id_.object());
    upload.mutable_unavailable(0)->set_cause("found a changed file");
    send_attached_request(upload);
  }

  void expect_start_after_return() {
    advance_time(5 * 60 * kSecond);
    EXPECT_EQ(get_status().upload_error(), "");
    pb::InventoryEntry replica;
    *replica.mutable_id() = file_id_;
    to_proto(ObjectContent{100, {7, 1}}, replica.mutable_content());
    responsive_worker_ids_ = {1, 2, 3};
    std::vector<pb::Fetch> fetches;
    on_message_ = [&](uint64_t worker_id, const pb::SchedulerMessage& command) {
      if (worker_id == 3 && command.has_fetch()) fetches.push_back(command.fetch());
    };
    connect_worker(1, 1, {replica});
    connect_worker(3, 8);
    advance_time(kSecond);
    EXPECT_THAT(get_status().errors(), testing::IsEmpty());
    ASSERT_EQ(fetches.size(), 1);
    pb::WorkerMessage message;
    *message.mutable_fetch_finished()->mutable_id() = fetches[0].id();
    message.mutable_fetch_finished()->set_fetch_id(fetches[0].fetch_id());
    send_message(3, message);
    advance_time(kSecond);
    EXPECT_EQ(assigned_attempts_[3].size(), 1);
  }

  void expect_failure_after_absence(const std::string& cause) {
    advance_time(32 * options_.missing_input_timeout_us);
    EXPECT_THAT(get_status().errors(),
                testing::ElementsAre(testing::HasSubstr("files/reads has replica_count=0" + cause)));
  }

  pb::JobStatus get_status() const { return query_status(1).job_status(); }
};

TEST_F(ReopenedUploadTest, AwaitsTheHolderIfTheClientIsSilent) { expect_start_after_return(); }

TEST_F(ReopenedUploadTest, AwaitsTheHolderAfterASchedulerRestart) {
  advance_time(kSecond);
  restart_scheduler();
  connect_worker(2);
  expect_start_after_return();
}

TEST_F(ReopenedUploadTest, AwaitsTheHolderIfTheFileHasChanged) {
  report_changed_file();
  expect_start_after_return();
}

TEST_F(ReopenedUploadTest, SilentClientFailsTheReadersAfterTheAbsence) {
  expect_failure_after_absence(" and was uploaded by the submitter");
}

TEST_F(ReopenedUploadTest, ChangedFileFailsTheReadersAfterTheAbsence) {
  report_changed_file();
  expect_failure_after_absence(", and the client found a changed file");
}

TEST_F(SchedulerTest, RepeatedSubmitCountsAsContactWithTheSubmitter) {
  connect_worker(1);
  const auto job = compile_json_lines(R"({"files":{"reads":"reads"}}
{"name":"align","command":"true","inputs":["files/reads"]})",
                                      {.known_contents = {{"reads", {100, {7, 1}}}}});
  for (int submit_count = 0; submit_count < 2; ++submit_count) {
    scheduler_->handle_submit(kClientConnection, "token", prepare_job(job.value().graph));
    advance_time(50 * kSecond);
  }
  EXPECT_EQ(query_status(1).job_status().state(), "running");
}

// Worker 2 has the files and falls silent. Worker 1 has a failing disk, so one copy suffices once worker 2 is back.
TEST_F(SchedulerTest, PushesThatOutlastTheirUploadsAreCancelled) {
  const auto graph =
      compile_json_lines(R"({"files":{"a":"a","b":"b","c":"c"}}
{"name":"align","command":"true","inputs":["files/a","files/b","files/c"],"cpus":8})",
                         {.known_contents = {{"a", {100, {7, 1}}}, {"b", {100, {8, 1}}}, {"c", {100, {9, 1}}}}})
          .value()
          .graph;
  pb::ClientRequest request;
  request.set_protocol_version(kProtocolVersion);
  request.mutable_upload()->set_job(1);
  connect_worker(2);
  responsive_worker_ids_ = {2};
  advance_time(2 * options_.lease_us);
  responsive_worker_ids_ = {1};
  submit_job(graph);
  scheduler_->handle_client_request(kClientConnection, request);
  connect_worker(1);
  uint64_t fetch_id = 0;
  for (const UploadRecord& upload : graph->get_uploads()) {
    pb::WorkerMessage message;
    to_proto(ObjectId{1, upload.object, 1}, message.mutable_fetch_finished()->mutable_id());
    message.mutable_fetch_finished()->set_fetch_id(++fetch_id);
    send_message(2, message);
  }
  for (const pb::SchedulerMessage& command : advance_time(options_.lease_us * 65 / 100)) {
    if (!command.has_fetch()) continue;
    pb::WorkerMessage message;
    *message.mutable_fetch_failed()->mutable_id() = command.fetch().id();
    message.mutable_fetch_failed()->set_fetch_id(command.fetch().fetch_id());
    message.mutable_fetch_failed()->set_cause(pb::FetchFailed::CAUSE_LOCAL_DISK);
    send_message(1, message);
  }
  advance_time(options_.lease_us / 5);
  scheduler_->handle_client_request(kClientConnection, request);
  const auto is_push = [](const pb::SchedulerMessage& command) {
    return command.has_fetch() && command.fetch().source_address().empty();
  };
  ASSERT_EQ(std::ranges::count_if(take_messages(), is_push), 3);
  responsive_worker_ids_ = {1, 2};
  advance_time(kSecond);
  ASSERT_EQ(query_status(1).job_status().unsaved_file_count(), 0);
  int cancelled_count = 0;
  for (const pb::SchedulerMessage& command : advance_time(90 * kSecond))
    cancelled_count += command.delete_replicas().objects_size();
  EXPECT_EQ(cancelled_count, 3);
}

}  // namespace
}  // namespace handoff
