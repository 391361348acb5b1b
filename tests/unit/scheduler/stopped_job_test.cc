// A job that max_failed_tasks has stopped, and the holder of its uncollected result.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "scheduler_fixture.h"

namespace handoff {
namespace {

constexpr uint64_t kHolderId = 2;

class StoppedJobTest : public UnprotectedSchedulerTest {
 protected:
  // Returns a few seconds after the holder is declared lost. No other worker has a copy.
  void stop_job_and_lose_holder(std::string_view rerun_mode) {
    const std::string job_text =
        fmt::format(R"({{"name":"make","command":"true","rerun":"{}","outputs":["x"],"results":["x"]}})", rerun_mode) +
        "\n" + R"({"name":"check","command":"false","retries":0})";
    CompileOptions options;
    options.max_failed_tasks = 1;
    responsive_worker_ids_ = {kHolderId};
    connect_worker(kHolderId, 2);
    submit_job(compile_json_lines(job_text, options).value().graph);
    advance_time(kSecond);
    send_attempt_succeeded(kHolderId, {1, 0, 1}, {1});
    send_attempt_finished(kHolderId, {1, 1, 1}, pb::OUTCOME_FAILED);
    lose_holder_of_stopped_job();
  }

  void lose_holder_of_stopped_job() {
    advance_time(kSecond);
    ASSERT_EQ(get_status().state(), "collecting");
    ASSERT_EQ(get_status().uncollected_result_count(), 1);
    connect_worker(1);
    responsive_worker_ids_ = {1};
    scheduler_->handle_disconnect(kHolderId);
    advance_time(options_.lease_us + 5 * kSecond);
    ASSERT_EQ(scheduler_->get_metrics().lost_worker_count, 1);
  }

  void expect_result_after_return() {
    ASSERT_EQ(get_status().state(), "collecting");
    pb::InventoryEntry replica;
    to_proto(ObjectId{1, 0, 1}, replica.mutable_id());
    replica.mutable_content()->set_size_bytes(1);
    connect_worker(kHolderId, 2, {replica});
    responsive_worker_ids_.insert(kHolderId);
    advance_time(2 * options_.missing_input_timeout_us);
    EXPECT_EQ(get_status().state(), "collecting");
    EXPECT_EQ(get_status().uncollected_result_count(), 1);
  }

  pb::JobStatus get_status() const { return query_status(1).job_status(); }
};

TEST_F(StoppedJobTest, KeepsNeverResultUntilItsHolderReturns) {
  stop_job_and_lose_holder("never");
  expect_result_after_return();
}

TEST_F(StoppedJobTest, KeepsNeverResultThroughSchedulerRestart) {
  stop_job_and_lose_holder("never");
  restart_scheduler();
  connect_worker(1);
  advance_time(5 * kSecond);
  expect_result_after_return();
}

TEST_F(StoppedJobTest, FailsAndNamesTheResultIfItsHolderStaysAway) {
  ephemeral_worker_ids_ = {kHolderId};  // Any other has the absence timeout to return.
  stop_job_and_lose_holder("never");
  advance_time(options_.missing_input_timeout_us);
  EXPECT_EQ(get_status().state(), "failed");
  EXPECT_THAT(get_status().errors(), testing::Contains(testing::HasSubstr("result make/x has replica_count=0")));
}

TEST_F(StoppedJobTest, DoesNotWaitForResultThatAResumeRecomputes) {
  stop_job_and_lose_holder("consistent");
  EXPECT_EQ(get_status().state(), "failed");
}

class StoppedDerivedResultTest : public StoppedJobTest {
 protected:
  // The result is object 0, and derives from the output of `acquire` through that of `convert`.
  void stop_job_and_lose_derived_result() {
    const std::string job_text = R"({"max_failed_tasks":1}
{"name":"make","command":"true","inputs":["convert/x"],"outputs":["x"],"results":["x"]}
{"name":"convert","command":"true","inputs":["acquire/x"],"outputs":["x"]}
{"name":"acquire","command":"true","rerun":"never","outputs":["x"]}
{"name":"check","command":"false","inputs":["make/x"],"retries":0})";
    responsive_worker_ids_ = {kHolderId};
    connect_worker(kHolderId, 2);
    submit_job(compile_json_lines(job_text).value().graph);
    for (const TaskIndex task : {2, 1, 0}) {
      advance_time(kSecond);
      send_attempt_succeeded(kHolderId, {1, task, 1}, {1});
    }
    advance_time(kSecond);
    send_attempt_finished(kHolderId, {1, 3, 1}, pb::OUTCOME_FAILED);
    lose_holder_of_stopped_job();
  }
};

TEST_F(StoppedDerivedResultTest, KeepsTheResultUntilItsHolderReturns) {
  stop_job_and_lose_derived_result();
  expect_result_after_return();
}

TEST_F(StoppedDerivedResultTest, KeepsTheResultThroughSchedulerRestart) {
  stop_job_and_lose_derived_result();
  restart_scheduler();
  connect_worker(1);
  advance_time(5 * kSecond);
  expect_result_after_return();
}

TEST_F(StoppedDerivedResultTest, FailsAndNamesTheResultIfItsHolderStaysAway) {
  stop_job_and_lose_derived_result();
  advance_time(options_.missing_input_timeout_us);
  EXPECT_EQ(get_status().state(), "failed");
  EXPECT_THAT(get_status().errors(), testing::Contains(testing::HasSubstr("result make/x has replica_count=0")));
}

// The file takes over half of the disk. The result is too large for a stall to disregard admission.
TEST_F(StoppedJobTest, BooksNoSpaceForAnUploadThatItHasGivenUp) {
  constexpr uint64_t kResultBytes = kDiskLimitBytes / 10;
  const CompileOptions options = {.known_contents = {{"reads", {kDiskLimitBytes * 6 / 10, {7, 1}}}}};
  const std::string upload_text = R"({"files":{"reads":"reads"}}
{"name":"align","command":"true","inputs":["files/reads"]})";
  const auto request_uploads = [&](JobId id, const std::string& submit_error) {
    pb::ClientRequest request;
    request.set_protocol_version(kProtocolVersion);
    request.mutable_upload()->set_job(id);
    request.mutable_upload()->set_submit_error(submit_error);
    scheduler_->handle_client_request(kClientConnection, request);
    return std::ranges::count_if(advance_time(kSecond), &pb::SchedulerMessage::has_fetch);
  };
  connect_worker(1);
  const std::string task_text = R"({"name":"make","command":"true","outputs":["x"],"results":["x"],"disk":110000000})";
  submit_job(compile_json_lines(upload_text + "\n" + task_text, options).value().graph);
  advance_time(kSecond);
  ASSERT_THAT(assigned_attempts_[1], testing::SizeIs(1));
  send_attempt_succeeded(1, from_proto(assigned_attempts_[1][0]), {kResultBytes});
  advance_time(kSecond);
  request_uploads(1, "interrupted");
  ASSERT_EQ(get_status().state(), "collecting");
  submit_job(compile_json_lines(upload_text, options).value().graph);
  advance_time(kSecond);
  EXPECT_EQ(request_uploads(2, ""), 1);
}

}  // namespace
}  // namespace handoff
