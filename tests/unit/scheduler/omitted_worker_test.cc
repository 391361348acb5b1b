// What still waits for a worker that `cluster start` has omitted.
#include "scheduler_fixture.h"

namespace handoff {
namespace {

const TimeUs kLeaseUs = SchedulerOptions().lease_us;

class OmittedWorkerTest : public SchedulerTest {
 protected:
  static constexpr uint64_t kLocationId = 7;

  // Worker 2 has no CPU unless `cpus` is set, so it runs no task.
  void connect_second_worker(uint64_t incarnation, uint32_t cpus = 0) {
    pb::WorkerMessage message;
    pb::Hello& hello = *message.mutable_hello();
    hello.set_protocol_version(kProtocolVersion);
    hello.set_worker_id(2);
    hello.set_incarnation(incarnation);
    hello.set_location_id(kLocationId);
    hello.set_name("2");
    hello.set_cpus(cpus);
    hello.set_disk_limit_bytes(kDiskLimitBytes);
    send_message(2, message);
    ++session_epochs_[2];
    message.mutable_ready();
    send_message(2, message);
    take_messages();
  }

  // Worker 2 becomes absent, because it does not report.
  void restart_without_second_worker(uint64_t omitted_location_id) {
    options_.omitted_location_ids = {omitted_location_id};
    restart_scheduler();
    connect_worker(1);
    advance_time(3 * kLeaseUs);
  }

  // `read` needs `read_cpus`.
  void submit_never_job(int read_cpus) {
    submit_job(compile_json_lines(R"({"name":"make","command":"true","outputs":["o"],"rerun":"never"}
{"name":"read","command":"true","inputs":["make/o"],"cpus":)" +
                                  std::to_string(read_cpus) + "}")
                   ->graph);
    advance_time(kSecond);
  }

  // Runs `make` on worker 1, and returns whether `read` starts on its only copy.
  bool does_consumer_start() {
    submit_never_job(1);
    EXPECT_EQ(assigned_attempts_[1].size(), 1);
    send_attempt_succeeded(1, {1, 0, 1}, {1});
    advance_time(3 * kLeaseUs);
    return assigned_attempts_[1].size() == 2;
  }
};

TEST_F(OmittedWorkerTest, TakesNoSecondCopy) {
  connect_second_worker(1);
  restart_without_second_worker(kLocationId);
  EXPECT_TRUE(does_consumer_start());
}

TEST_F(OmittedWorkerTest, WorkerAtAnotherLocationIsAwaited) {
  connect_second_worker(1);
  restart_without_second_worker(kLocationId + 1);
  EXPECT_FALSE(does_consumer_start());
}

TEST_F(OmittedWorkerTest, IsAwaitedAgainOnceItHasConnected) {
  connect_second_worker(1);
  restart_without_second_worker(kLocationId);
  connect_second_worker(2);
  pb::WorkerMessage message;
  message.mutable_drain_request()->set_was_signaled(true);
  send_message(2, message);
  advance_time(3 * kLeaseUs);
  EXPECT_FALSE(does_consumer_start());
}

TEST_F(OmittedWorkerTest, JobStillWaitsForItsOnlyCopy) {
  responsive_worker_ids_ = {2};
  connect_second_worker(1, /*cpus=*/1);
  submit_never_job(8);
  send_attempt_succeeded(2, {1, 0, 1}, {1});
  advance_time(kSecond);
  ASSERT_EQ(query_status(1).job_status().bytes_stored(), 1);
  responsive_worker_ids_ = {1};
  restart_without_second_worker(kLocationId);
  advance_time(10 * options_.missing_input_timeout_us);
  EXPECT_EQ(query_status(1).job_status().state(), "running");
  advance_time(30 * options_.missing_input_timeout_us);
  EXPECT_EQ(query_status(1).job_status().state(), "failed");
}

}  // namespace
}  // namespace handoff
