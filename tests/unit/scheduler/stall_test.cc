#include "scheduler_fixture.h"

namespace handoff {
namespace {

class StallTest : public SchedulerTest {
 protected:
  // Reports a success for each attempt that was assigned to the worker since the last call.
  void finish_attempts(uint64_t worker_id, TimeUs run_time_us) {
    for (const pb::AttemptId& id : std::exchange(assigned_attempts_[worker_id], {})) {
      send_attempt_finished(worker_id, from_proto(id), pb::OUTCOME_SUCCEEDED, run_time_us);
    }
  }
};

// A straggler takes no shared task, so it does not find out that the task lacks CPUs.
TEST_F(StallTest, TaskThatLacksCpusWaitsWhileOnlyAStragglerAcceptsWork) {
  responsive_worker_ids_ = {1, 2, 3, 4};
  for (const uint64_t worker_id : responsive_worker_ids_) connect_worker(worker_id);
  submit_job(compile_plain_array("1-1000", {"true"})->graph);
  for (int round = 0; round < 20; ++round) {
    advance_time(Scheduler::kTickIntervalUs);
    for (const uint64_t worker_id : {2, 3, 4}) finish_attempts(worker_id, kMillisecond);
    if (round >= 15) finish_attempts(1, 1000 * kSecond);
  }
  cancel_job(1);
  responsive_worker_ids_ = {1};
  advance_time(30 * kSecond);

  // This worker has the CPUs, but it keeps draining, because its output fits nowhere else.
  connect_worker(6, 8);
  responsive_worker_ids_.insert(6);
  const auto holding_job = compile_json_lines(R"({"name":"make","command":"true","cpus":8,"outputs":["x"]}
{"name":"read","command":"true","cpus":64,"inputs":["make/x"]})");
  submit_job(holding_job.value().graph);
  advance_time(kSecond);
  send_attempt_succeeded(6, {2, 0, 1}, {kDiskLimitBytes + 1});
  pb::ClientRequest request;
  request.set_protocol_version(kProtocolVersion);
  request.mutable_drain_worker()->set_name("6");
  scheduler_->handle_client_request(kClientConnection, request);

  submit_job(compile_json_lines(R"({"name":"wide","command":"true","cpus":8})", {}).value().graph);
  advance_time(30 * kSecond);
  EXPECT_EQ(query_status(3).job_status().state(), "running");
  connect_worker(5, 8);
  advance_time(kSecond);
  EXPECT_EQ(assigned_attempts_[5].size(), 1);
}

// Job 1 holds 100 MB of the only worker's 1 GiB.
class CommitAdmissionTest : public SchedulerTest {
 protected:
  void SetUp() override {
    SchedulerTest::SetUp();
    connect_worker(1);
    const auto holding_job = compile_json_lines(R"({"name":"make","command":"true","outputs":["x"]}
{"name":"read","command":"true","cpus":64,"inputs":["make/x"]})");
    submit_job(holding_job.value().graph);
    advance_time(kSecond);
    send_attempt_succeeded(1, {1, 0, 1}, {100'000'000});
  }

  void start_second_job(const std::string& job_text) {
    submit_job(compile_json_lines(job_text).value().graph);
    advance_time(kSecond);
  }

  // Returns the state of job 2 after its attempt has reported an output of 1 GB.
  std::string report_large_output() {
    send_attempt_succeeded(1, {2, 0, 1}, {1'000'000'000});
    take_messages();
    return query_status(2).job_status().state();
  }
};

TEST_F(CommitAdmissionTest, UnexpectedOutputThatDoesNotFitIsDiscarded) {
  start_second_job(R"({"name":"large","command":"true","outputs":["x"]})");
  EXPECT_EQ(report_large_output(), "running");
}

TEST_F(CommitAdmissionTest, AttemptWithinItsHintCommitsAlthoughItWasStartedWithLess) {
  start_second_job(R"({"name":"large","command":"true","outputs":["x"],"disk":1200000000})");
  EXPECT_EQ(report_large_output(), "finished");
}

TEST_F(CommitAdmissionTest, TaskWaitsForTheSpaceOfAHintThatFitsTheDisk) {
  start_second_job(R"({"name":"large","command":"true","outputs":["x"],"disk":1000000000})");
  advance_time(100 * kSecond);
  const pb::JobStatus status = query_status(2).job_status();
  EXPECT_EQ(status.state(), "running");
  EXPECT_EQ(status.attempt_count(), 0);
}

TEST_F(CommitAdmissionTest, DiskOfAWorkerCountsFromItsHello) {
  start_second_job(R"({"name":"large","command":"true","outputs":["x"]})");
  for (uint64_t worker_id = 2; worker_id < 40; ++worker_id) send_hello(worker_id);
  EXPECT_EQ(report_large_output(), "finished");
}

using CopyRetryTest = SchedulerTest;

// The grace period postpones the second copy of the download until the next slow tick, so nothing runs meanwhile.
TEST_F(CopyRetryTest, NoTaskIsForcedWhileASecondCopyAwaitsItsRetry) {
  responsive_worker_ids_ = {1, 2};
  connect_worker(1);
  const auto job =
      compile_json_lines(R"({"name":"download","command":"true","outputs":["x"],"disk":600000000,"rerun":"never"}
{"name":"read","command":"true","inputs":["download/x"],"outputs":["x"],"disk":400000000})");
  submit_job(job.value().graph);
  advance_time(kSecond);
  connect_worker(2);
  send_attempt_succeeded(1, {1, 0, 1}, {600'000'000});
  submit_job(job.value().graph);
  advance_time(kSecond);

  restart_scheduler();
  pb::InventoryEntry download;
  to_proto(ObjectId{1, 0, 1}, download.mutable_id());
  download.mutable_content()->set_size_bytes(600'000'000);
  connect_worker(1, 1, {download});
  advance_time(Scheduler::kTickIntervalUs);
  connect_worker(2);
  advance_time(kSecond);
  EXPECT_EQ(query_status(2).job_status().attempt_count(), 0);
}

}  // namespace
}  // namespace handoff
