// A job that needs the largest disk survives a crash or a drain of that worker.
#include <gmock/gmock.h>

#include "scheduler/core/absences.h"
#include "scheduler_fixture.h"

namespace handoff {
namespace {

using testing::SizeIs;

const TimeUs kAbsenceTimeoutUs = get_absence_timeout(SchedulerOptions());

// Worker 1 has kDiskLimitBytes. Task 0 runs on the large worker, and its output fits only there.
class LargeDiskTest : public SchedulerTest {
 protected:
  static constexpr uint64_t kLargeId = 2;
  static constexpr uint64_t kLargeLimitBytes = 8 * kDiskLimitBytes;
  static constexpr uint64_t kOutputBytes = 2'000'000'000;

  void start_job(const std::string& text) {
    connect_worker(1);
    connect_large_worker();
    submit_job(compile_json_lines(R"({"name":"make","command":"true","outputs":["x"],"disk":2000000000})"
                                  "\n" +
                                  text)
                   .value()
                   .graph);
    run_for(kSecond);
    ASSERT_THAT(assigned_attempts_[kLargeId], SizeIs(1));
  }

  void connect_large_worker() {
    pb::WorkerMessage message;
    pb::Hello& hello = *message.mutable_hello();
    hello.set_protocol_version(kProtocolVersion);
    hello.set_worker_id(kLargeId);
    hello.set_data_address("large:1");
    hello.set_incarnation(++session_epochs_[kLargeId]);
    hello.set_name("large");
    hello.set_cpus(1);
    hello.set_disk_limit_bytes(kLargeLimitBytes);
    send_message(kLargeId, message);
    message.mutable_ready();
    send_message(kLargeId, message);
    is_large_running_ = true;
  }

  void crash_large_worker() {
    is_large_running_ = false;
    assigned_attempts_[kLargeId].clear();
    scheduler_->handle_disconnect(kLargeId);
  }

  // Every attempt on worker 1 fills its disk.
  void run_for(TimeUs duration_us) {
    for (const TimeUs end = now_ + duration_us; now_ < end;) {
      pb::WorkerMessage message;
      message.mutable_heartbeat()->set_disk_limit_bytes(kLargeLimitBytes);
      if (is_large_running_) send_message(kLargeId, message);
      advance_time(kSecond);
      for (const pb::AttemptId& id : std::exchange(assigned_attempts_[1], {})) {
        pb::AttemptFinished& report = *message.mutable_attempt_finished();
        *report.mutable_id() = id;
        report.mutable_exit()->set_outcome(pb::OUTCOME_DISK_FULL);
        report.set_peak_disk_bytes(kDiskLimitBytes);
        send_message(1, message);
      }
    }
  }

  void finish_large_attempt(const std::vector<uint64_t>& output_sizes) {
    ASSERT_THAT(assigned_attempts_[kLargeId], SizeIs(1));
    send_attempt_succeeded(kLargeId, from_proto(std::exchange(assigned_attempts_[kLargeId], {})[0]), output_sizes);
    run_for(60 * kSecond);
  }

  std::string get_job_state() const { return query_status(1).job_status().state(); }

  bool is_large_running_ = false;
};

TEST_F(LargeDiskTest, JobContinuesWhenTheCrashedWorkerReturns) {
  start_job("");
  crash_large_worker();
  run_for(kAbsenceTimeoutUs / 2);
  ASSERT_EQ(get_job_state(), "running");
  connect_large_worker();
  run_for(60 * kSecond);
  finish_large_attempt({kOutputBytes});
  EXPECT_EQ(get_job_state(), "finished");
}

TEST_F(LargeDiskTest, JobFailsIfTheCrashedWorkerNeverReturns) {
  start_job("");
  crash_large_worker();
  run_for(kAbsenceTimeoutUs + 60 * kSecond);
  EXPECT_EQ(get_job_state(), "failed");
}

TEST_F(LargeDiskTest, OutputThatCannotBeRecomputedIsSavedOnADrainingWorker) {
  start_job(R"({"name":"acquire","command":"true","inputs":["make/x"],"outputs":["x"],"disk":2000000000,"rerun":"never"}
{"name":"read","command":"true","inputs":["acquire/x"]})");
  pb::ClientRequest request;
  request.set_protocol_version(kProtocolVersion);
  request.mutable_drain_worker()->set_name("large");
  scheduler_->handle_client_request(kClientConnection, request);
  finish_large_attempt({kOutputBytes});
  finish_large_attempt({kOutputBytes});
  ASSERT_EQ(get_job_state(), "running");
  finish_large_attempt({});
  EXPECT_EQ(get_job_state(), "finished");
}

}  // namespace
}  // namespace handoff
