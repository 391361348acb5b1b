// Drives the state machine directly, through cases that the simulator does not generate.
#include "scheduler/scheduler.h"

#include <gtest/gtest.h>

#include "job/job_file.h"

namespace handoff {
namespace {

class SchedulerTest : public testing::Test {
 protected:
  static constexpr ConnectionId kClientConnection = 1'000'000;

  void SetUp() override {
    scheduler_.set_time(now_, 0);
    ASSERT_TRUE(scheduler_.start(1, nullptr).ok());
  }

  // A worker's id is also its connection and its name.
  void send_message(uint64_t worker_id, const pb::WorkerMessage& message) {
    pb::WorkerFrame frame;
    frame.set_session_epoch(message.has_hello() ? 0 : 1);
    *frame.add_messages() = message;
    scheduler_.handle_worker_frame(worker_id, frame);
  }

  void connect_worker(uint64_t worker_id, uint32_t cpus = 1) {
    pb::WorkerMessage message;
    pb::Hello& hello = *message.mutable_hello();
    hello.set_protocol_version(kProtocolVersion);
    hello.set_worker_id(worker_id);
    hello.set_incarnation(1);
    hello.set_name(std::to_string(worker_id));
    hello.set_cpus(cpus);
    hello.set_disk_limit_bytes(1 << 30);
    send_message(worker_id, message);
    message.mutable_ready();
    send_message(worker_id, message);
  }

  void request_drain(uint64_t worker_id, uint64_t kill_after_ms) {
    pb::WorkerMessage message;
    message.mutable_drain_request()->set_kill_after_ms(kill_after_ms);
    send_message(worker_id, message);
  }

  void submit_task() {
    scheduler_.handle_submit(kClientConnection, "token", prepare_job(compile_plain_array("1", {"true"})->graph));
  }

  // Only worker 1 sends heartbeats. Returns the messages to it.
  std::vector<pb::SchedulerMessage> advance_time(TimeUs duration_us) {
    std::vector<pb::SchedulerMessage> messages;
    pb::WorkerMessage heartbeat;
    heartbeat.mutable_heartbeat()->set_disk_limit_bytes(1 << 30);
    for (const TimeUs end = now_ + duration_us; now_ < end;) {
      scheduler_.set_time(now_ += Scheduler::kTickIntervalUs, 0);
      send_message(1, heartbeat);
      scheduler_.handle_tick();
      for (const OutgoingFrame& outgoing : scheduler_.take_effects().frames) {
        pb::SchedulerFrame frame;
        if (outgoing.connection != 1 || !frame.ParseFromString(outgoing.payload)) continue;
        messages.insert(messages.end(), frame.messages().begin(), frame.messages().end());
      }
    }
    EXPECT_EQ(scheduler_.check_invariants(), absl::OkStatus());
    return messages;
  }

  pb::ClientReply list_workers() const {
    pb::ClientRequest request;
    request.mutable_workers();
    return scheduler_.answer_query(request);
  }

  TimeUs now_ = kSecond;
  Scheduler scheduler_{SchedulerOptions{}};
};

TEST_F(SchedulerTest, WorkerThatIsLostDuringItsDrainIsNotReportedAsDrained) {
  for (const uint64_t worker_id : {1, 2, 3}) connect_worker(worker_id);
  request_drain(2, 1000);
  scheduler_.handle_disconnect(2);
  request_drain(3, 1000);
  advance_time(30 * kSecond);
  EXPECT_EQ(list_workers().workers(1).state(), "lost");
  EXPECT_EQ(list_workers().workers(2).state(), "drained");
}

TEST_F(SchedulerTest, ListsOnlyTheLatestDepartedWorkers) {
  for (uint64_t worker_id = 1; worker_id <= 1200; ++worker_id) connect_worker(worker_id);
  advance_time(30 * kSecond);
  const pb::ClientReply reply = list_workers();
  ASSERT_EQ(reply.workers_size(), 1001);
  EXPECT_EQ(reply.workers(0).state(), "active");
  EXPECT_EQ(reply.workers(1).name(), "201");
}

TEST_F(SchedulerTest, LargestDrainDelayKillsNoRunningAttempt) {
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

TEST_F(SchedulerTest, WorkerWithLargestCpuCountGetsTask) {
  connect_worker(1, UINT32_MAX);
  submit_task();
  EXPECT_EQ(std::ranges::count_if(advance_time(kSecond), &pb::SchedulerMessage::has_assign), 1);
}

TEST_F(SchedulerTest, AttemptCounterDoesNotDecreaseAfterRetraction) {
  connect_worker(1);
  submit_task();
  advance_time(kSecond);
  pb::WorkerMessage message;
  to_proto(AttemptId{1, 0, 1}, message.mutable_attempt_finished()->mutable_id());
  message.mutable_attempt_finished()->mutable_exit()->set_outcome(pb::OUTCOME_NOT_STARTED);
  send_message(1, message);
  EXPECT_EQ(scheduler_.get_metrics().attempt_count, 1);
}

TEST_F(SchedulerTest, SnapshotIsUnaffectedByLaterRemovalOfItsJobs) {
  const auto graph = compile_plain_array("1", {"true"})->graph;
  const auto submit_and_cancel = [&](JobId id) {
    scheduler_.handle_submit(kClientConnection, std::to_string(id), prepare_job(graph));
    pb::ClientRequest request;
    request.set_protocol_version(kProtocolVersion);
    request.mutable_cancel()->set_job(id);
    scheduler_.handle_client_request(kClientConnection, request);
    scheduler_.take_effects();
  };
  submit_and_cancel(1);
  const std::string expected_snapshot = scheduler_.take_snapshot()();
  const auto encode_snapshot = scheduler_.take_snapshot();
  for (JobId id = 2; id <= 1001; ++id) submit_and_cancel(id);
  pb::ClientRequest request;
  request.mutable_status()->set_job(1);
  EXPECT_EQ(scheduler_.answer_query(request).error(), "there is no job 1");
  EXPECT_EQ(encode_snapshot(), expected_snapshot);
}

}  // namespace
}  // namespace handoff
