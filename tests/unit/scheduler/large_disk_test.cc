// A job that needs the largest disk survives a crash or a drain of that worker.
#include <gmock/gmock.h>

#include "scheduler/core/absences.h"
#include "scheduler_fixture.h"

namespace handoff {
namespace {

using testing::Contains;
using testing::Not;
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

TEST_F(LargeDiskTest, JobWaitsForTheLargestDiskThatItHasSeenAndSaysSo) {
  start_job("");
  crash_large_worker();
  run_for(60 * kSecond);
  restart_scheduler();
  connect_worker(1);
  run_for(2 * kAbsenceTimeoutUs);
  EXPECT_EQ(get_job_state(), "running");
  EXPECT_THAT(query_status(1).job_status().notes(), Contains(testing::HasSubstr("8.0 GiB at most")));
}

// All workers share one machine. Worker 1 completes each download at once.
class SmallPeerTest : public SchedulerTest {
 protected:
  SmallPeerTest() { options_.protection_mode = ProtectionMode::kWorker; }

  static constexpr uint64_t kLargeId = 2;
  static constexpr uint64_t kLargeLimitBytes = 8 * kDiskLimitBytes;

  void start_worker(uint64_t worker_id, uint32_t cpus, uint64_t limit_bytes) {
    pb::WorkerMessage message;
    pb::Hello& hello = *message.mutable_hello();
    hello.set_protocol_version(kProtocolVersion);
    hello.set_worker_id(worker_id);
    hello.set_machine_id(1);
    hello.set_data_address("w" + std::to_string(worker_id) + ":1");
    hello.set_incarnation(++session_epochs_[worker_id]);
    hello.set_name(std::to_string(worker_id));
    hello.set_cpus(cpus);
    hello.set_disk_limit_bytes(limit_bytes);
    send_message(worker_id, message);
    message.mutable_ready();
    send_message(worker_id, message);
    limit_bytes_by_worker_[worker_id] = limit_bytes;
  }

  void run_for(TimeUs duration_us) {
    responsive_worker_ids_.clear();
    for (const TimeUs end = now_ + duration_us; now_ < end;) {
      pb::WorkerMessage message;
      for (const auto& [worker_id, limit_bytes] : limit_bytes_by_worker_) {
        message.mutable_heartbeat()->set_disk_limit_bytes(limit_bytes);
        send_message(worker_id, message);
      }
      for (const pb::SchedulerMessage& command : advance_time(Scheduler::kTickIntervalUs)) {
        std::ranges::copy(command.delete_replicas().objects(), std::back_inserter(deleted_objects_));
        if (!command.has_fetch()) continue;
        ++download_count_;
        *message.mutable_fetch_finished()->mutable_id() = command.fetch().id();
        message.mutable_fetch_finished()->set_fetch_id(command.fetch().fetch_id());
        send_message(1, message);
      }
    }
  }

  void finish_attempt(uint64_t worker_id, const std::vector<uint64_t>& output_sizes) {
    ASSERT_THAT(assigned_attempts_[worker_id], SizeIs(1));
    send_attempt_succeeded(worker_id, from_proto(std::exchange(assigned_attempts_[worker_id], {})[0]), output_sizes);
  }

