// A worker that is stuck, silent or keeps restarting makes no job wait without end, or without a note.
#include <gmock/gmock.h>

#include "scheduler/core/absences.h"
#include "scheduler_fixture.h"

namespace handoff {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

constexpr uint64_t kHolderId = 2;
const TimeUs kLeaseUs = SchedulerOptions().lease_us;
const TimeUs kAbsenceTimeoutUs = get_absence_timeout(SchedulerOptions());

class BoundedWaitsTest : public UnprotectedSchedulerTest {
 protected:
  void submit_text(const std::string& text) { submit_job(compile_json_lines(text, {}).value().graph); }

  // Runs `make` on the holder. Its consumer needs 8 CPUs, and so stays pending.
  void store_output(const std::string& rerun_mode) {
    responsive_worker_ids_ = {kHolderId};
    connect_worker(kHolderId);
    submit_text(R"({"name":"make","command":"true","outputs":["o"],"rerun":")" + rerun_mode + "\"}\n" +
                R"({"name":"read","command":"true","cpus":8,"inputs":["make/o"]})");
    advance_time(kSecond);
    send_attempt_succeeded(kHolderId, {1, 0, 1}, {1});
    to_proto(ObjectId{1, 0, 1}, replica_.mutable_id());
    replica_.mutable_content()->set_size_bytes(1);
    advance_time(kSecond);
    ASSERT_EQ(get_status().task_counts().finished(), 1);
  }

  void add_worker(uint64_t worker_id, uint32_t cpus = 1) {
    connect_worker(worker_id, cpus);
    responsive_worker_ids_.insert(worker_id);
  }

  // The worker sends heartbeats from now on, and no Ready.
  void start_stuck_handshake(const std::vector<pb::InventoryEntry>& replicas) {
    scheduler_->handle_disconnect(kHolderId);
    send_hello(kHolderId, 1, replicas);
  }

  void send_ready(uint64_t worker_id) {
    pb::WorkerMessage message;
    message.mutable_ready();
    send_message(worker_id, message);
  }

  // The worker gets a signal, and exits before its drain is complete.
  void stop_on_signal(uint64_t worker_id) {
    pb::WorkerMessage message;
    message.mutable_drain_request()->set_was_signaled(true);
    send_message(worker_id, message);
    responsive_worker_ids_.erase(worker_id);
    scheduler_->handle_disconnect(worker_id);
    message.mutable_worker_exited()->set_worker_id(worker_id);
    message.mutable_worker_exited()->set_incarnation(1);
    send_message(worker_id, message);
  }

  pb::JobStatus get_status(JobId id = 1) const { return query_status(id).job_status(); }

  std::string get_first_worker_state() const {
    pb::ClientRequest request;
    request.mutable_workers();
    return scheduler_->answer_query(request).workers(0).state();
  }

  pb::InventoryEntry replica_;
};

TEST_F(BoundedWaitsTest, OutputOfAWorkerWithAStuckCleanupIsRecomputed) {
  store_output("consistent");
  add_worker(1);
  start_stuck_handshake({replica_});
  advance_time(5 * kLeaseUs);
  EXPECT_THAT(assigned_attempts_[1], IsEmpty());
  advance_time(2 * kLeaseUs);
  EXPECT_THAT(assigned_attempts_[1], SizeIs(1));
}

TEST_F(BoundedWaitsTest, CleanupIsStuckOnlyOnceItHasStoppedAdvancing) {
  store_output("consistent");
  add_worker(1);
  start_stuck_handshake({replica_});
  responsive_worker_ids_.erase(kHolderId);
  pb::WorkerMessage message;
  message.mutable_heartbeat()->set_disk_limit_bytes(kDiskLimitBytes);
  const auto send_heartbeats = [&](int lease_count, uint64_t step) {
    for (int index = 0; index < 4 * lease_count; ++index) {
      message.mutable_heartbeat()->set_removed_entry_count(message.heartbeat().removed_entry_count() + step);
      send_message(kHolderId, message);
      advance_time(kLeaseUs / 4);
    }
  };
  send_heartbeats(20, 1);
  send_heartbeats(5, 0);
  EXPECT_THAT(assigned_attempts_[1], IsEmpty());
  send_heartbeats(2, 0);
  EXPECT_THAT(assigned_attempts_[1], SizeIs(1));
}

TEST_F(BoundedWaitsTest, IrreplaceableOutputIsUsedOnceAStuckCleanupEnds) {
  store_output("never");
  start_stuck_handshake({replica_});
  add_worker(1);
  advance_time(kAbsenceTimeoutUs);
  send_ready(kHolderId);
  advance_time(kSecond);
  connect_worker(kHolderId, 8, {replica_});
  advance_time(kSecond);
  ASSERT_THAT(assigned_attempts_[kHolderId], SizeIs(2));
  EXPECT_EQ(assigned_attempts_[kHolderId].back().task(), 1);
}

TEST_F(BoundedWaitsTest, ConsumerFailsIfAStuckCleanupNeverEnds) {
  store_output("never");
  start_stuck_handshake({replica_});
  add_worker(1);
  advance_time(kAbsenceTimeoutUs + 10 * kLeaseUs);
  EXPECT_THAT(get_status().errors(), Contains(HasSubstr("input make/o has replica_count=0")));
}

