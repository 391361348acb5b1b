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
    request.mutable_collect()->set_job(result_id_.job);
    request.mutable_collect()->set_max_count(1);
    request.mutable_collect()->mutable_directory()->set_id(1);
    pb::FailedDownload& failure = *request.mutable_collect()->add_failed();
    to_proto(result_id_, failure.mutable_id());
    failure.add_addresses(holder_address_);
    for (TimeUs elapsed_us = 0; elapsed_us < 60 * options_.lease_us; elapsed_us += kSecond) {
      failure.set_duration_us(elapsed_us);
      scheduler_->handle_client_request(kClientConnection, request);
      for (const OutgoingFrame& frame : scheduler_->take_effects().frames) {
        pb::SchedulerFrame orders;
        if (frame.connection == 1 && orders.ParseFromString(frame.payload))
          std::ranges::for_each(orders.messages(), [&](const auto& order) { handle_order(order); });
        pb::ClientReply reply;
        if (frame.connection == kClientConnection && reply.ParseFromString(frame.payload) &&
            !reply.delivery_error().empty())
          return reply.delivery_error();
      }
      advance_workers();
    }
    return "";
  }

  // Receives the messages to worker 1.
  virtual void handle_order(const pb::SchedulerMessage& /*order*/) {}
  virtual void advance_workers() { advance_time(kSecond); }

  void expect_timeout() {
    EXPECT_THAT(fail_downloads(), testing::HasSubstr("downloads from worker 1 at w1:1 have failed"));
    advance_time(30 * options_.lease_us);
    EXPECT_EQ(query_status(1).job_status().uncollected_result_count(), 1);
  }

  ObjectId result_id_{1, 0, 1};
  std::string holder_address_ = "w1:1";
  const std::string result_task_ = R"({"name":"make","command":"true","outputs":["x"],"results":["x"]})";
};

TEST_F(CollectorTimeoutTest, ExpiresWhileATaskFitsNoWorker) {
  store_result(R"(
{"name":"train","command":"true","cpus":8})");
  expect_timeout();
}

TEST_F(CollectorTimeoutTest, ExpiresWhileATaskOfTheJobRuns) {
  store_result(R"(
{"name":"train","command":"true"})");
  EXPECT_THAT(fail_downloads(), testing::HasSubstr("The job keeps them"));
  EXPECT_THAT(query_status(result_id_.job).job_status().state(), testing::AnyOf("running", "collecting"));
}

TEST_F(CollectorTimeoutTest, ExpiresWhileATaskRunsThatCannotFreeSpace) {
  store_result();
  fill_second_worker();
  expect_timeout();
}

TEST_F(CollectorTimeoutTest, ExpiresWhileAJobOnTheFullWorkerHasOpenTasks) {
  store_result();
  fill_second_worker(R"(
{"name":"read","command":"true","cpus":8,"inputs":["fill/x"]})");
  EXPECT_THAT(fail_downloads(), testing::HasSubstr("The job keeps them"));
  EXPECT_THAT(query_status(result_id_.job).job_status().state(), testing::AnyOf("running", "collecting"));
}

// Worker 1 has one CPU and runs job 1. Worker 2 has two CPUs and a closed data port, and holds the result of job 2.
class ExcludedProducerTest : public CollectorTimeoutTest {
 protected:
  // Task 0 fits no worker, and its descendants make it the first in the plan. Task 1 has `input_cpus`, and task 2 makes
  // the result from its output.
  void compute_result(int input_cpus) {
    responsive_worker_ids_ = {1, 2};
    connect_worker(1);
    submit_task();
    advance_time(kSecond);
    connect_worker(2, 2);
    const std::string tasks =
        R"({"name":"align","command":"true","cpus":8,"outputs":["x"]}
{"name":"input","command":"true","outputs":["x"],"cpus":)" +
        std::to_string(input_cpus) + R"(}
{"name":"make","command":"true","inputs":["input/x"],"outputs":["x"],"results":["x"]}
{"name":"sort","command":"true","inputs":["align/x"],"outputs":["x"]}
{"name":"index","command":"true","inputs":["sort/x"]})";
    submit_job(compile_json_lines(tasks).value().graph);
    for (const TaskIndex task : {1U, 2U}) {
      advance_time(options_.lease_us);
      ASSERT_THAT(assigned_attempts_[2], testing::SizeIs(task));
      send_attempt_succeeded(2, {2, task, 1}, {1000});
    }
    advance_time(kSecond);
    result_id_ = {2, 2, 1};
    holder_address_ = "w2:1";
  }

  void handle_order(const pb::SchedulerMessage& order) override {
    if (!order.has_fetch()) return;
    pb::WorkerMessage message;
    pb::FetchFailed& failure = *message.mutable_fetch_failed();
    *failure.mutable_id() = order.fetch().id();
    failure.set_fetch_id(order.fetch().fetch_id());
    failure.set_source_worker_id(order.fetch().source_worker_id());
    failure.set_cause(pb::FetchFailed::CAUSE_UNREACHABLE);
    send_message(1, message);
  }

  void advance_workers() override {
    for (const pb::SchedulerMessage& order : advance_time(kSecond)) handle_order(order);
    pb::ClientRequest request;
    request.mutable_workers();
    if (scheduler_->answer_query(request).workers(1).state() != "disconnected") return;
    ++exclusion_count_;
    pb::InventoryEntry replica;
    to_proto(result_id_, replica.mutable_id());
    replica.mutable_content()->set_size_bytes(1000);
    connect_worker(2, 2, {replica});
  }

  int exclusion_count_ = 0;
};

TEST_F(ExcludedProducerTest, TimeoutExpiresWhileTheRerunIsQueuedBehindAnotherJob) {
  compute_result(/*input_cpus=*/1);
  EXPECT_THAT(fail_downloads(), testing::HasSubstr("The job keeps them"));
  EXPECT_THAT(query_status(result_id_.job).job_status().state(), testing::AnyOf("running", "collecting"));
  EXPECT_GT(exclusion_count_, 0);
}

TEST_F(ExcludedProducerTest, TimeoutExpiresIfAnInputOfTheRerunFitsOnlyTheExcludedWorker) {
  compute_result(/*input_cpus=*/2);
  EXPECT_THAT(fail_downloads(), testing::HasSubstr("downloads from worker 2 at w2:1 have failed"));
}

}  // namespace
}  // namespace handoff