  std::map<uint64_t, uint64_t> limit_bytes_by_worker_;  // Of the running workers.
  int download_count_ = 0;                              // On worker 1.
  std::vector<ObjectIndex> deleted_objects_;            // On worker 1.
};

TEST_F(SmallPeerTest, JobKeepsBothCopiesOfANeverOutputAfterTheLargestDiskIsLost) {
  constexpr uint64_t kProducerId = 3;
  constexpr ObjectIndex kNeverOutput = 0;  // acquire/x
  start_worker(1, 1, kDiskLimitBytes);
  start_worker(kProducerId, 2, 700'000'000);
  submit_job(compile_json_lines(
                 R"({"name":"acquire","command":"true","outputs":["x","y"],"cpus":2,"disk":610000000,"rerun":"never"}
{"name":"prepare","command":"true","inputs":["acquire/y"],"outputs":["x"],"cpus":2,"disk":1000}
{"name":"align","command":"true","inputs":["prepare/x"],"outputs":["x"],"disk":900000000}
{"name":"reduce","command":"true","inputs":["acquire/x","align/x"],"disk":1000})")
                 .value()
                 .graph);
  run_for(10 * kSecond);
  finish_attempt(kProducerId, {600'000'000, 1});
  run_for(10 * kSecond);
  ASSERT_EQ(download_count_, 2);
  start_worker(kLargeId, 1, kLargeLimitBytes);
  run_for(kSecond);
  limit_bytes_by_worker_.erase(kLargeId);
  scheduler_->handle_disconnect(kLargeId);
  run_for(2 * options_.lease_us);
  finish_attempt(kProducerId, {1});
  for (const TimeUs end = now_ + kAbsenceTimeoutUs / 2; now_ < end; run_for(kSecond)) {
    for (const uint64_t worker_id : {uint64_t{1}, kProducerId}) {
      for (const pb::AttemptId& id : std::exchange(assigned_attempts_[worker_id], {})) {
        pb::WorkerMessage message;
        *message.mutable_attempt_finished()->mutable_id() = id;
        message.mutable_attempt_finished()->mutable_exit()->set_outcome(pb::OUTCOME_DISK_FULL);
        message.mutable_attempt_finished()->set_peak_disk_bytes(750'000'000);
        send_message(worker_id, message);
      }
    }
  }
  EXPECT_THAT(deleted_objects_, Not(Contains(kNeverOutput)));
  EXPECT_EQ(query_status(1).job_status().state(), "running");
  run_for(kAbsenceTimeoutUs);
  EXPECT_THAT(deleted_objects_, Not(Contains(kNeverOutput)));
  EXPECT_THAT(query_status(1).job_status().notes(),
              Contains(testing::HasSubstr("to keep its outputs with rerun=never")));
}

TEST_F(SmallPeerTest, LargeDiskWithTooFewCpusDoesNotEndTheWaitForACrashedWorker) {
  constexpr uint64_t kNarrowId = 3;
  start_worker(1, 2, kDiskLimitBytes);
  start_worker(kLargeId, 2, kLargeLimitBytes);
  start_worker(kNarrowId, 1, kLargeLimitBytes);
  submit_job(compile_json_lines(R"({"name":"align","command":"true","outputs":["x"],"cpus":2,"disk":2000000000})")
                 .value()
                 .graph);
  run_for(kSecond);
  ASSERT_THAT(assigned_attempts_[kLargeId], SizeIs(1));
  limit_bytes_by_worker_.erase(kLargeId);
  scheduler_->handle_disconnect(kLargeId);
  const auto fill_small_disk_for = [&](TimeUs duration_us) {
    for (const TimeUs end = now_ + duration_us; now_ < end; run_for(kSecond)) {
      for (const pb::AttemptId& id : std::exchange(assigned_attempts_[1], {})) {
        pb::WorkerMessage message;
        *message.mutable_attempt_finished()->mutable_id() = id;
        message.mutable_attempt_finished()->mutable_exit()->set_outcome(pb::OUTCOME_DISK_FULL);
        message.mutable_attempt_finished()->set_peak_disk_bytes(kDiskLimitBytes + 1);
        send_message(1, message);
      }
    }
  };
  fill_small_disk_for(kAbsenceTimeoutUs / 2);
  EXPECT_EQ(query_status(1).job_status().state(), "running");
  fill_small_disk_for(kAbsenceTimeoutUs);
  EXPECT_THAT(query_status(1).job_status().notes(), Contains(testing::HasSubstr("the workers have had disk limits")));
}

TEST_F(SmallPeerTest, NeverTaskDoesNotStartBelowItsHintWhileTheLargestDiskIsLost) {
  options_.protection_mode = ProtectionMode::kNone;
  restart_scheduler();
  start_worker(1, 1, kDiskLimitBytes);
  start_worker(kLargeId, 1, kLargeLimitBytes);
  run_for(kSecond);
  limit_bytes_by_worker_.erase(kLargeId);
  scheduler_->handle_disconnect(kLargeId);
  run_for(2 * options_.lease_us);
  submit_job(
      compile_json_lines(R"({"name":"acquire","command":"true","outputs":["x"],"disk":2000000000,"rerun":"never"})")
          .value()
          .graph);
  run_for(kAbsenceTimeoutUs / 2);
  EXPECT_THAT(assigned_attempts_[1], SizeIs(0));
  EXPECT_EQ(query_status(1).job_status().state(), "running");
  run_for(kAbsenceTimeoutUs);
  EXPECT_THAT(assigned_attempts_[1], SizeIs(1));
}

TEST_F(SmallPeerTest, DrainWaitsWhileItsWorkerHasTheSecondCopyOfANeverOutput) {
  start_worker(1, 1, kDiskLimitBytes);
  start_worker(kLargeId, 2, kLargeLimitBytes);
  submit_job(compile_json_lines(R"({"name":"acquire","command":"true","cpus":2,"outputs":["x"],"rerun":"never"}
{"name":"read","command":"true","cpus":8,"inputs":["acquire/x"]})")
                 .value()
                 .graph);
  run_for(kSecond);
  finish_attempt(kLargeId, {1000});
  run_for(kSecond);
  pb::ClientRequest request;
  request.set_protocol_version(kProtocolVersion);
  request.mutable_drain_worker()->set_name("1");
  scheduler_->handle_client_request(kClientConnection, request);
  request.mutable_workers();
  run_for(60 * kSecond);
  EXPECT_EQ(scheduler_->answer_query(request).workers(0).state(), "draining");
  cancel_job(1);
  run_for(kSecond);
  EXPECT_EQ(scheduler_->answer_query(request).workers(0).state(), "drained");
}

TEST_F(SmallPeerTest, SubmitCountsTheDiskOfACrashedWorkerForTheAbsenceTimeout) {
  const auto graph = compile_json_lines(R"({"files":{"reads":"reads"}}
{"name":"align","command":"true","inputs":["files/reads"]})",
                                        {.known_contents = {{"reads", {2 * kDiskLimitBytes, {7, 1}}}}})
                         .value()
                         .graph;
  start_worker(1, 1, kDiskLimitBytes);
  start_worker(kLargeId, 1, kLargeLimitBytes);
  run_for(kSecond);
  limit_bytes_by_worker_.erase(kLargeId);
  scheduler_->handle_disconnect(kLargeId);
  run_for(2 * options_.lease_us);
  ASSERT_EQ(scheduler_->get_metrics().lost_worker_count, 1);
  submit_job(graph);
  EXPECT_EQ(query_status(1).job_status().state(), "running");
  run_for(kAbsenceTimeoutUs);
  submit_job(graph);
  EXPECT_FALSE(query_status(2).has_job_status());
}

}  // namespace
}  // namespace handoff