TEST_F(BoundedWaitsTest, AttemptOfAWorkerWithAStuckCleanupMovesAfterItsLease) {
  responsive_worker_ids_ = {};
  add_worker(kHolderId);
  submit_task();
  advance_time(kSecond);
  add_worker(1);
  pb::WorkerMessage message;
  pb::Hello& hello = *message.mutable_hello();
  hello.set_protocol_version(kProtocolVersion);
  hello.set_worker_id(kHolderId);
  hello.set_incarnation(1);
  *hello.add_attempts() = assigned_attempts_[kHolderId].at(0);
  scheduler_->handle_disconnect(kHolderId);
  send_message(kHolderId, message);
  ++session_epochs_[kHolderId];
  advance_time(6 * kLeaseUs + kSecond);
  for (int count = 0; count < 10; ++count) {
    send_message(kHolderId, message);
    advance_time(kLeaseUs / 10);
  }
  EXPECT_THAT(assigned_attempts_[1], IsEmpty());
  advance_time(kLeaseUs / 2);
  EXPECT_THAT(assigned_attempts_[1], SizeIs(1));
}

TEST_F(BoundedWaitsTest, CountersAreAwaitedUntilTheFirstHeartbeatAfterARestart) {
  pb::ClientRequest request;
  request.mutable_workers();
  connect_worker(1);
  advance_time(kSecond);
  restart_scheduler();
  EXPECT_TRUE(scheduler_->answer_query(request).workers(0).is_heartbeat_awaited());
  connect_worker(1);
  EXPECT_TRUE(scheduler_->answer_query(request).workers(0).is_heartbeat_awaited());
  advance_time(kSecond);
  EXPECT_FALSE(scheduler_->answer_query(request).workers(0).is_heartbeat_awaited());
}

TEST_F(BoundedWaitsTest, MissingInputAwaitsOnlyTheAbsentWorkersThatMayHaveIt) {
  store_output("never");
  stop_on_signal(kHolderId);
  add_worker(1, 0);
  advance_time(kAbsenceTimeoutUs - kLeaseUs);
  EXPECT_EQ(get_status().state(), "running");

  // This worker stops with the output of another job.
  add_worker(3);
  submit_text(R"({"name":"make","command":"true","outputs":["o"],"results":["o"]})");
  advance_time(kSecond);
  send_attempt_succeeded(3, {2, 0, 1}, {1});
  stop_on_signal(3);
  advance_time(2 * kLeaseUs + options_.missing_input_timeout_us);
  EXPECT_THAT(get_status().errors(), Contains(HasSubstr("input make/o has replica_count=0")));
}

TEST_F(BoundedWaitsTest, AbsencesPostponeAFailureForSpaceAndTheJobSaysWhyItWaits) {
  add_worker(1);
  submit_text(R"({"name":"make","command":"true","outputs":["o"]})"
              "\n"
              R"({"name":"read","command":"true","inputs":["make/o"],"copy_inputs":true})");
  advance_time(kSecond);
  send_attempt_succeeded(1, {1, 0, 1}, {kDiskLimitBytes * 2 / 3});
  for (uint64_t worker_id = 2; worker_id < 7; ++worker_id) {
    EXPECT_EQ(get_status().state(), "running") << worker_id;
    add_worker(worker_id);
    stop_on_signal(worker_id);
    advance_time(kAbsenceTimeoutUs * 45 / 100);
  }
  EXPECT_THAT(get_status().notes(), Contains(HasSubstr("waiting for disk space")));
  advance_time(kAbsenceTimeoutUs);
  EXPECT_THAT(get_status().errors(), Contains(HasSubstr("does not fit")));
}

TEST_F(BoundedWaitsTest, DrainOfTheOnlyWorkerIsNotReportedAsAFullDisk) {
  add_worker(1);
  submit_text(R"({"name":"make","command":"true","outputs":["o"]})"
              "\n"
              R"({"name":"read","command":"true","inputs":["make/o"]})");
  advance_time(kSecond);
  pb::ClientRequest request;
  request.set_protocol_version(kProtocolVersion);
  request.mutable_drain_worker()->set_name("1");
  scheduler_->handle_client_request(kClientConnection, request);
  send_attempt_succeeded(1, {1, 0, 1}, {1});
  advance_time(2 * kLeaseUs);
  EXPECT_THAT(get_status().notes(), testing::ElementsAre("no worker is active"));
}

TEST_F(BoundedWaitsTest, SilenceOfAllWorkersIsReportedAndLosesNothing) {
  add_worker(1);
  submit_task();
  advance_time(kSecond);
  responsive_worker_ids_ = {};
  advance_time(15 * kLeaseUs);
  EXPECT_EQ(get_first_worker_state(), "disconnected");
  EXPECT_THAT(get_status().notes(), Contains(HasSubstr("all workers are silent")));
  responsive_worker_ids_ = {1};
  advance_time(kSecond);
  EXPECT_EQ(get_first_worker_state(), "active");
  send_attempt_succeeded(1, {1, 0, 1}, {});
  advance_time(kSecond);
  EXPECT_EQ(get_status().state(), "finished");
}

}  // namespace
}  // namespace handoff
