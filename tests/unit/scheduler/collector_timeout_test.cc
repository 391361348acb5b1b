// The timeout of a collector that reaches no worker, while other tasks wait or run.
#include <gmock/gmock.h>

#include "scheduler_fixture.h"

namespace handoff {
namespace {

constexpr uint64_t kResultBytes = 400 << 20;

class CollectorTimeoutTest : public SchedulerTest {
 protected:
  // The job's result is object 0, on worker 1.
  void store_result(const std::string& further_tasks = "") {
    connect_worker(1, 2);
    submit_job(compile_json_lines(result_task_ + further_tasks).value().graph);
    advance_time(kSecond);
    send_attempt_succeeded(1, {1, 0, 1}, {kResultBytes});
    advance_time(kSecond);
  }

  // Job 2 leaves too little space for the result of job 1 on worker 2. Then job 3 runs a task on worker 1.
  void fill_second_worker(const std::string& further_tasks = "") {
    connect_worker(2);
    responsive_worker_ids_ = {1, 2};
    const std::string task = R"({"name":"fill","command":"true","disk":750000000,"outputs":["x"],"results":["x"]})";
    submit_job(compile_json_lines(task + further_tasks).value().graph);
    advance_time(options_.lease_us);
    send_attempt_succeeded(2, {2, 0, 1}, {700 << 20});
    submit_job(compile_json_lines(R"({"name":"other","command":"true","cpus":2,"disk":1})").value().graph);
    advance_time(options_.lease_us);
    ASSERT_EQ(query_status(2).job_status().uncollected_result_count(), 1);
    ASSERT_THAT(assigned_attempts_[1], testing::SizeIs(2));
  }

  // Reports failed downloads for up to 60 leases. Returns the scheduler's error, if any.
  std::string fail_downloads() {
    pb::ClientRequest request;
    request.set_protocol_version(kProtocolVersion);
    request.mutable_collect()->set_job(1);
    request.mutable_collect()->set_max_count(1);
    request.mutable_collect()->mutable_directory()->set_id(1);
    pb::FailedDownload& failure = *request.mutable_collect()->add_failed();
    to_proto(ObjectId{1, 0, 1}, failure.mutable_id());
    failure.add_addresses("w1:1");
    for (TimeUs elapsed_us = 0; elapsed_us < 60 * options_.lease_us; elapsed_us += kSecond) {
      failure.set_duration_us(elapsed_us);
      scheduler_->handle_client_request(kClientConnection, request);
      for (const OutgoingFrame& frame : scheduler_->take_effects().frames) {
        pb::ClientReply reply;
        if (frame.connection == kClientConnection && reply.ParseFromString(frame.payload) &&
            !reply.delivery_error().empty())
          return reply.delivery_error();
      }
      advance_time(kSecond);
    }
    return "";
  }

  void expect_timeout() {
    EXPECT_THAT(fail_downloads(), testing::HasSubstr("downloads from worker 1 at w1:1 have failed"));
    advance_time(30 * options_.lease_us);
    EXPECT_EQ(query_status(1).job_status().uncollected_result_count(), 1);
  }

  const std::string result_task_ = R"({"name":"make","command":"true","outputs":["x"],"results":["x"]})";
};

TEST_F(CollectorTimeoutTest, ExpiresWhileATaskFitsNoWorker) {
  store_result(R"(
{"name":"train","command":"true","cpus":8})");
  expect_timeout();
}

TEST_F(CollectorTimeoutTest, DoesNotExpireWhileATaskOfTheJobRuns) {
  store_result(R"(
{"name":"train","command":"true"})");
  EXPECT_EQ(fail_downloads(), "");
}

TEST_F(CollectorTimeoutTest, ExpiresWhileATaskRunsThatCannotFreeSpace) {
  store_result();
  fill_second_worker();
  expect_timeout();
}

TEST_F(CollectorTimeoutTest, DoesNotExpireWhileAJobOnTheFullWorkerHasOpenTasks) {
  store_result();
  fill_second_worker(R"(
{"name":"read","command":"true","cpus":8,"inputs":["fill/x"]})");
  EXPECT_EQ(fail_downloads(), "");
}

}  // namespace
}  // namespace handoff
